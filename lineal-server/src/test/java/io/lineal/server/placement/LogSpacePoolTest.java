package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lineal.core.LogLimits;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LogSpacePoolTest {
  private static final int PARTITION_COUNT = 256;
  private static final int REPLICAS_PER_SHARD = 32;
  private static final long RETENTION_BYTES = 3L << 30;
  private static final long MAX_BYTES = 6L << 30;
  private static final long ROUND_BYTES = 32 << 20;
  private static final LogLimits EQUAL_LIMITS =
      LogLimits.createFixed(RETENTION_BYTES / PARTITION_COUNT, MAX_BYTES / PARTITION_COUNT);

  private final LogSpacePool pool = new LogSpacePool(RETENTION_BYTES, MAX_BYTES, PARTITION_COUNT);
  private final long[] sizes = new long[PARTITION_COUNT];
  private IntUnaryOperator getGroup = _ -> 1;

  /** The partitions for which {@code isTrimmed} holds are trimmed to their retention. */
  private void runRounds(
      int roundCount, IntToLongFunction getOfferedBytes, IntPredicate isTrimmed) {
    for (int round = 0; round < roundCount; round++) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        LogLimits limits = pool.getLimits(partition);
        long addedBytes =
            Math.clamp(
                limits.maxBytes() - sizes[partition], 0, getOfferedBytes.applyAsLong(partition));
        sizes[partition] += addedBytes;
        if (isTrimmed.test(partition)) {
          sizes[partition] = Math.min(sizes[partition], limits.retentionBytes());
        }
        pool.addUsage(new LogUsage(partition, sizes[partition], addedBytes));
      }
      pool.updateLimits(getGroup, REPLICAS_PER_SHARD);
    }
  }

  private static IntToLongFunction offerOnlyTo(int hotPartition) {
    return partition -> partition == hotPartition ? ROUND_BYTES : 0;
  }

  private long sumSizes() {
    return Arrays.stream(sizes).sum();
  }

  @Test
  void givesEquallyBusyLogsEqualShares() {
    runRounds(300, _ -> ROUND_BYTES / PARTITION_COUNT, _ -> true);

    LogLimits limits = pool.getLimits(7);
    assertThat(limits.retentionBytes())
        .isCloseTo(EQUAL_LIMITS.retentionBytes(), withinPercentage(1));
    assertThat(limits.checkpointBytes())
        .isCloseTo(EQUAL_LIMITS.checkpointBytes(), withinPercentage(1));
    assertThat(limits.maxBytes()).isCloseTo(EQUAL_LIMITS.maxBytes(), withinPercentage(1));
    assertThat(limits.feedBytes()).isEqualTo(EQUAL_LIMITS.feedBytes());
  }

  @Test
  void lendsTheSiteToOneHotLogAndBoundsItsReplay() {
    runRounds(400, offerOnlyTo(3), _ -> false);

    assertThat(sizes[3]).isBetween(MAX_BYTES * 8 / 10, MAX_BYTES);
    assertThat(pool.getLimits(3).retentionBytes()).isGreaterThan(RETENTION_BYTES * 8 / 10);
    assertThat(pool.getLimits(3).checkpointBytes())
        .isEqualTo(REPLICAS_PER_SHARD * EQUAL_LIMITS.checkpointBytes());
    assertThat(pool.getLimits(4).maxBytes()).isEqualTo(EQUAL_LIMITS.maxBytes());
  }

  @Test
  void boundsTheSiteWhileTheHotLogChangesDuringACut() {
    SplittableRandom random = new SplittableRandom(1);
    for (int phase = 0; phase < 30; phase++) {
      runRounds(100, offerOnlyTo(random.nextInt(PARTITION_COUNT)), _ -> false);
    }
    runRounds(300, _ -> ROUND_BYTES / PARTITION_COUNT, _ -> false);

    assertThat(sumSizes()).isBetween(MAX_BYTES, MAX_BYTES * 9 / 8 + ROUND_BYTES);
  }

  @Test
  void trimsNoLogWhileTheSiteIsWithinItsRetention() {
    runRounds(40, offerOnlyTo(3), _ -> true);
    long quietBytes = sizes[3];

    runRounds(40, offerOnlyTo(4), _ -> true);

    assertThat(quietBytes).isGreaterThan(RETENTION_BYTES / 3);
    assertThat(sizes[3]).isEqualTo(quietBytes);
    assertThat(pool.getLimits(3).maxBytes()).isGreaterThan(quietBytes * 3 / 2);

    runRounds(400, offerOnlyTo(4), _ -> true);

    assertThat(sumSizes()).isLessThan(RETENTION_BYTES + ROUND_BYTES);
  }

  @Test
  void keepsAStalledLogFromTakingTheSpaceOfEquallyBusyOnes() {
    runRounds(2000, _ -> ROUND_BYTES / PARTITION_COUNT, partition -> partition != 3);

    assertThat(sizes[3]).isCloseTo(EQUAL_LIMITS.maxBytes(), withinPercentage(1));
    assertThat(pool.getLimits(4).maxBytes()).isGreaterThanOrEqualTo(EQUAL_LIMITS.maxBytes());
  }

  @Test
  void lendsOnlyWithinAQueueGroup() {
    getGroup = partition -> partition % 2;

    runRounds(400, offerOnlyTo(3), _ -> false);

    assertThat(sizes[3]).isBetween(MAX_BYTES * 4 / 10, MAX_BYTES / 2);
    assertThat(pool.getLimits(4)).isEqualTo(EQUAL_LIMITS);
  }

  @Test
  void restoresTheShareOfALargeLogFromItsFirstReport() {
    IntStream.range(0, PARTITION_COUNT)
        .forEach(
            partition ->
                pool.addUsage(new LogUsage(partition, partition == 3 ? RETENTION_BYTES : 0, 0)));

    pool.updateLimits(getGroup, REPLICAS_PER_SHARD);

    assertThat(pool.getLimits(3).maxBytes()).isGreaterThan(RETENTION_BYTES * 3 / 2);
  }

  @Test
  void messageKeepsTheUsages() {
    NodeMessage message = new NodeMessage.LogUsages(List.of(new LogUsage(3, 1L << 40, 7)));

    assertThat(NodeMessage.decode(message.toFrame().message())).isEqualTo(message);
  }
}

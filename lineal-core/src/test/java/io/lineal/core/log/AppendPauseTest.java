package io.lineal.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the leaders of one site in simulated time. A commit takes 1 ms. */
final class AppendPauseTest {
  private static final long STEP_NANOS = 20_000;
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final Duration INTERVAL = Duration.ofMillis(8);

  @Test
  void loneWriterNeverWaits() {
    Site site = new Site(/* partitionCount= */ 4, /* shardCount= */ 2, INTERVAL);
    site.addWriters(1);

    site.run(10 * SECOND);

    assertThat(site.maxWaitNanos).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "4, 1, 1",
    "48, 1, 1",
    "8, 2, 2",
    "16, 4, 4",
    "48, 4, 4",
    "48, 16, 16",
    "500, 4, 4",
    "2, 64, 1",
    "8, 64, 4",
    "48, 64, 4",
    "48, 64, 32"
  })
  void closedLoopNearlyReachesItsRateWithoutPauses(
      int writerCount, int partitionCount, int shardCount) {
    Site site = new Site(partitionCount, shardCount, INTERVAL);
    Site siteWithoutPauses = new Site(partitionCount, Duration.ZERO);

    for (Site each : List.of(site, siteWithoutPauses)) {
      each.addWriters(writerCount);
      each.run(3 * SECOND);
      each.run(10 * SECOND);
    }

    assertThat(site.requestCount).isGreaterThan(siteWithoutPauses.requestCount * 85 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 10_000})
  void independentRequestsTakeOneEntryPerInterval(int requestsPerSecond) {
    Site site = new Site(/* partitionCount= */ 1, INTERVAL);
    site.requestsPerSecond = requestsPerSecond;

    site.run(100 * SECOND);

    assertThat(site.entryCount).isBetween(100 * 123L, 100 * 128L);
  }

  @Test
  void partitionsOfABusyShardAppendTogether() {
    Site site = new Site(/* partitionCount= */ 128, /* shardCount= */ 1, INTERVAL);
    site.requestsPerSecond = 1500;
    site.run(SECOND);
    site.maxWaitNanos = 0;

    site.run(10 * SECOND);

    assertThat(site.syncCount).isLessThan(10 * 128);
    assertThat(site.maxWaitNanos).isLessThanOrEqualTo(INTERVAL.toNanos());
  }

  @Test
  void stallsOfTheClientsSeldomEndThePauses() {
    Site site = new Site(/* partitionCount= */ 1, INTERVAL);
    site.requestsPerSecond = 5000;
    site.stallsPerSecond = 200;

    site.run(100 * SECOND);

    assertThat(site.entryCount).isLessThan(100 * 140);
  }

  @Test
  void independentRequestsShareEntries() {
    assertThat(simulateRequestsPerEntry(600)).isGreaterThan(3.5);
  }

  @Test
  void rareRequestsDoNotWait() {
    assertThat(simulateRequestsPerEntry(30)).isLessThan(1.01);
  }

  @Test
  void pausesReturnWhenIndependentRequestsJoinAClosedLoop() {
    Site site = new Site(/* partitionCount= */ 1, INTERVAL);
    site.addWriters(48);
    site.run(2 * SECOND);
    site.requestsPerSecond = 3000;
    site.run(SECOND);

    site.run(10 * SECOND);

    assertThat(site.entryCount).isLessThan(10 * 128);
  }

  private static double simulateRequestsPerEntry(int requestsPerSecond) {
    Site site = new Site(/* partitionCount= */ 1, INTERVAL);
    site.requestsPerSecond = requestsPerSecond;
    site.run(100 * SECOND);
    return (double) site.requestCount / site.entryCount;
  }

  private static final class Leader {
    private final ShardPacer pacer;
    private final AppendPause pause;
    private int openCount;
    private int openWriterCount;
    private long openNanos;
    private long commitNanos;

    private Leader(ShardPacer pacer) {
      this.pacer = pacer;
      pause = new AppendPause(pacer, 0);
    }
  }

  private static final class Site {
    private final Random random = new Random(1);
    private final List<Leader> leaders;
    private final PriorityQueue<Long> writerArrivals = new PriorityQueue<>();
    private int requestsPerSecond;
    private int stallsPerSecond;
    private int dueCount;
    private long stallEndNanos;
    private long nowNanos;
    private long requestCount;
    private long entryCount;
    private long syncCount;
    private long lastSealNanos;
    private long maxWaitNanos;

    private Site(int partitionCount, Duration interval) {
      this(partitionCount, /* shardCount= */ partitionCount, interval);
    }

    private Site(int partitionCount, int shardCount, Duration interval) {
      List<ShardPacer> pacers =
          Stream.generate(() -> new ShardPacer(interval.toNanos(), 0)).limit(shardCount).toList();
      leaders =
          IntStream.range(0, partitionCount)
              .mapToObj(partition -> new Leader(pacers.get(partition % shardCount)))
              .toList();
    }

    /** Each writer sends its next request within 0.5 ms after the commit of its last. */
    private void addWriters(int count) {
      for (int index = 0; index < count; index++) {
        writerArrivals.add(nowNanos + MILLISECOND + random.nextLong(MILLISECOND / 2));
      }
    }

    /** Resets the counters, and advances the time. */
    private void run(long durationNanos) {
      requestCount = 0;
      entryCount = 0;
      syncCount = 0;
      for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; nowNanos += STEP_NANOS) {
        while (!writerArrivals.isEmpty() && writerArrivals.element() <= nowNanos) {
          writerArrivals.remove();
          submitRequest().openWriterCount++;
        }
        submitIndependentRequests();
        leaders.forEach(this::sealIfDue);
      }
    }

    /** Those that are due during a stall of up to 6 ms are sent at its end. */
    private void submitIndependentRequests() {
      dueCount += drawEvent(requestsPerSecond) ? 1 : 0;
      if (nowNanos >= stallEndNanos) {
        for (; dueCount > 0; dueCount--) {
          submitRequest();
        }
        if (drawEvent(stallsPerSecond)) {
          stallEndNanos = nowNanos + random.nextLong(6 * MILLISECOND);
        }
      }
    }

    private boolean drawEvent(int eventsPerSecond) {
      return random.nextDouble() < (double) eventsPerSecond * STEP_NANOS / SECOND;
    }

    private Leader submitRequest() {
      Leader leader = leaders.get(random.nextInt(leaders.size()));
      leader.pause.recordRequest(nowNanos);
      if (leader.openCount++ == 0) {
        leader.openNanos = nowNanos;
      }
      return leader;
    }

    private void sealIfDue(Leader leader) {
      if (nowNanos == leader.commitNanos) {
        leader.pacer.recordAnswers();
      }
      if (leader.openCount == 0
          || nowNanos
              < leader.pause.computeDueNanos(
                  nowNanos, nowNanos < leader.commitNanos, /* isAwaited= */ true)
          || nowNanos < leader.commitNanos) {
        return;
      }
      leader.pause.recordSeal(leader.openCount, nowNanos);
      leader.commitNanos = nowNanos + MILLISECOND;
      maxWaitNanos = Math.max(maxWaitNanos, nowNanos - leader.openNanos);
      requestCount += leader.openCount;
      entryCount++;
      syncCount += nowNanos == lastSealNanos ? 0 : 1;
      lastSealNanos = nowNanos;
      addWriters(leader.openWriterCount);
      leader.openCount = 0;
      leader.openWriterCount = 0;
    }
  }
}

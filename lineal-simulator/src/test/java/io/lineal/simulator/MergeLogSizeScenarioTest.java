package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** K4: the coordinator, site 1, merges more records from site 2 than its log holds. */
class MergeLogSizeScenarioTest extends ScriptedScenario {
  private static final int MAX_LOG_BYTES = 4 << 20;
  private static final int RECORD_BYTES = 40_000;
  private static final int RECORD_COUNT = 250;

  MergeLogSizeScenarioTest() {
    super(
        new Configuration(
            List.of(2, 2, 2),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 4000,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ MAX_LOG_BYTES / 8,
            MAX_LOG_BYTES,
            FaultRates.NONE,
            /* copyBytesPerSecond= */ 10 << 20));
  }

  @Test
  void mergeWaitsUntilTheLogIsTrimmed() {
    liveness.checkSitesServing();

    assertThat(measureLogDuringTakeover()).isBetween(MAX_LOG_BYTES / 2L, (long) MAX_LOG_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 196: a merge exceeds the limit while no survivor has the finalizer's writes",
      withExceptions = AssertionError.class)
  void mergeKeepsTheLimitAlthoughTheLogCannotBeTrimmed() {
    long maxLogBytes = runSetUp(this::measureUntrimmableLogDuringTakeover);

    assertThat(maxLogBytes).isLessThanOrEqualTo(MAX_LOG_BYTES);
  }

  private long measureUntrimmableLogDuringTakeover() {
    liveness.checkSitesServing();
    awaitVersion(update(1, KEY, "name"));
    liveness.checkConvergence();
    cluster.network.stallStreams(1, 0, 600 * SECOND);
    cluster.network.stallStreams(1, 2, 600 * SECOND);
    awaitVersion(update(1, KEY, "email"));
    environment.loop.runFor(200 * SECOND); // The checkpoint of site 1 now covers that write.
    return measureLogDuringTakeover();
  }

  /** Returns the largest size of the coordinator's log in bytes. */
  private long measureLogDuringTakeover() {
    cluster.network.stallStreams(0, 1, 600 * SECOND);
    cluster.network.stallStreams(2, 1, 600 * SECOND);
    byte[] fields = encodeLargeField(RECORD_BYTES);
    for (int index = 0; index < RECORD_COUNT; index++) {
      awaitVersion(write(0, Key.of("key" + index), Operation.UPDATE, fields, /* masterSite= */ 0));
      environment.loop.runFor(SECOND / 2);
    }
    var _ = cluster.network.isolateSite(0);

    var _ = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    long maxLogBytes = 0;
    for (int step = 0; step < 6000 && !cluster.timelines.takeoverChecker.isTakenOver(0); step++) {
      environment.loop.runFor(50 * MILLISECOND);
      maxLogBytes = Math.max(maxLogBytes, cluster.selectLeader(1).getStatus().logBytes());
    }

    assertThat(cluster.timelines.takeoverChecker.isTakenOver(0)).isTrue();
    return maxLogBytes;
  }
}

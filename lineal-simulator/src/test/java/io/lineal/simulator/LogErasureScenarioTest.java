package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.LogEntry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes leave a log after the feeds' retention of 2 minutes and a checkpoint, and no sooner. */
class LogErasureScenarioTest extends ScriptedScenario {
  private static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;

  LogErasureScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 10_000_000);
  }

  @BeforeEach
  void startCluster() {
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void entriesWithAFutureTimeAreTrimmed(int laterWriteCount) {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    setClockErrors(YEAR_MILLIS);
    writeEntries(50);
    assertThat(LogEntry.parse(cluster.getLog(0).getRetainedEntries().getLast()).createdMillis())
        .isGreaterThan(environment.getTrueMillis() + YEAR_MILLIS / 2);
    setClockErrors(0);
    writeEntries(laterWriteCount);
    environment.loop.runFor(50 * SECOND);
    assertThat(countEntriesWithChanges()).isGreaterThanOrEqualTo(50 + laterWriteCount);

    checkChangesAreTrimmed();
  }

  private void setClockErrors(long errorMillis) {
    cluster.nodes.forEach(node -> node.setExpiryClockError(errorMillis));
    environment.loop.runFor(2 * SECOND);
  }

  private void writeEntries(int count) {
    for (int index = 0; index < count; index++) {
      awaitVersion(update(0, KEY, "name"));
      environment.loop.runFor(20 * MILLISECOND);
    }
  }

  private long countEntriesWithChanges() {
    return cluster.getLog(0).getRetainedEntries().stream()
        .filter(bytes -> LogEntry.parse(bytes).readChanges().hasNext())
        .count();
  }

  private void checkChangesAreTrimmed() {
    for (int minute = 0; minute < 15 && countEntriesWithChanges() > 0; minute++) {
      environment.loop.runFor(60 * SECOND);
    }
    assertThat(countEntriesWithChanges()).isZero();
  }
}

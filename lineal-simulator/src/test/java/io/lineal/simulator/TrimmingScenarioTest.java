package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** H1: the writes of one test are several times the limit of the log. */
class TrimmingScenarioTest extends ScriptedScenario {
  private static final int WRITE_COUNT = 3000;

  TrimmingScenarioTest() {
    super(
        /* importsByValue= */ true,
        /* retentionBytes= */ 8000,
        /* maxLogBytes= */ 64_000,
        FaultRates.NONE);
  }

  @Test
  void readsDoNotOutgrowTheLogWhileAStandbyIsDown() {
    liveness.checkConvergence();
    cluster.getNodes(0).getLast().crash();
    awaitVersion(update(0, KEY, "name"));
    long position = cluster.getLog(0).getLastPosition();

    readAndCheckLogSize();

    assertThat(cluster.getLog(0).getTrimPosition()).isGreaterThan(position);
  }

  /** No entry after an unsent write can be trimmed. */
  @Test
  void readsDoNotOutgrowTheLogOfASiteThatIsCutOff() {
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "name"));
    var _ = cluster.network.isolateSite(0);
    awaitVersion(update(0, KEY, "name"));

    readAndCheckLogSize();

    assertThat(awaitVersion(update(0, KEY, "name"))).isEqualTo(3);
  }

  @Test
  void checkpointOfAnOldDiskIsNotUsableAfterACopy() {
    liveness.checkConvergence();
    Node standby = cluster.getNodes(0).getLast();
    awaitVersion(update(0, KEY, "name"));
    waitUntil(() -> standby.getStatus().position() == cluster.getLog(0).getLastPosition());
    standby.stop(() -> {});
    for (int index = 0; index < WRITE_COUNT; index++) {
      submitUpdate(0, KEY, _ -> {});
      environment.loop.runFor(20 * MILLISECOND);
    }
    standby.start();
    Runnable repair = standby.getDevice().startFault(DiskDevice.Fault.FULL);

    waitUntil(() -> standby.getStatus().readable());

    assertThat(standby.getStatus().checkpointPosition())
        .isBetween(1L, cluster.getLog(0).getTrimPosition() - 2);
    assertThat(standby.hasUsableCheckpoint()).isFalse();
    repair.run();
    assertThat(environment.loop.runUntil(standby::hasUsableCheckpoint, 3 * TIMEOUT)).isTrue();
  }

  private void readAndCheckLogSize() {
    List<Reply> replies = new ArrayList<>();
    for (int index = 0; index < WRITE_COUNT; index++) {
      ReadLevel level = index % 1000 < 500 ? ReadLevel.LATEST : ReadLevel.MONOTONIC;
      ReadRequest read = new ReadRequest(0, KEY, environment.loop.getNanos() + TIMEOUT, level, 0);
      cluster.replyChecker.submitRead(cluster.selectLeader(0), read, replies::add);
      environment.loop.runFor(20 * MILLISECOND);
    }
    waitUntil(() -> replies.size() == WRITE_COUNT);

    assertThat(replies).map(Reply::status).containsOnly(Status.OK);
    assertThat(
            cluster.getLog(0).getRetainedEntries().stream().mapToInt(entry -> entry.length).sum())
        .isLessThan(64_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "HUNG"})
  void standbyThatCannotCheckpointDoesNotFillTheLog(DiskDevice.Fault fault) {
    liveness.checkConvergence();
    Node standby = cluster.getNodes(0).getLast();
    Runnable repair = standby.getDevice().startFault(fault);
    List<Reply> replies = new ArrayList<>();
    for (int index = 0; index < WRITE_COUNT; index++) {
      submitUpdate(0, KEY, replies::add);
      environment.loop.runFor(20 * MILLISECOND);
    }
    waitUntil(() -> replies.size() == WRITE_COUNT);

    assertThat(replies).map(Reply::status).containsOnly(Status.OK);
    assertThat(standby.getStatus().healthy()).isFalse();
    repair.run();
    liveness.checkConvergence();
    liveness.checkReplicasHealthy();
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every cache miss takes 5 to 500 ms, which is far longer than the time between log entries. */
class SlowDiskScenarioTest extends ScriptedScenario {
  private static final int WRITE_COUNT = 300;

  SlowDiskScenarioTest() {
    super(
        /* importsByValue= */ false,
        /* retentionBytes= */ 1 << 20,
        new FaultRates(0, 0, 0, 0, /* storeDelay= */ 1, 0, 0));
  }

  @Test
  void readAtAStandbyWhoseDiskHangsEndsAtItsDeadline() {
    liveness.checkConvergence();
    Node standby =
        cluster.getNodes(0).stream().filter(node -> !node.isLeader()).findAny().orElseThrow();
    var _ = standby.getDevice().startFault(DiskDevice.Fault.HUNG);
    List<Status> statuses = new ArrayList<>();
    long deadlineNanos = environment.loop.getNanos() + SECOND;

    cluster.replyChecker.submitRead(
        standby,
        new ReadRequest(0, Key.of("uncached"), deadlineNanos, ReadLevel.ANY, 0),
        reply -> statuses.add(reply.status()));
    environment.loop.runFor(1100 * MILLISECOND);

    assertThat(statuses).containsExactly(Status.DEADLINE_EXCEEDED);
  }

  @Test
  void replicasKeepUpWithWritesToUncachedRecords() {
    liveness.checkConvergence();
    environment.setFaultsEnabled(true);
    for (int index = 0; index < WRITE_COUNT; index++) {
      submitUpdate(0, Key.of("user" + index), _ -> {});
      environment.loop.runFor(10 * MILLISECOND);
    }

    environment.loop.runFor(3 * SECOND);

    List<Long> cursor = cluster.selectLeader(0).getStatus().cursor();
    assertThat(cursor.stream().mapToLong(Long::longValue).sum())
        .isGreaterThanOrEqualTo(WRITE_COUNT);
    assertThat(cluster.nodes).allMatch(node -> node.getStatus().cursor().equals(cursor));
  }
}

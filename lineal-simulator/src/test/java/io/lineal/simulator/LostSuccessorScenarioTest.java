package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import org.junit.jupiter.api.Test;

/** K5: site 1 moves a record to site 0, which is taken over before site 2 has that move. */
class LostSuccessorScenarioTest extends ScriptedScenario {
  private static final long STALL_NANOS = 40 * SECOND;

  LostSuccessorScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void successorIsNotTheOnlySiteWithItsMoves() {
    insertKey();
    Runnable withdraw = takeOverAfterStalledMove(STALL_NANOS);
    withdraw.run();

    assertThat(resolveSuccessor()).isEqualTo(2);
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }

  @Test
  void onlyPossibleSuccessorWaitsUntilADrainedSiteHasItsMoves() {
    insertKey();
    Runnable undrain = cluster.operator.drain(2);
    waitUntil(() -> cluster.operator.isDrained(2));
    Runnable withdraw = takeOverAfterStalledMove(STALL_NANOS);

    assertThat(cluster.timelines.takeoverChecker.isTakenOver(0)).isFalse();
    environment.loop.runFor(STALL_NANOS);
    withdraw.run();
    undrain.run();

    assertThat(resolveSuccessor()).isEqualTo(1);
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }

  @Test
  void undrainEndsTheWaitForADrainedSite() {
    insertKey();
    Runnable undrain = cluster.operator.drain(2);
    waitUntil(() -> cluster.operator.isDrained(2));
    Runnable withdraw = takeOverAfterStalledMove(2 * STALL_NANOS);

    assertThat(cluster.selectLeader(1).getStatus().siteCondition().awaitedSites())
        .containsExactly(2);
    undrain.run();
    waitUntil(() -> cluster.timelines.takeoverChecker.isTakenOver(0));
    withdraw.run();

    assertThat(resolveSuccessor()).isEqualTo(2);
    environment.loop.runFor(2 * STALL_NANOS);
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }

  private void insertKey() {
    liveness.checkSitesServing();
    awaitVersion(write(1, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    liveness.checkConvergence();
  }

  /** Returns while the move is still stalled. The returned action withdraws the order. */
  private Runnable takeOverAfterStalledMove(long stallNanos) {
    for (Node source : cluster.getNodes(1)) {
      for (Node target : cluster.getNodes(2)) {
        cluster.network.stallLane(source, target, Lane.STREAM, stallNanos);
      }
    }
    awaitVersion(write(1, KEY, Operation.MOVE, Bytes.EMPTY, /* masterSite= */ 0));
    var _ = cluster.network.isolateSite(0);

    Runnable withdraw = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    environment.loop.runFor(25 * SECOND);
    return withdraw;
  }

  private int resolveSuccessor() {
    return cluster.timelines.getMembership(1).getSuccession().resolveMaster(0);
  }
}

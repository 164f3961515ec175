package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of the leader of site 1, during and after a takeover of site 0. */
class TakeoverFailoverScenarioTest extends ScriptedScenario {
  private final Node preferred = cluster.getNodes(1).getFirst();
  private Runnable heal = () -> {};

  TakeoverFailoverScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void fenceSiteZero() {
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
    heal = cluster.network.isolateSite(0);
    var _ = cluster.takeoverOperator.orderTakeover(2, SiteSet.EMPTY.with(0));
    waitUntil(() -> cluster.timelines.getMembership(1).getMember(0).isDeclaredLost());
  }

  @Test
  void restartedReplicaDoesNotWaitForRetriesAgain() {
    preferred.crash();
    environment.loop.runFor(7 * SECOND);
    preferred.start();
    environment.loop.runFor(2 * SECOND);
    cluster.getNodes(1).getLast().crash();
    environment.loop.runFor(4 * SECOND);

    assertThat(cluster.timelines.takeoverChecker.isTakenOver(0)).isTrue();
  }

  @Test
  void lostSiteThatOnlyTheStandbyReachesReplacesNoLeader() {
    environment.loop.runFor(13 * SECOND);
    long epoch = preferred.getStatus().epoch();
    var _ =
        cluster.network.cutLinks(
            (source, target) -> source.site == 0 && target == preferred,
            /* buffersMessages= */ false);
    heal.run();
    environment.loop.runFor(20 * SECOND);

    assertThat(preferred.isLeader()).isTrue();
    assertThat(preferred.getStatus().epoch()).isEqualTo(epoch);
  }
}

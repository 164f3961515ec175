package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** K9: site 0 is taken over and rejoins, while a record still names it. */
class RejoinScenarioTest extends ScriptedScenario {
  RejoinScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  /** The rebuild gives that record back to site 0, so a write of the successor would fork it. */
  @Test
  void successorOrdersNoWriteWhileItLogsTheRejoin() {
    liveness.checkSitesServing();
    awaitVersion(update(0, KEY, "name"));
    liveness.checkConvergence();
    takeOverWithoutAdoptingTheKey();
    int successorSite = resolveMaster();
    cluster.network.addLatency(0, 1, 100 * MILLISECOND);
    cluster.network.addLatency(0, 2, 100 * MILLISECOND);
    cluster.takeoverOperator.rejoinSite(0);
    waitUntil(() -> cluster.timelines.getOwnMember(0).isRecovering());
    Runnable resumeCommits = cluster.getLog(successorSite).faults.startSilence(_ -> true);
    environment.loop.runFor(300 * MILLISECOND);
    assertThat(resolveMaster()).isEqualTo(successorSite);

    Client.Call call = update(successorSite, KEY, "email");
    environment.loop.runFor(20 * MILLISECOND);
    resumeCommits.run();
    waitUntil(call::isDone);

    assertThat(resolveMaster()).isZero();
    assertThat(cluster.timelines.getTimeline(KEY).getCommits())
        .noneMatch(commit -> commit.origin == successorSite);
    liveness.checkSitesServing();
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }

  /** K8 leaves no such record, so the key is hidden from the scans of the stores meanwhile. */
  private void takeOverWithoutAdoptingTheKey() {
    destroySiteZero();
    List<Node> survivors = cluster.nodes.stream().filter(node -> node.site > 0).toList();
    survivors.forEach(node -> node.getDisk().getKeys().remove(KEY));
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    environment.loop.runFor(30 * SECOND);
    withdraw.run();
    waitUntil(cluster.takeoverOperator::isIdle);
    survivors.forEach(node -> node.getDisk().getKeys().add(KEY));
    assertThat(cluster.timelines.getLatest(KEY).masterSite()).isZero();
  }

  private int resolveMaster() {
    return cluster.timelines.getMembership(1).getSuccession().resolveMaster(0);
  }
}

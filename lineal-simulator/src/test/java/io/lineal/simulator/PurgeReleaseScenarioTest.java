package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** G3, G5, G7: site 2, or its standby, learns late that site 1 has released a tombstone. */
class PurgeReleaseScenarioTest extends PurgeScenario {
  PurgeReleaseScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
    liveness.checkSitesServing();
    awaitVersion(update(1, KEY, "name"));
    liveness.checkConvergence();
  }

  /** The request names the tombstone's version, which site 1 must not wait for. */
  @Test
  void writeThatIsForwardedToTheFormerMasterIsRedirectedAtOnce() {
    long deleteVersion = deleteKey(1, KEY);
    waitUntilOnlySiteOneKnowsItsRelease();
    long startNanos = environment.loop.getNanos();
    List<Reply> replies = new ArrayList<>();

    submitUpdate(2, KEY, replies::add);
    waitUntil(() -> !replies.isEmpty());

    assertThat(replies.getFirst().status()).isEqualTo(Status.OK);
    assertThat(replies.getFirst().getVersion()).isEqualTo(deleteVersion + 1);
    // A forwarded request without a reply is repeated after 700 ms.
    assertThat(environment.loop.getNanos() - startNanos).isLessThan(700 * MILLISECOND);
  }

  @Test
  void drainEndsOnlyOnceEverySiteKnowsTheRelease() {
    deleteKey(1, KEY);
    waitForPurge(() -> getPurge(1).isRoundOpen());
    Runnable deliverPages = cluster.selectLeader(1).getStore().holdScanPages();
    var _ = cluster.operator.drain(1);
    waitUntilOnlySiteOneKnowsItsRelease();
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source.site != 2 && target.site == 2, /* buffersMessages= */ true);

    deliverPages.run();
    environment.loop.runFor(SECOND);

    assertThat(cluster.timelines.getOwnMember(1).isDrained()).isFalse();
    heal.run();
    waitUntil(() -> cluster.operator.isDrained(1));
    cluster.getNodes(1).forEach(Node::crash);
    assertThat(awaitVersion(update(2, KEY, "name"))).isEqualTo(3);
  }

  /** Each replay applies a delta to the record, so the first must not remove its tombstone. */
  @Test
  void replicaThatReplaysAWholeRoundSurvivesACrashBeforeItsCheckpoint() {
    Node standby = cluster.getNodes(2).getLast();
    waitForPurge(() -> standby.getCheckpoint().cursor().get(0) > 0);
    var _ = cluster.getLog(2).suspendTrimming();
    standby.crash();
    awaitVersion(update(1, KEY, "email"));
    deleteKey(1, KEY);
    waitForPurge(() -> cluster.selectLeader(2).getDisk().getValue(KEY) == null);
    cluster.getNodes(2).getFirst().crash();
    standby.start();
    waitUntil(standby::isLeader);
    environment.loop.runFor(SECOND);
    assertThat(standby.getCheckpoint().membership().purge().hasStarted()).isFalse();

    standby.getDisk().persistChanges(standby.getDisk().getChangeCount());
    standby.crash();
    standby.start();
    waitUntil(standby::isLeader);

    cluster.getNodes(2).getFirst().start();
    liveness.checkConvergence();
    liveness.checkTombstonesRemoved();
  }

  private void waitUntilOnlySiteOneKnowsItsRelease() {
    cluster.network.addLatency(1, 0, 50 * MILLISECOND);
    cluster.network.addLatency(1, 2, 50 * MILLISECOND);
    waitForPurge(() -> getPurge(1).released().contains(1));
    assertThat(getPurge(2).released().contains(1)).isFalse();
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition.State;
import io.lineal.core.format.SiteSet;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** F11: a site whose replicas have all stopped serves again only once it is confirmed. */
class ConfirmationScenarioTest {
  static Configuration createSiteConfiguration(int siteCount) {
    return new Configuration(
        Collections.nCopies(siteCount, 2),
        /* importsByValue= */ true,
        /* suspicionTimeout= */ Duration.ofMillis(250),
        /* historyBytes= */ 1 << 20,
        /* memoryBytes= */ 1L << 30,
        /* retentionBytes= */ 1 << 20,
        /* maxLogBytes= */ 1 << 30,
        FaultRates.NONE);
  }

  /** Sites of two replicas each. Site 0 masters {@link #KEY}. */
  abstract static class Scenario extends ScriptedScenario {
    Scenario(int siteCount) {
      super(createSiteConfiguration(siteCount));
      insertKeyThrough(1);
    }

    void restartNodes(List<Node> nodes) {
      nodes.forEach(Node::crash);
      nodes.forEach(Node::start);
      environment.loop.runFor(10 * SECOND);
    }

    void assertSiteZeroUnconfirmed() {
      Client.Call write = update(0, KEY, "unconfirmed");
      environment.loop.runFor(TIMEOUT + SECOND);
      assertThat(write.getFinalReply()).isNull();
      assertThat(cluster.selectLeader(0).getStatus().siteCondition().state())
          .isEqualTo(State.UNCONFIRMED);
    }
  }

  @Nested
  class FiveSites extends Scenario {
    FiveSites() {
      super(5);
    }

    @Test
    void wholeClusterServesAfterItsRestart() {
      restartNodes(cluster.nodes);

      liveness.checkKeysWritable();
    }

    @Test
    void sitesThatWereTakenOverTogetherDoNotConfirmEachOther() {
      List<Node> lostNodes = cluster.nodes.stream().filter(node -> node.site < 2).toList();
      lostNodes.forEach(Node::crash);
      Runnable heal =
          cluster.network.cutLinks((from, to) -> (from.site < 2) != (to.site < 2), false);
      Runnable withdraw = cluster.takeoverOperator.orderTakeover(4, SiteSet.ofFirst(2));
      environment.loop.runFor(30 * SECOND);
      withdraw.run();
      awaitVersion(update(4, KEY, "new"));

      restartNodes(lostNodes);
      assertSiteZeroUnconfirmed();

      heal.run();
      liveness.checkRetired(0);
    }

    @Test
    void cutOffSiteServesWhileOneReplicaKeepsRunning() {
      var _ = cluster.network.isolateSite(0);
      cluster.getNodes(0).forEach(node -> restartNodes(List.of(node)));

      awaitVersion(update(0, KEY, "name"));
    }

    @Test
    void cutOffSiteWaitsAfterALongPauseUntilTheCutEnds() {
      Runnable heal = cluster.network.isolateSite(0);
      cluster.getNodes(0).forEach(node -> node.getProcess().pause());
      environment.loop.runFor(20 * SECOND);
      cluster.getNodes(0).forEach(node -> node.getProcess().resume());
      assertSiteZeroUnconfirmed();

      heal.run();
      awaitVersion(update(0, KEY, "name"));
    }
  }

  @Nested
  class TwoSites extends Scenario {
    TwoSites() {
      super(2);
    }

    @Test
    void operatorConfirmsASiteWhoseOnlyPeerIsDrainedAndOff() {
      var _ = cluster.operator.drain(1);
      waitUntil(() -> cluster.operator.isDrained(1));
      stopSiteOne();
      restartNodes(cluster.getNodes(0));
      assertSiteZeroUnconfirmed();

      cluster.selectLeader(0).run(replica -> replica.handleCommand(new SiteCommand.Confirm()));
      awaitVersion(update(0, KEY, "name"));
    }

    @Test
    void unconfirmedSiteRebuildsItsDestroyedPeerAndThenServes() {
      stopSiteOne();
      cluster.replaceLog(1);
      restartWithEmptyDisks(cluster.getNodes(1));
      restartNodes(cluster.getNodes(0));
      assertSiteZeroUnconfirmed();

      cluster.operator.rebuild(1);
      liveness.checkSitesServing();
      liveness.checkKeysWritable();
    }

    /** A status that is still in transit would confirm a process that starts now. */
    private void stopSiteOne() {
      cluster.getNodes(1).forEach(Node::crash);
      environment.loop.runFor(SECOND);
    }
  }
}

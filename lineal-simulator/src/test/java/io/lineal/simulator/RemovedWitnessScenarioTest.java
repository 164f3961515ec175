package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.format.Member;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** F11: site 0 loses power before it has logged the removal of the last site, which runs on. */
class RemovedWitnessScenarioTest {
  abstract static class Scenario extends ConfirmationScenarioTest.Scenario {
    final int removedSite;

    Scenario(int siteCount) {
      super(siteCount);
      removedSite = siteCount - 1;
      var _ = cluster.operator.drain(removedSite);
      waitUntil(() -> cluster.operator.isDrained(removedSite));
      cluster
          .selectLeader(removedSite)
          .run(replica -> replica.handleCommand(new SiteCommand.Remove()));
      waitUntil(() -> cluster.timelines.getOwnMember(removedSite).phase() == Member.Phase.REMOVED);
      cluster.getNodes(0).forEach(Node::crash);
      environment.loop.runFor(SECOND);
      cluster.setActive(removedSite, false);
      assertThat(cluster.timelines.getMembership(0).isRemovedSite(removedSite)).isFalse();
    }

    /** The replicas have their answers before a leader can log the removal. */
    void startSiteZeroBeforeItsQueue() {
      Runnable endOutage = cluster.getLog(0).faults.startOutage(_ -> true);
      cluster.getNodes(0).forEach(Node::start);
      environment.loop.runFor(5 * SECOND);
      endOutage.run();
    }
  }

  @Nested
  class FourSites extends Scenario {
    FourSites() {
      super(4);
    }

    @Test
    void removedSiteDoesNotConfirmASiteThatWasTakenOver() {
      var _ =
          cluster.network.cutLinks(
              (from, to) ->
                  (from.site == 0 || to.site == 0)
                      && from.site + to.site != removedSite
                      && from.site != to.site,
              false);
      Runnable withdraw = cluster.takeoverOperator.orderTakeover(1, SiteSet.ofFirst(1));
      environment.loop.runFor(30 * SECOND);
      withdraw.run();
      awaitVersion(update(1, KEY, "new"));

      startSiteZeroBeforeItsQueue();

      // The leader logs the removal a few milliseconds after its election.
      List<Status> statuses = new ArrayList<>();
      for (int count = 0; count < 1000; count++) {
        submitUpdate(0, KEY, reply -> statuses.add(reply.status()));
        environment.loop.runFor(MILLISECOND);
      }
      assertThat(statuses).doesNotContain(Status.OK);
      assertSiteZeroUnconfirmed();
    }
  }

  @Nested
  class TwoSites extends Scenario {
    TwoSites() {
      super(2);
    }

    @Test
    void remainingSiteServes() {
      startSiteZeroBeforeItsQueue();

      awaitVersion(update(0, KEY, "name"));
    }
  }
}

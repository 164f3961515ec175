package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.SiteCondition.State;
import io.lineal.core.format.Member;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** F11, F12: which answers confirm a site, and what it commits before that. */
class UnconfirmedSiteScenarioTest {
  abstract static class Scenario extends ConfirmationScenarioTest.Scenario {
    Scenario(int siteCount) {
      super(siteCount);
    }

    /** Restarts sites 0 and {@code peer}, which then reach only each other. */
    Runnable restartSiteZeroWith(int peer) {
      List<Integer> sites = List.of(0, peer);
      Runnable heal = separateSites(sites);
      restartNodes(cluster.nodes.stream().filter(node -> sites.contains(node.site)).toList());
      return heal;
    }

    Runnable separateSites(List<Integer> sites) {
      return cluster.network.cutLinks(
          (from, to) -> sites.contains(from.site) != sites.contains(to.site), false);
    }

    long getOwnSequence(int site) {
      return cluster.selectLeader(site).getStatus().cursor().get(site);
    }
  }

  @Nested
  class FiveSites extends Scenario {
    FiveSites() {
      super(5);
    }

    @Test
    void expiredRecordIsDeletedOnlyAfterTheConfirmation() {
      WriteRequest request =
          new WriteRequest(
              0,
              KEY,
              environment.loop.getNanos() + TIMEOUT,
              environment.random.nextLong(),
              Operation.REPLACE,
              encodeField("session"),
              WriteRequest.UNCONDITIONAL,
              /* siteCount= */ 1,
              WriteRequest.AUTOMATIC_MASTER,
              ExpiryChange.after(Duration.ofSeconds(8)));
      awaitVersion(client.write(0, cluster.timelines.registerWrite(request)));
      long sequence = getOwnSequence(0);

      Runnable heal = restartSiteZeroWith(1);
      environment.loop.runFor(30 * SECOND);

      assertThat(getOwnSequence(0)).isEqualTo(sequence);
      heal.run();
      waitUntil(() -> getOwnSequence(0) == sequence + 1);
    }

    /** Site 1 may have taken over sites 0 and 2 since its answer. */
    @Test
    void answerOfASiteThatHasFallenSilentDoesNotCount() {
      Runnable heal = restartSiteZeroWith(1);
      var _ = separateSites(List.of(0, 2));
      environment.loop.runFor(4 * SECOND);

      heal.run();

      assertSiteZeroUnconfirmed();
    }

    @Test
    void forwardedWriteIsOrderedOnlyAfterTheConfirmation() {
      long sequence = getOwnSequence(0);
      Runnable heal =
          cluster.network.cutLinks(
              (from, to) -> (from.site == 0 && to.site > 1) || (to.site == 0 && from.site > 1),
              false);
      restartNodes(cluster.getNodes(0));

      Client.Call write = update(1, KEY, "name");
      environment.loop.runFor(3 * SECOND);

      assertThat(getOwnSequence(0)).isEqualTo(sequence);
      heal.run();
      assertThat(awaitVersion(write)).isEqualTo(4);
    }
  }

  /** The disks of site 0 may be copies from before site 1 joined, and site 1 may serve. */
  @Nested
  class OnlyServingSite extends ScriptedScenario {
    OnlyServingSite() {
      super(ConfirmationScenarioTest.createSiteConfiguration(1));
      liveness.checkConvergence();
      awaitVersion(update(0, KEY, "name"));
    }

    @Test
    void waitsForAListedSiteThatItsLogLacks() {
      int newSite = cluster.addSite(2);
      cluster.getNodes(newSite).forEach(Node::crash);

      assertRestartAwaitsSite(newSite);

      cluster.getNodes(newSite).forEach(Node::start);
      awaitVersion(update(0, KEY, "name"));
    }

    @Test
    void waitsForASiteThatItsLogHasAsJoining() {
      int newSite = cluster.siteChanger.addSite(2);
      waitUntil(() -> cluster.timelines.getMembership(0).getMember(newSite).isKnown());
      cluster.getNodes(newSite).forEach(Node::crash);

      assertRestartAwaitsSite(newSite);

      assertThat(cluster.timelines.getMembership(0).getMember(newSite).phase())
          .isEqualTo(Member.Phase.JOINING);
      cluster.selectLeader(0).run(replica -> replica.handleCommand(new SiteCommand.Confirm()));
      awaitVersion(update(0, KEY, "name"));
    }

    private void assertRestartAwaitsSite(int site) {
      environment.loop.runFor(SECOND);
      cluster.getNodes(0).forEach(Node::crash);
      cluster.getNodes(0).forEach(Node::start);
      environment.loop.runFor(10 * SECOND);

      SiteCondition condition = cluster.selectLeader(0).getStatus().siteCondition();
      assertThat(condition.state()).isEqualTo(State.UNCONFIRMED);
      assertThat(condition.awaitedSites()).containsExactly(site);
    }
  }

  @Nested
  class FourSites extends Scenario {
    FourSites() {
      super(4);
    }

    @Test
    void siteThatWasJoiningMayHaveCompletedAMajority() {
      var _ = cluster.network.cutLinks((from, to) -> from.site + to.site == 3 + 4, false);
      int newSite = cluster.siteChanger.addSite(2);
      environment.loop.runFor(5 * SECOND);
      Member member = cluster.timelines.getMembership(0).getMember(newSite);
      assertThat(member.isKnown()).isTrue();
      assertThat(member.phase()).isEqualTo(Member.Phase.JOINING);

      var _ = restartSiteZeroWith(1);

      assertSiteZeroUnconfirmed();
    }

    /** Site 0 has logged the proposal, so site 1 may have fenced site 3 without its knowledge. */
    @Test
    void openProposalOfATakeoverConfirmsNeitherSide() {
      cluster.getNodes(3).forEach(Node::crash);
      var _ = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(3));
      waitUntil(() -> !cluster.timelines.getMembership(0).getSuccession().getProposers().isEmpty());

      var _ = restartSiteZeroWith(3);

      assertSiteZeroUnconfirmed();
      assertThat(cluster.selectLeader(3).getStatus().siteCondition().state())
          .isEqualTo(State.UNCONFIRMED);
    }

    /** K1: the other half may have taken over two sites that it last saw as new. */
    @Test
    void onlyTheHalfWithTheLowestSiteIdIsConfirmed() {
      var _ = restartSiteZeroWith(1);
      restartNodes(cluster.nodes.stream().filter(node -> node.site > 1).toList());

      awaitVersion(update(0, KEY, "name"));
      assertThat(cluster.selectLeader(2).getStatus().siteCondition().state())
          .isEqualTo(State.UNCONFIRMED);
    }
  }
}

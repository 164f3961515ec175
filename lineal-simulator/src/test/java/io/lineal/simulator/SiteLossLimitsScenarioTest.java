package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand.Retire;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Status;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Acknowledged writes that the loss of site 0 takes with it, and those that it does not. */
class SiteLossLimitsScenarioTest extends ScriptedScenario {
  SiteLossLimitsScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertRecordThatAllSitesKeep() {
    insertKeyThrough(1);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 85: a site that is wrongly declared stopped cannot learn of its takeover",
      withExceptions = AssertionError.class)
  void cutOffSiteAcknowledgesNoWriteAfterItsTakeover() {
    takeOverCutOffSite();

    assertOldSiteAcknowledgesNoWrite();
  }

  @Test
  void cutOffSiteThatTheCommandReachesAcknowledgesNoWrite() {
    takeOverCutOffSite();

    cluster.selectLeader(0).run(replica -> replica.handleCommand(new Retire(List.of(1))));

    assertOldSiteAcknowledgesNoWrite();
  }

  @Test
  void siteThatIsRetiredBeforeItsFenceAcknowledgesNoWrite() {
    var _ = retireCutOffSite();

    orderTakeover();

    assertOldSiteAcknowledgesNoWrite();
  }

  /** The command was interrupted after the retirement, and the survivors have heard of that. */
  @Test
  void siteThatWasRetiredWithoutAFenceIsTakenOverAndRejoins() {
    retireCutOffSite().run();
    environment.loop.runFor(30 * SECOND);
    destroySiteZero();

    Runnable withdraw = cluster.takeoverOperator.orderTakeover(1, SiteSet.ofFirst(1));
    environment.loop.runFor(30 * SECOND);
    withdraw.run();

    awaitVersion(update(1, KEY, "password"));
    assertPasswordSurvivesRebuild();
  }

  /** Bug 430: the cut ends after the retirement, and the retired leader keeps sending statuses. */
  @Test
  void retiredSiteIsTakenOverWhileItsNodesAreHeard() {
    retireCutOffSite().run();
    environment.loop.runFor(5 * SECOND);

    orderTakeover();

    assertThat(cluster.timelines.getMembership(1).getMember(0).isDeclaredLost()).isTrue();
    assertOldSiteAcknowledgesNoWrite();
  }

  /** Returns the action that ends the cut. */
  private Runnable retireCutOffSite() {
    Runnable heal = cluster.network.isolateSite(0);
    environment.loop.runFor(5 * SECOND);
    cluster.selectLeader(0).run(replica -> replica.handleCommand(new Retire(List.of(1))));
    environment.loop.runFor(SECOND);
    return heal;
  }

  private void takeOverCutOffSite() {
    var _ = cluster.network.isolateSite(0);
    orderTakeover();
  }

  private void orderTakeover() {
    var _ = cluster.takeoverOperator.orderTakeover(1, SiteSet.ofFirst(1));
    environment.loop.runFor(30 * SECOND);
  }

  private void assertOldSiteAcknowledgesNoWrite() {
    awaitVersion(update(1, KEY, "password"));

    Client.Call write = update(0, KEY, "privacy");
    waitUntil(write::isDone);

    Reply reply = write.getFinalReply();
    assertThat(reply == null ? Status.NOT_LEADER : reply.status()).isNotEqualTo(Status.OK);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 85: a one-site write is acknowledged before another site has it",
      withExceptions = AssertionError.class)
  void destroyedSiteLosesNoAcknowledgedWrite() {
    Runnable heal = cluster.network.isolateSite(0);
    awaitVersion(update(0, KEY, "password"));
    destroySiteZero();
    environment.loop.runFor(SECOND);
    heal.run();

    assertPasswordSurvivesRebuild();
  }

  @Test
  void writeThatOtherSitesHaveAppliedSurvivesTheirCrash() {
    awaitVersion(update(0, KEY, "password"));
    liveness.checkConvergence();
    destroySiteZero();
    for (int site : List.of(1, 2)) {
      cluster.getNodes(site).forEach(Node::crash);
      cluster.getNodes(site).forEach(Node::start);
    }

    assertPasswordSurvivesRebuild();
  }

  private void assertPasswordSurvivesRebuild() {
    rebuildSiteZero();
    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsKey("password");
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition.State;
import io.lineal.core.format.Member;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Site 0 is lost while no other site is complete. Imports are by reference. */
class StalledRecoveryScenarioTest extends ScriptedScenario {
  private static final long RECOVERY_TIMEOUT = 120 * SECOND;

  StalledRecoveryScenarioTest() {
    super(
        new Configuration(
                List.of(2, 2, 2),
                /* importsByValue= */ false,
                /* suspicionTimeout= */ Duration.ofMillis(250),
                /* historyBytes= */ 4000,
                /* memoryBytes= */ 1L << 30,
                /* retentionBytes= */ 1 << 26,
                /* maxLogBytes= */ 1 << 30,
                FaultRates.NONE)
            .withTombstoneRetention(Configuration.SHORT_TOMBSTONE_RETENTION));
    liveness.checkSitesServing();
  }

  @Test
  void rebuildIsRefusedIfTheOnlyOlderSiteIsLostWhileTwoAreAdded() {
    awaitVersion(update(0, KEY, "name"));
    cluster.siteChanger.removeSite(1);
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    int informedSite = cluster.siteChanger.addSite(1);
    // The informed site takes the only admission (A3), and gets no record.
    cluster.network.stallStreams(/* sourceSite= */ 0, informedSite, 10 * RECOVERY_TIMEOUT);
    waitUntil(() -> cluster.timelines.getOwnMember(informedSite).phase() == Member.Phase.COPYING);
    int uninformedSite = cluster.siteChanger.addSite(1);
    Runnable heal =
        cluster.network.cutLinks(
            (_, target) -> target.site == uninformedSite, /* buffersMessages= */ false);
    environment.loop.runFor(TIMEOUT);

    destroySiteZero();
    // The first site that the uninformed one hears from is the empty site 0.
    Runnable healInformedSite = cluster.network.isolateSite(informedSite);
    heal.run();
    environment.loop.runFor(TIMEOUT);
    healInformedSite.run();
    cluster.operator.rebuild(0);
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.selectLeader(0).getStatus().siteCondition().state())
        .isEqualTo(State.SOURCELESS);
  }

  @Test
  void rebuildIsRefusedIfTheOnlyOtherSiteIsStillJoining() {
    int addedSite = stopAddedSiteWhileJoining(/* removedSites= */ List.of(1, 2));
    destroySiteZero();
    cluster.getNodes(addedSite).forEach(Node::start);

    cluster.operator.rebuild(0);
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.selectLeader(0).getStatus().siteCondition().state())
        .isEqualTo(State.SOURCELESS);
  }

  @Test
  void rebuildAwaitsASilentSourceThatAJoiningSiteLists() {
    int addedSite = stopAddedSiteWhileJoining(/* removedSites= */ List.of(2));
    Runnable heal = cluster.network.isolateSite(1);
    destroySiteZero();
    cluster.getNodes(addedSite).forEach(Node::start);

    cluster.operator.rebuild(0);
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.selectLeader(0).getStatus().siteCondition().state()).isEqualTo(State.LOST);
    heal.run();
    liveness.checkSitesServing();
  }

  /** Returns a new site, which crashes once it has logged the cluster's ID. */
  private int stopAddedSiteWhileJoining(List<Integer> removedSites) {
    awaitVersion(update(0, KEY, "name"));
    removedSites.forEach(cluster.siteChanger::removeSite);
    liveness.checkSitesServing();
    int addedSite = cluster.siteChanger.addSite(1);
    waitUntil(() -> cluster.timelines.getMembership(addedSite).clusterId() != 0);
    cluster.getNodes(addedSite).forEach(Node::crash);
    assertThat(cluster.timelines.getOwnMember(addedSite).phase()).isEqualTo(Member.Phase.JOINING);
    return addedSite;
  }

  @Test
  void loneSiteDropsTwoAddedSitesThatAreLost() {
    awaitVersion(update(0, KEY, "name"));
    cluster.siteChanger.removeSite(1);
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    SiteSet addedSites =
        SiteSet.of(List.of(cluster.siteChanger.addSite(1), cluster.siteChanger.addSite(1)));
    // Site 0 hears them, but they can never catch up.
    var _ =
        cluster.network.cutLinks(
            (_, to) -> addedSites.contains(to.site), /* buffersMessages= */ false);
    environment.loop.runFor(TIMEOUT);
    assertThat(cluster.timelines.getMembership(0).getActiveSites(SiteSet.EMPTY).size())
        .isGreaterThan(1);

    addedSites.stream().forEach(site -> cluster.getNodes(site).forEach(Node::crash));
    environment.loop.runFor(TIMEOUT);
    cluster
        .selectLeader(0)
        .run(replica -> replica.handleCommand(new SiteCommand.Takeover(addedSites)));
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.timelines.getMembership(0).getActiveSites(SiteSet.EMPTY).toList())
        .containsExactly(0);
    awaitVersion(update(0, KEY, "theme"));
  }

  @Test
  void loneSiteAddsTwoSitesThatAreOrderedAtOnce() {
    cluster.siteChanger.removeSite(1);
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    List<Integer> addedSites =
        List.of(cluster.siteChanger.addSite(1), cluster.siteChanger.addSite(1));

    liveness.checkSitesServing();

    addedSites.forEach(site -> awaitVersion(update(site, KEY, "name")));
  }

  @Test
  void loneSiteThatHasLostTheImportsOfRemovedSitesBecomesReadable() {
    cluster.getLog(0).suspendTrimming();
    awaitVersion(write(1, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    awaitVersion(write(1, KEY, Operation.UPDATE, encodeField("theme"), /* masterSite= */ 1));
    cluster.siteChanger.removeSite(1);
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();

    restartWithEmptyDisks(cluster.getNodes(0));
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.getNodes(0)).allMatch(node -> node.getStatus().readable());
    assertThat(awaitVersion(readAny(0, KEY))).isEqualTo(cluster.timelines.getLatest(KEY).number());
    liveness.checkConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 90: a site on disks older than its trimmed log cannot force its recovery",
      withExceptions = AssertionError.class)
  void rebuildFromOldDisksEndsIfAllOtherSitesHaveLostTheirImports() {
    List.of(1, 2).forEach(site -> cluster.getLog(site).suspendTrimming());
    insertKeyThrough(1);
    environment.loop.runFor(600 * SECOND);
    SimulatedDisk oldDisk = cluster.selectLeader(0).getDisk().createCrashImage(environment);
    awaitVersion(write(0, KEY, Operation.DELETE, Bytes.EMPTY, /* masterSite= */ 0));
    environment.loop.runFor(900 * SECOND);

    cluster.nodes.forEach(Node::crash);
    List.of(1, 2).forEach(site -> restartWithEmptyDisks(cluster.getNodes(site)));
    for (Node node : cluster.getNodes(0)) {
      node.replaceDisk(oldDisk.createCrashImage(environment));
      node.start();
    }
    cluster.operator.rebuild(0);
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.selectLeader(0).getStatus().siteCondition().state())
        .as("state")
        .isEqualTo(State.SERVING);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 90: survivors that all lack the imports of a removed site stay incomplete",
      withExceptions = AssertionError.class)
  void survivorsThatHaveLostTheImportsOfARemovedSiteBecomeReadable() {
    List<Integer> survivors = List.of(1, cluster.siteChanger.addSite(2));
    liveness.checkSitesServing();
    survivors.forEach(site -> cluster.getLog(site).suspendTrimming());
    awaitVersion(write(2, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 2));
    awaitVersion(write(2, KEY, Operation.UPDATE, encodeField("theme"), /* masterSite= */ 2));
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();

    var _ = cluster.network.isolateSite(0);
    survivors.forEach(site -> restartWithEmptyDisks(cluster.getNodes(site)));
    var _ = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.timelines.takeoverChecker.isTakenOver(0)).as("taken over").isTrue();
    assertThat(cluster.getNodes(1)).allMatch(node -> node.getStatus().readable());
  }

  @Test
  void takeoverEndsIfTheDisksOfAllSurvivorsAreOlderThanAPurge() {
    awaitVersion(write(1, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    insertKeyThrough(1);
    // Each log is kept for its dead standby, so that empty disks can replay it.
    List.of(1, 2).forEach(site -> cluster.getNodes(site).getLast().crash());
    awaitVersion(write(0, KEY, Operation.DELETE, Bytes.EMPTY, /* masterSite= */ 0));
    environment.loop.runFor(600 * SECOND);

    var _ = cluster.network.isolateSite(0);
    List.of(1, 2).forEach(site -> restartWithEmptyDisks(cluster.getNodes(site)));
    var _ = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    environment.loop.runFor(RECOVERY_TIMEOUT);

    assertThat(cluster.timelines.takeoverChecker.isTakenOver(0)).as("taken over").isTrue();
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
    for (int site : List.of(1, 2)) {
      awaitVersion(update(site, KEY, "name"));
      awaitVersion(update(site, OTHER_KEY, "theme"));
    }
    liveness.checkConvergence();
  }
}

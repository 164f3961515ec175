package io.lineal.simulator;

import static io.lineal.core.format.Membership.VERSION_STEP;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition.State;
import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A1 to A5, in states that random faults seldom reach. Imports are by reference. */
class SiteChangeScenarioTest extends ScriptedScenario {
  private static final long STALL_NANOS = 30 * SECOND;

  SiteChangeScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 500);
    liveness.checkSitesServing();
    awaitVersion(update(0, KEY, "name"));
    awaitVersion(write(1, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    liveness.checkConvergence();
  }

  @Test
  void replacingEverySiteFailsNoWrite() {
    List<Status> statuses = new ArrayList<>();
    for (int oldSite = 0; oldSite < 3; oldSite++) {
      int newSite = cluster.siteChanger.addSite(2);
      writeUntilChangeEnds(oldSite, statuses);
      cluster.siteChanger.removeSite(oldSite);
      writeUntilChangeEnds(newSite, statuses);
    }

    liveness.checkConvergence();
    assertThat(statuses).containsOnly(Status.OK);
    assertThat(cluster.getActiveSites().toList()).containsExactly(3, 4, 5);
    assertThat(cluster.timelines.getInsertRecord(KEY).masterSite()).isEqualTo(3);
  }

  @Test
  void runningSiteIsIgnoredWithoutAnOrder() {
    int site = cluster.addSite(2);
    int orderedSite = cluster.siteChanger.addSite(2);
    environment.loop.runFor(TIMEOUT);

    assertThat(getState(orderedSite)).isEqualTo(State.SERVING);

    assertThat(getState(site)).isEqualTo(State.JOINING);
    assertThat(cluster.timelines.getMembership(0).getMember(site).isKnown()).isFalse();
  }

  /** No other site would learn of that admission, and the joining site would wait for it. */
  @Test
  void joiningSiteAdmitsNoOtherSite() {
    Runnable heal = cluster.network.isolateSite(2);
    int site = cluster.addSite(2);
    int orderedSite = cluster.siteChanger.addSite(2);
    waitUntil(() -> cluster.timelines.getMembership(orderedSite).clusterId() != 0);
    cluster
        .selectLeader(orderedSite)
        .run(replica -> replica.handleCommand(new SiteCommand.Add(site)));
    environment.loop.runFor(3 * SECOND);

    heal.run();
    environment.loop.runFor(TIMEOUT);

    assertThat(getState(orderedSite)).isEqualTo(State.SERVING);
  }

  @Test
  void orderToAddASiteExpires() {
    int site = cluster.addSite(2);
    Runnable heal = cluster.network.isolateSite(site);
    cluster.selectLeader(0).run(replica -> replica.handleCommand(new SiteCommand.Add(site)));
    environment.loop.runFor(6 * SECOND);

    heal.run();
    environment.loop.runFor(TIMEOUT);

    assertThat(cluster.timelines.getMembership(0).getMember(site).isKnown()).isFalse();
  }

  @Test
  void onlySiteTakesOverASiteThatIsLostWhileItCopies() {
    cluster.siteChanger.removeSite(1);
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    int site = cluster.siteChanger.addSite(1);
    stallStreams(Set.of(0), Set.of(site));
    Node copyingNode = cluster.getNodes(site).getFirst();
    cluster
        .getNodes(0)
        .forEach(source -> cluster.network.stallLane(source, copyingNode, Lane.COPY, STALL_NANOS));
    environment.loop.runFor(6 * SECOND);
    assertThat(getState(site)).isEqualTo(State.COPYING);

    var _ = cluster.network.isolateSite(site);
    var _ = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(site));
    environment.loop.runFor(STALL_NANOS);

    assertThat(cluster.timelines.takeoverChecker.isTakenOver(site)).isTrue();
    exceedRetention();
    liveness.checkLogsTrimmed();
  }

  @Test
  void newSiteWaitsForEverySite() {
    Runnable heal = cluster.network.isolateSite(2);
    int site = cluster.siteChanger.addSite(2);
    environment.loop.runFor(TIMEOUT);

    assertThat(getState(site)).isEqualTo(State.JOINING);
    heal.run();
    liveness.checkSitesServing();
  }

  /** The rebuild does not know the new site, so it can neither seal it nor merge from it. */
  @Test
  void newSiteDiscardsWhatOnlyTheLostSiteToldIt() {
    int site = cluster.addSite(1);
    environment.loop.runFor(3 * SECOND);
    Runnable healOthers = cutBetween(Set.of(0, site), Set.of(1, 2));
    cluster
        .selectLeader(0)
        .run(
            replica -> {
              replica.handleCommand(new SiteCommand.Add(site));
              replica.handleCommand(new SiteCommand.Drain());
            });
    awaitVersion(write(0, KEY, Operation.MOVE, Bytes.EMPTY, 1));
    environment.loop.runFor(SECOND);
    assertThat(cluster.timelines.getMembership(site).insertTable().getDefaultRecord().masterSite())
        .isEqualTo(1);
    assertThat(cluster.selectLeader(site).getStatus().cursor()).containsOnly(0L);

    Runnable healNewSite = cluster.network.isolateSite(site);
    destroySiteZero();
    environment.loop.runFor(SECOND);
    healOthers.run();
    cluster.setActive(site, false);
    rebuildSiteZero();
    cluster.setActive(site, true);
    healNewSite.run();

    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(cluster.timelines.getInsertRecord(KEY).version()).isZero();
  }

  @Test
  void rebuildMergesWriteThatOnlyTheCopyingSiteHas() {
    int site = addSiteThatKeepsCopying();
    stallStreams(Set.of(0, site), Set.of(1, 2));
    long version = awaitVersion(update(0, KEY, "kept"));
    environment.loop.runFor(SECOND);

    destroySiteZero();
    rebuildSiteZero();

    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + version);
  }

  @Test
  void copyingSiteNeitherAcknowledgesWritesNorReceivesRecords() {
    int site = addSiteThatKeepsCopying();
    stallStreams(Set.of(0), Set.of(1, 2));

    List<Status> statuses = submitMultiSiteWrite();
    write(0, KEY, Operation.MOVE, Bytes.EMPTY, site);
    environment.loop.runFor(TIMEOUT + SECOND);

    assertThat(statuses).containsExactly(Status.UNKNOWN);
    assertThat(cluster.timelines.getMasterSite(KEY)).isZero();
    cluster.siteChanger.removeSite(site);
    waitUntil(cluster.siteChanger::isIdle);
  }

  @Test
  void onlySiteTrimsItsLogWhileTheNewSiteCopies() {
    cluster.siteChanger.removeSite(1);
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    exceedRetention();
    liveness.checkLogsTrimmed();
    int site = cluster.siteChanger.addSite(1);
    waitUntil(() -> cluster.timelines.getMembership(0).getMember(site).isKnown());
    cluster
        .getNodes(0)
        .forEach(
            source ->
                cluster.network.stallLane(
                    source, cluster.getNodes(site).getFirst(), Lane.COPY, 1000 * SECOND));

    byte[] fields = encodeLargeField((int) cluster.configuration.maxLogBytes() / 50);
    for (int count = 0; count < 100; count++) {
      awaitVersion(write(0, KEY, Operation.UPDATE, fields, WriteRequest.AUTOMATIC_MASTER));
      environment.loop.runFor(SECOND);
    }

    assertThat(getState(site)).isEqualTo(State.COPYING);
  }

  @Test
  void removalWaitsForTheCheckpointOfEveryReplica() {
    SimulatedProcess standby = startLeavingWithPausedStandby(0);
    standby.resume();
    liveness.checkSitesServing();

    cluster.nodes.forEach(Node::crash);
    cluster.nodes.forEach(Node::start);

    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }

  @Test
  void removalWaitsUntilAcknowledgedWritesAreAtTheOtherSites() {
    stallStreams(Set.of(0), Set.of(1));
    List<Status> statuses = submitMultiSiteWrite();
    waitUntil(() -> statuses.contains(Status.OK));

    cluster.siteChanger.removeSite(2);
    environment.loop.runFor(STALL_NANOS / 2);

    assertThat(getState(2)).isEqualTo(State.LEAVING);
    liveness.checkSitesServing();
  }

  @Test
  void removalWaitsForTheRebuildOfAnotherSite() {
    awaitVersion(write(1, OTHER_KEY, Operation.MOVE, Bytes.EMPTY, 2));
    SimulatedProcess standby = startLeavingWithPausedStandby(2);
    stallStreams(Set.of(0, 2), Set.of(1));
    long version = awaitVersion(update(0, KEY, "kept"));
    environment.loop.runFor(SECOND);
    destroySiteZero();
    environment.loop.runFor(2 * SECOND);
    standby.resume();
    environment.loop.runFor(TIMEOUT);

    rebuildSiteZero();

    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + version);
  }

  @Test
  void leavingSiteAcknowledgesNoWrite() {
    startLeavingWithPausedStandby(0);
    int master = cluster.timelines.getMasterSite(KEY);
    stallStreams(Set.of(master), Set.of(1, 2));

    List<Status> statuses = submitMultiSiteWrite();
    environment.loop.runFor(TIMEOUT + SECOND);

    assertThat(statuses).containsExactly(Status.UNKNOWN);
  }

  @Test
  void siteThatLostItsDisksIsNotRemovedAsNew() {
    cluster.operator.drain(0);
    waitUntil(() -> cluster.operator.isDrained(0));
    destroySiteZero();

    cluster.siteChanger.removeSite(0);
    environment.loop.runFor(TIMEOUT);

    assertThat(cluster.timelines.getOwnMember(0).isActive()).isTrue();
  }

  @Test
  void emptySiteDoesNotLearnTheMembersFromTheRemovedSite() {
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    cluster.operator.drain(1);
    waitUntil(() -> cluster.operator.isDrained(1));
    cluster.selectLeader(1).run(replica -> replica.handleCommand(new SiteCommand.Remove()));
    waitUntil(() -> getState(1) == State.REMOVED);
    cluster.setActive(1, false);
    int site = cluster.siteChanger.addSite(1);
    liveness.checkSitesServing();

    Runnable heal = cluster.network.isolateSite(site);
    destroySiteZero();
    environment.loop.runFor(TIMEOUT);

    assertThat(getState(0)).isEqualTo(State.JOINING);
    assertThat(cluster.timelines.getMembership(0).getMember(1).isKnown()).isFalse();
    heal.run();
    rebuildSiteZero();
    liveness.checkConvergence();
  }

  @Test
  void rebuildWaitsForTheLastMoveOfTheRemovedSite() {
    awaitVersion(write(0, KEY, Operation.MOVE, Bytes.EMPTY, 2));
    awaitVersion(write(2, KEY, Operation.MOVE, Bytes.EMPTY, 0));
    environment.loop.runFor(SECOND);
    Node leader = cluster.getNodes(1).getFirst();
    SimulatedDisk oldDisk = leader.getDisk().createCrashImage(environment);
    cluster.siteChanger.removeSite(2);
    waitUntil(() -> !cluster.timelines.getMembership(1).getMember(2).isActive());
    Node standby = cluster.getNodes(1).getLast();
    cluster.getNodes(1).forEach(Node::crash);
    leader.replaceDisk(oldDisk);
    destroySiteZero();
    leader.start();
    cluster.operator.rebuild(0);
    environment.loop.runFor(STALL_NANOS);

    assertThat(getState(0)).isEqualTo(State.REBUILDING);
    standby.start();
    liveness.checkSitesServing();
    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + 3);
  }

  /**
   * Site 0 is the only origin, and its mutations are in the others' history, so no copy is taken.
   */
  @Test
  void newSiteLogsTheRelayedMutationsOfTheRemovedSiteInFull() {
    cluster.siteChanger.removeSite(0);
    liveness.checkSitesServing();
    int site = cluster.siteChanger.addSite(1);
    liveness.checkSitesServing();

    cluster.network.isolateSite(site);
    restartWithEmptyDisks(cluster.getNodes(site));

    assertThat(awaitVersion(readAny(site, KEY))).isEqualTo(2);
  }

  @Test
  void disksFromBeforeTheRemovalAnswerNothing() {
    ReplacedSite oldDisks = new ReplacedSite(cluster);
    restartWithEmptyDisks(cluster.getNodes(0));
    cluster.siteChanger.removeSite(0);
    liveness.checkSitesServing();

    oldDisks.setReachableSites(Set.of(1));
    oldDisks.restartNodes();
    environment.loop.runFor(TIMEOUT);
    List<Status> statuses = new ArrayList<>();
    oldDisks.readEverywhere(KEY, statuses::add);
    environment.loop.runFor(2 * SECOND);

    assertThat(statuses).containsOnly(Status.NOT_LEADER);
  }

  private void writeUntilChangeEnds(int site, List<Status> statuses) {
    for (int count = 0; count < 1000 && !cluster.siteChanger.isIdle(); count++) {
      for (Key key : List.of(KEY, OTHER_KEY, Key.of("new" + environment.loop.getNanos()))) {
        submitUpdate(site, key, reply -> statuses.add(reply.status()));
      }
      environment.loop.runFor(SECOND / 50);
    }
    assertThat(cluster.siteChanger.isIdle()).isTrue();
  }

  /** It lacks a write of site 1. */
  private int addSiteThatKeepsCopying() {
    awaitVersion(update(1, OTHER_KEY, "delayed"));
    int site = cluster.siteChanger.addSite(2);
    stallStreams(Set.of(1), Set.of(site));
    environment.loop.runFor(6 * SECOND);
    assertThat(getState(site)).isEqualTo(State.COPYING);
    return site;
  }

  private SimulatedProcess startLeavingWithPausedStandby(int site) {
    SimulatedProcess standby = cluster.getNodes(1).getLast().getProcess();
    standby.pause();
    cluster.siteChanger.removeSite(site);
    environment.loop.runFor(STALL_NANOS);
    assertThat(getState(site)).isEqualTo(State.LEAVING);
    return standby;
  }

  private List<Status> submitMultiSiteWrite() {
    List<Status> statuses = new ArrayList<>();
    cluster.replyChecker.submitWrite(
        cluster.selectLeader(cluster.timelines.getMasterSite(KEY)),
        createWrite(
            KEY,
            Operation.UPDATE,
            encodeField("name"),
            /* siteCount= */ 2,
            WriteRequest.AUTOMATIC_MASTER),
        reply -> statuses.add(reply.status()));
    return statuses;
  }

  private void exceedRetention() {
    for (int count = 0; count < 20; count++) {
      awaitVersion(update(0, KEY, "name"));
    }
  }

  private void stallStreams(Set<Integer> sourceSites, Set<Integer> targetSites) {
    for (Node source : cluster.nodes) {
      for (Node target : cluster.nodes) {
        if (source.site != target.site
            && sourceSites.contains(source.site)
            && targetSites.contains(target.site)) {
          cluster.network.stallLane(source, target, Lane.STREAM, STALL_NANOS);
        }
      }
    }
  }

  private Runnable cutBetween(Set<Integer> first, Set<Integer> second) {
    return cluster.network.cutLinks(
        (source, target) ->
            (first.contains(source.site) && second.contains(target.site))
                || (second.contains(source.site) && first.contains(target.site)),
        /* buffersMessages= */ false);
  }

  private State getState(int site) {
    return cluster.selectLeader(site).getStatus().siteCondition().state();
  }
}

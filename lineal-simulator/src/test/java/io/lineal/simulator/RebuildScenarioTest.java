package io.lineal.simulator;

import static io.lineal.core.format.Membership.VERSION_STEP;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCondition.State;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** F8: site 0 is lost in states that random faults seldom reach. Imports are by reference. */
class RebuildScenarioTest extends ScriptedScenario {
  private static final Key NEW_KEY = Key.of("new");

  RebuildScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertRecordThatAllSitesKeep() {
    insertKeyThrough(1);
  }

  @Test
  void wipedSiteCommitsNothingWithoutAnOrder() {
    destroySiteZero();

    List<Client.Call> calls =
        List.of(update(0, KEY, "a"), update(0, NEW_KEY, "a"), readAny(0, KEY));
    environment.loop.runFor(TIMEOUT);

    assertThat(calls).allMatch(call -> call.getFinalReply() == null);
    assertThat(cluster.selectLeader(0).getStatus().siteCondition().state()).isEqualTo(State.LOST);
  }

  @Test
  void rebuildReleasesWaitingReplicasAndKeepsWritesBeyondTheGap() {
    awaitVersion(update(0, KEY, "forgotten"));
    awaitVersion(client.write(0, createMultiSiteInsert(OTHER_KEY)));
    awaitVersion(write(0, NEW_KEY, Operation.UPDATE, encodeField("moved"), /* masterSite= */ 2));
    liveness.checkConvergence();
    destroySiteZero();
    restartWithEmptyDisks(cluster.nodes.stream().filter(node -> node.site != 0).toList());
    environment.loop.runFor(5 * SECOND);
    assertThat(cluster.selectLeader(1).getStatus().readable()).isFalse();

    rebuildSiteZero();
    liveness.checkConvergence();

    assertThat(awaitVersion(readAny(1, KEY))).isEqualTo(VERSION_STEP + 3);
    assertThat(awaitVersion(readAny(1, OTHER_KEY))).isEqualTo(VERSION_STEP + 1);
    assertThat(awaitVersion(readAny(1, NEW_KEY))).isEqualTo(1);
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsOnlyKeys("name");
    liveness.checkKeysWritable();
  }

  @Test
  void writesThatOnlyStandbyHasStayLost() {
    logMovesByReference();
    Runnable heal = cluster.network.isolateSite(2);
    awaitVersion(update(0, NEW_KEY, "lost"));
    awaitVersion(moveKey(KEY, 2));

    rebuildWithoutStandbyOfSiteOne(heal);

    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + 3);
    assertThat(environment.getCoverage()).containsKey(Coverage.HIDDEN_INSERT);
    assertThat(awaitVersion(update(1, NEW_KEY, "name"))).isEqualTo(VERSION_STEP + 1);
    liveness.checkConvergence();
  }

  @Test
  void moveThatAThirdSiteHasLoggedSurvivesItsEmptyDisk() {
    Runnable heal = cluster.network.isolateSite(2);
    long movedVersion = awaitVersion(moveKey(KEY, 2));

    rebuildWithoutStandbyOfSiteOne(heal);

    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(movedVersion);
  }

  /** The standby keeps the last imports, leads once the merge has missed them, and is asked. */
  private void rebuildWithoutStandbyOfSiteOne(Runnable healSiteTwo) {
    environment.loop.runFor(SECOND / 2);
    Node leader = cluster.getNodes(1).getFirst();
    SimulatedProcess standby = cluster.getNodes(1).getLast().getProcess();
    standby.pause();
    destroySiteZero();
    restartWithEmptyDisks(List.of(leader));
    environment.loop.runFor(12 * SECOND); // B8: the leader serves no copy before.
    healSiteTwo.run();

    cluster.operator.rebuild(0);
    environment.loop.runFor(4 * SECOND);
    Runnable healOrigin = cluster.network.isolateSite(0);
    leader.crash();
    standby.resume();
    environment.loop.runFor(4 * SECOND);
    update(2, KEY, "forked");
    environment.loop.runFor(TIMEOUT);
    leader.start();
    healOrigin.run();
    liveness.checkSitesServing();
    liveness.checkConvergence();
  }

  /** S6: site 2 still forwards to site 1, whose redirect has a copy of a lost move to site 2. */
  @Test
  void recordCopyOfLostMoveIsIgnored() {
    logMovesByReference();
    awaitVersion(moveKey(KEY, 1));
    liveness.checkConvergence();
    Runnable healLink =
        cluster.network.cutLinks(
            (source, target) -> source.site == 0 && target.site == 2, /* buffersMessages= */ false);
    for (Node source : cluster.getNodes(1)) {
      cluster
          .getNodes(2)
          .forEach(target -> cluster.network.stallLane(source, target, Lane.STREAM, 60 * SECOND));
    }
    awaitVersion(write(1, KEY, Operation.MOVE, Bytes.EMPTY, 0));
    awaitVersion(moveKey(KEY, 2));

    rebuildWithoutStandbyOfSiteOne(healLink);

    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + 5);
  }

  @Test
  void delayedMoveOfInsertRecordByLostSiteIsIgnored() {
    SimulatedLog lostLog = cluster.getLog(0);
    Runnable deliver =
        cluster.network.cutLinks(
            (source, target) ->
                source.site == 0 && target.site != 0 && cluster.getLog(0) == lostLog,
            /* buffersMessages= */ true);
    Runnable undrain = cluster.operator.drain(0);
    waitUntil(() -> cluster.timelines.getInsertRecord(KEY).masterSite() != 0);
    environment.loop.runFor(SECOND / 5);
    cluster.getNodes(0).forEach(Node::crash);
    environment.loop.runFor(SECOND / 5); // The cut holds what was in flight.
    undrain.run();
    destroySiteZero();
    rebuildSiteZero();

    deliver.run();
    liveness.checkConvergence();
    environment.loop.runFor(SECOND);

    assertThat(cluster.timelines.getInsertRecord(KEY).version()).isZero();
  }

  @Test
  void secondRebuildReusesNoVersionOfLostFirstRebuild() {
    destroySiteZero();
    cluster.operator.rebuild(0);
    environment.loop.runFor(8 * SECOND);
    Runnable heal = cluster.network.isolateSite(0);
    environment.loop.runFor(15 * SECOND);
    assertThat(awaitVersion(update(0, KEY, "lost"))).isEqualTo(VERSION_STEP + 4);
    assertThat(awaitVersion(update(0, NEW_KEY, "lost"))).isEqualTo(VERSION_STEP + 1);
    destroySiteZero();
    heal.run();

    rebuildSiteZero();

    assertThat(awaitVersion(update(0, KEY, "kept"))).isEqualTo(2 * VERSION_STEP + 4);
    assertThat(awaitVersion(update(0, NEW_KEY, "kept"))).isEqualTo(3 * VERSION_STEP + 1);
    liveness.checkConvergence();
  }

  /** C5: rebuild 32 would start versions at 528 steps, beyond half of a generation. */
  @Test
  void rebuildIsRefusedBeforeVersionsReachTheNextGeneration() {
    for (int rebuildCount = 0; rebuildCount < 31; rebuildCount++) {
      destroySiteZero();
      rebuildSiteZero();
      liveness.checkConvergence();
    }
    destroySiteZero();

    cluster.operator.rebuild(0);
    environment.loop.runFor(60 * SECOND);

    assertThat(cluster.selectLeader(0).getStatus().siteCondition().state())
        .isEqualTo(State.EXHAUSTED);
    assertThat(awaitVersion(readAny(1, KEY))).isEqualTo(496 * VERSION_STEP + 3);
  }

  /** T1: the retry is within its deadline, and the rebuilt site does not know its write ID. */
  @Test
  void retryOfSurvivingWriteIsNotAppliedAgain() {
    Write write =
        createWrite(KEY, Operation.UPDATE, encodeField("once"), WriteRequest.AUTOMATIC_MASTER);
    awaitVersion(client.write(0, write));
    environment.loop.runFor(SECOND / 5);
    destroySiteZero();
    cluster.operator.rebuild(0);
    environment.loop.runFor(7 * SECOND);

    client.write(0, write);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + 4);
  }

  @Test
  void siteThatKeptItsTrimmedLogLosesNoWrite() {
    environment.loop.runFor(300 * SECOND);
    assertThat(cluster.getLog(0).getTrimPosition()).isGreaterThan(1);
    Runnable heal = cluster.network.isolateSite(0);
    assertThat(awaitVersion(update(0, KEY, "unshipped"))).isEqualTo(4);
    restartWithEmptyDisks(cluster.getNodes(0));
    heal.run();

    rebuildSiteZero();
    liveness.checkConvergence();

    assertThat(awaitVersion(readAny(2, KEY))).isEqualTo(VERSION_STEP + 4);
    assertThat(environment.getCoverage()).containsKey(Coverage.REBUILD_WITH_LOG);
  }

  /** The replica with the complete disk ends the rebuild, and the emptied one replays it. */
  @Test
  void replicaThatSkippedTheLogGetsEveryRecordFromIt() {
    awaitVersion(write(0, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    environment.loop.runFor(300 * SECOND);
    Node complete = cluster.getNodes(0).getFirst();
    Node emptied = cluster.getNodes(0).getLast();
    Runnable heal = cluster.network.isolateSite(0);
    complete.crash();
    restartWithEmptyDisks(List.of(emptied));
    cluster.operator.rebuild(0);
    environment.loop.runFor(20 * SECOND);
    emptied.crash();
    complete.start();
    heal.run();
    liveness.checkSitesServing();

    complete.crash();
    emptied.start();
    waitUntil(() -> emptied.getStatus().readable());

    assertThat(awaitVersion(readAny(0, OTHER_KEY))).isEqualTo(1);
  }

  /** S3: the pages that a copy has committed are in the part of the log that the replica skips. */
  @Test
  void replicaThatSkippedTheLogResumesNoCopy() {
    List<Key> keys = IntStream.range(0, 80).mapToObj(index -> Key.of("key" + index)).toList();
    keys.forEach(key -> awaitVersion(update(1, key, "name")));
    keys.forEach(key -> awaitVersion(update(1, key, "email")));
    environment.loop.runFor(300 * SECOND);
    Runnable healSiteTwo = cluster.network.isolateSite(2); // No rebuild starts without it.
    restartWithEmptyDisks(cluster.getNodes(0));
    cluster.operator.rebuild(0);
    waitUntil(() -> cluster.getNodes(0).stream().anyMatch(Node::isLeader));
    Node first = cluster.selectLeader(0);
    environment.loop.runUntil(() -> first.getStatus().counters().copiedRecords() > 40, 3 * SECOND);
    Runnable healSource = cluster.network.isolateSite(1);
    environment.loop.runFor(SECOND / 2);

    first.crash();
    healSource.run();
    environment.loop.runFor(10 * SECOND);
    keys.forEach(key -> awaitVersion(update(1, key, "city")));
    environment.loop.runFor(SECOND);
    first.start();
    healSiteTwo.run();

    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(0, keys.getFirst()))).isEqualTo(3);
  }

  private Write createMultiSiteInsert(Key key) {
    return createWrite(
        key,
        Operation.UPDATE,
        encodeField("name"),
        /* siteCount= */ 2,
        WriteRequest.AUTOMATIC_MASTER);
  }
}

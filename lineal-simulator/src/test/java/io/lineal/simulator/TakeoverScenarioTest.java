package io.lineal.simulator;

import static io.lineal.core.format.Membership.VERSION_STEP;
import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.TakeoverCondition.Reason;
import io.lineal.core.TakeoverCondition.Refusal;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** K1 to K9: site 0 of five is taken over, and site 1 succeeds it. Imports are by reference. */
class TakeoverScenarioTest extends TakeoverScenario {

  @Test
  void isRefusedWhileOneSurvivorHearsTheSite() {
    var _ =
        cluster.network.cutLinks(
            (source, target) -> source.site == 0 && target.site > 1, /* buffersMessages= */ false);

    assertThat(awaitRefusal(2, 0)).isEqualTo(new Refusal(Reason.STILL_HEARD, List.of(0)));
  }

  @Test
  void isRefusedWithoutEverySurvivorAndWithoutAMajority() {
    IntStream.range(0, 3).forEach(this::cutOff);

    assertThat(awaitRefusal(4, 0, 1))
        .isEqualTo(new Refusal(Reason.SURVIVOR_UNAVAILABLE, List.of(2)));
    assertThat(awaitRefusal(4, 0, 1, 2)).isEqualTo(new Refusal(Reason.NO_MAJORITY, List.of(3, 4)));
  }

  @Test
  void recordsAreWritableBeforeAnyIsCopiedOrAllAreScanned() {
    List<Key> keys = insertManyKeys();
    FeedConsumer feed = new FeedConsumer(cluster);
    feed.checkContents();
    cutOff(0);

    takeOver(0);
    environment.loop.runFor(SECOND / 2);
    List<Client.Call> calls = keys.stream().map(key -> update(3, key, "email")).toList();

    assertThat(calls).allMatch(call -> awaitVersion(call) > VERSION_STEP);
    assertThat(cluster.takeoverOperator.isIdle()).isFalse();
    assertThat(cluster.nodes).allMatch(node -> node.getStatus().counters().completedCopies() == 0);
    liveness.checkSitesServing();
    liveness.checkConvergence();
    feed.checkContents();
    assertThat(environment.getCoverage())
        .doesNotContainKeys(Coverage.FEED_SKIP, Coverage.FEED_RESTART);
  }

  /** T1: the retry is within its deadline, and the successor does not know its write ID. */
  @Test
  void retryOfSurvivingWriteIsNotAppliedAgain() {
    Write write =
        createWrite(KEY, Operation.UPDATE, encodeField("once"), WriteRequest.AUTOMATIC_MASTER);
    awaitVersion(client.write(0, write));
    environment.loop.runFor(SECOND / 5);
    cutOff(0);
    environment.loop.schedule(8 * SECOND, () -> client.write(1, write));

    takeOver(0);
    environment.loop.runFor(TIMEOUT);

    assertThat(write.version).isEqualTo(4);
    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + 5);
  }

  /** T5: the survivors' cursors have passed every sequence that the site can use. */
  @Test
  void returningSiteDoesNotTakeTheSurvivorsCursorsAsConfirmation() {
    Runnable heal = cluster.network.isolateSite(0);
    takeOver(0);
    environment.loop.runFor(SECOND);
    cluster
        .selectLeader(0)
        .crash(); // A new leader first assumes that the other sites are reachable.
    waitUntil(() -> cluster.getNodes(0).stream().anyMatch(Node::isLeader));
    Write write =
        createWrite(
            KEY,
            Operation.UPDATE,
            encodeField("lost"),
            /* siteCount= */ 2,
            WriteRequest.AUTOMATIC_MASTER);
    Client.Call call = client.write(0, write);
    waitUntil(() -> !write.lostVersions.isEmpty());

    heal.run();
    waitUntil(call::isDone);

    assertThat(call.getFinalReply()).isNull();
    assertThat(cluster.selectLeader(0).getStatus().readable()).isFalse();
  }

  /** The replaced leader reaches only the lost site, and has had no reason to append. */
  @Test
  void replacedLeaderDoesNotReadFromTheLostSite() {
    Node standby = cluster.getNodes(2).getLast();
    standby.crash();
    environment.loop.runFor(900 * SECOND); // H4: a leader appends for a silent standby for 10 min.
    Node replaced = cluster.selectLeader(2);
    var _ =
        cluster.network.cutLinks(
            (source, target) ->
                (source.site == 0 || source == replaced)
                    != (target.site == 0 || target == replaced),
            /* buffersMessages= */ false);
    standby.start();
    takeOver(0);
    awaitVersion(update(1, KEY, "password"));
    assertThat(replaced.isLeader()).isTrue();

    List<Status> statuses = new ArrayList<>();
    cluster.replyChecker.submitRead(
        replaced,
        new ReadRequest(0, KEY, environment.loop.getNanos() + TIMEOUT, ReadLevel.LATEST, 0),
        reply -> statuses.add(reply.status()));
    waitUntil(() -> !statuses.isEmpty());

    assertThat(statuses).doesNotContain(Status.OK);
  }

  @Test
  void writesThatOnlyAStandbyHasStayLost() {
    loseWritesExceptAtStandbyOfSiteOne();

    takeOver(0);
    cluster.getNodes(1).getLast().getProcess().resume();
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(environment.getCoverage())
        .containsKeys(Coverage.LOST_INSERT_REMOVED, Coverage.RAISE_ABOVE_LOST_IMPORTS);
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsOnlyKeys("name");
    assertThat(awaitVersion(update(3, NEW_KEY, "name"))).isEqualTo(VERSION_STEP + 1);
  }

  /** C11: the coordinator raises every record of the lost site, and all replicas then copy it. */
  @Test
  void takeoverReissuesNoRecordOfASuspect() {
    awaitVersion(update(0, OTHER_KEY, "password"));
    liveness.checkConvergence();
    loseWritesExceptAtStandbyOf(3, /* nextMasterSite= */ 0);
    cluster.nodes.forEach(Node::markSuspect);
    for (Node node : cluster.getNodes(1)) {
      AlteredRecordScenario.alterField(node, OTHER_KEY);
    }

    takeOver(0);
    cluster.getNodes(3).getLast().getProcess().resume();
    environment.loop.runFor(120 * SECOND);

    assertThat(environment.getCoverage()).containsKey(Coverage.RAISE_ABOVE_LOST_IMPORTS);
    assertThat(cluster.nodes)
        .filteredOn(node -> node.site != 0)
        .filteredOn(node -> AlteredRecordScenario.hasAlteredField(node, OTHER_KEY))
        .isEmpty();
  }

  @Test
  void standbyHidesALostInsertWhileItIsOnItsDisk() {
    loseWritesExceptAtStandbyOfSiteOne();
    takeOver(0);
    Node standby = cluster.getNodes(1).getLast();
    standby.getProcess().resume();

    List<Boolean> isStoredAtAbsentReply = new ArrayList<>();
    for (int attempt = 0; attempt < 300 && isStoredAtAbsentReply.isEmpty(); attempt++) {
      cluster.replyChecker.submitRead(
          standby,
          new ReadRequest(0, NEW_KEY, environment.loop.getNanos() + TIMEOUT, ReadLevel.ANY, 0),
          reply -> {
            if (reply.status() == Status.OK && reply.getVersion() == 0) {
              isStoredAtAbsentReply.add(standby.getDisk().getValue(NEW_KEY) != null);
            }
          });
      environment.loop.runFor(SECOND / 10);
    }

    assertThat(isStoredAtAbsentReply).startsWith(true);
  }

  /** The standby's cursor covers the write to the key, but the raised record has overwritten it. */
  @Test
  void standbyThatFinishesTheTakeoverReportsTheWritesThatItsLeaderOverwrote() {
    loseWritesExceptAtStandbyOfSiteOne();
    Commit lost = cluster.timelines.getTimeline(KEY).getLatest();
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(4, SiteSet.EMPTY.with(0));
    waitUntil(() -> environment.getCoverage().containsKey(Coverage.RAISE_ABOVE_LOST_IMPORTS));

    cluster.getNodes(1).getFirst().crash();
    cluster.getNodes(1).getLast().getProcess().resume();
    takeOver(0);
    withdraw.run();

    assertThat(cluster.timelines.getMembership(1).lostRanges())
        .anyMatch(range -> range.contains(lost.origin, lost.sequence));
    assertThat(cluster.timelines.getOwnMember(1).takeover().pendingRanges()).isEmpty();
    cluster.getNodes(1).getFirst().start();
    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsOnlyKeys("name");
  }

  @Test
  void takeoverSurvivesACrashOfAllSurvivors() {
    awaitVersion(update(0, KEY, "imported"));
    liveness.checkConvergence();
    cutOff(0);
    takeOver(0);

    cluster.nodes.forEach(Node::crash);
    cluster.nodes.forEach(Node::start);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(cluster.timelines.getLatest(KEY).fields()).containsOnlyKeys("name", "imported");
  }

  @Test
  void checkpointOfAnEarlierFormatNeedsAScanIfTheSiteWasLostBeforeTheUpgrade() {
    cutOff(0);
    restartSiteThreeFromEarlierFormat();

    takeOver(0);

    assertThat(environment.getCoverage()).containsKey(Coverage.TAKEOVER_WITH_REISSUE);
  }

  @Test
  void checkpointOfAnEarlierFormatNeedsNoScanAfterAContactWithTheSite() {
    restartSiteThreeFromEarlierFormat();
    cutOff(0);

    takeOver(0);

    assertThat(environment.getCoverage()).containsKey(Coverage.TAKEOVER_WITHOUT_SCAN);
  }

  /** Version 3 does not say which record copies are ahead of the cursor. */
  private void restartSiteThreeFromEarlierFormat() {
    environment.loop.runFor(400 * SECOND);
    for (Node node : cluster.getNodes(3)) {
      node.crash();
      requireNonNull(node.getDisk().getMetadata())[0] = 3;
      node.start();
    }
    environment.loop.runFor(5 * SECOND);
  }

  private Refusal awaitRefusal(int proposer, Integer... sites) {
    Runnable withdraw =
        cluster.takeoverOperator.orderTakeover(proposer, SiteSet.of(List.of(sites)));
    environment.loop.runFor(20 * SECOND);
    withdraw.run();
    assertThat(cluster.takeoverOperator.getLostSites().toList()).isEmpty();
    return cluster.selectLeader(proposer).getStatus().siteCondition().takeover().refusal();
  }
}

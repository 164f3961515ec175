package io.lineal.simulator;

import static io.lineal.core.format.Membership.VERSION_STEP;
import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.TakeoverCondition.Reason;
import io.lineal.core.TakeoverCondition.Refusal;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** K1 to K9: site 0 of five is taken over, and site 1 succeeds it. Imports are by reference. */
class TakeoverScenarioTest extends ScriptedScenario {
  private static final Key NEW_KEY = Key.of("new");

  TakeoverScenarioTest() {
    super(
        new Configuration(
            List.of(2, 2, 2, 2, 2),
            /* importsByValue= */ false,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 1 << 20,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 1 << 20,
            /* maxLogBytes= */ 1 << 30,
            FaultRates.NONE));
  }

  @BeforeEach
  void insertRecordThatAllSitesKeep() {
    insertKeyThrough(2);
  }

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
  void prefixesPassToTheSuccessorAndReturnWhenTheSiteRejoins() {
    cluster.prefixOperator.setHomeSite("a", 2);
    cluster.prefixOperator.setHomeSite("ab", 0);
    liveness.checkPrefixesAtHome();
    awaitVersion(update(0, Key.of("ab old"), "name"));
    liveness.checkConvergence();
    cluster.getNodes(0).forEach(Node::crash);

    takeOver(0);
    environment.loop.runFor(SECOND);

    assertThat(cluster.timelines.getMasterSite(Key.of("a new"))).isEqualTo(2);
    assertThat(awaitVersion(update(3, Key.of("ab new"), "name"))).isGreaterThan(1);
    assertThat(environment.loop.runUntil(cluster.takeoverOperator::isIdle, 60 * SECOND)).isTrue();

    destroySiteZero();
    cluster.takeoverOperator.rejoinSite(0);

    liveness.checkSitesServing();
    liveness.checkPrefixesAtHome();
    liveness.checkPrefixesServeAlone();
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

  /** C11: the finalizer raises every record of the lost site, and all replicas then copy it. */
  @Test
  void takeoverReissuesNoRecordOfASuspect() {
    awaitVersion(update(0, OTHER_KEY, "password"));
    liveness.checkConvergence();
    loseWritesExceptAtStandbyOf(3, /* nextMasterSite= */ 0);
    cluster.nodes.forEach(Node::markSuspect);
    for (Node node : cluster.getNodes(1)) {
      AlteredRecordScenarioTest.alterField(node, OTHER_KEY);
    }

    takeOver(0);
    cluster.getNodes(3).getLast().getProcess().resume();
    environment.loop.runFor(120 * SECOND);

    assertThat(environment.getCoverage()).containsKey(Coverage.RAISE_ABOVE_LOST_IMPORTS);
    assertThat(cluster.nodes)
        .filteredOn(node -> node.site != 0)
        .filteredOn(node -> AlteredRecordScenarioTest.hasAlteredField(node, OTHER_KEY))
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

  /**
   * The other sites learn of the end of the stream, but the copy that leads there never arrives.
   */
  @Test
  void siteIsFencedAgainIfItsFinalizerIsLostWithTheReissuedRecords() {
    loseWritesExceptAtStandbyOfSiteOne();
    takeOver(0);
    waitUntil(() -> !cluster.timelines.getMembership(2).lostRanges().isEmpty());
    cutOff(1);
    cluster.getNodes(1).getLast().getProcess().resume();
    long lostVersion = awaitVersion(update(1, KEY, "lost"));

    takeOver(1);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(environment.getCoverage()).containsKey(Coverage.REPEATED_FENCE);
    assertThat(awaitVersion(update(3, KEY, "kept"))).isGreaterThan(lostVersion);
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsOnlyKeys("name", "kept");
  }

  /** The second merge brings the lost move from site 3, and only then its successor from site 4. */
  @Test
  void moveThatAnEarlierTakeoverLostDoesNotMakeItsTargetTheMaster() {
    long movedVersion = takeOverWithLostWriteAtSiteThree(/* nextMasterSite= */ 2);
    long keptVersion = awaitVersion(update(4, KEY, "kept"));
    Runnable deliverPages = cluster.selectLeader(4).getStore().holdScanPages();
    loseFinalizerAndResumeTheStandby();
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(4, SiteSet.EMPTY.with(1));
    Node finalizer = cluster.selectLeader(2);
    waitUntil(() -> finalizer.getStore().peekVersion(KEY) == movedVersion);

    List<Status> statuses = new ArrayList<>();
    submitUpdate(2, KEY, reply -> statuses.add(reply.status()));
    waitUntil(() -> !statuses.isEmpty());

    assertThat(environment.getCoverage()).containsKey(Coverage.REPEATED_FENCE);
    assertThat(statuses).doesNotContain(Status.OK);
    deliverPages.run();
    takeOver(1);
    withdraw.run();
    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(awaitVersion(update(2, KEY, "email"))).isGreaterThan(keptVersion);
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsOnlyKeys("name", "kept", "email");
  }

  @Test
  void versionsRiseAboveThoseOfALostSuccessorAlthoughALostMoveReappears() {
    takeOverWithLostWriteAtSiteThree(/* nextMasterSite= */ 2);
    long lostVersion = awaitVersion(update(1, KEY, "lost again"));
    loseFinalizerAndResumeTheStandby();

    takeOver(1);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(awaitVersion(update(2, KEY, "kept"))).isGreaterThan(lostVersion);
  }

  @Test
  void lostWriteThatReappearsDoesNotTakeAVersionOfTheLostSuccessor() {
    takeOverWithLostWriteAtSiteThree(/* nextMasterSite= */ 0);
    long lostVersion = awaitVersion(update(1, KEY, "lost again"));
    loseFinalizerAndResumeTheStandby();

    takeOver(1);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(awaitVersion(readAny(2, KEY))).isNotEqualTo(lostVersion);
  }

  /** Returns the version of that write. No other site can copy the records that site 1 raised. */
  private long takeOverWithLostWriteAtSiteThree(int nextMasterSite) {
    loseWritesExceptAtStandbyOf(3, nextMasterSite);
    long version = cluster.timelines.getLatest(KEY).number();
    takeOver(0);
    var _ = cluster.selectLeader(1).getStore().holdScanPages();
    waitUntil(() -> !cluster.timelines.getMembership(2).lostRanges().isEmpty());
    return version;
  }

  private void loseFinalizerAndResumeTheStandby() {
    cutOff(1);
    cluster.getNodes(3).getLast().getProcess().resume();
    environment.loop.runFor(10 * SECOND);
  }

  @Test
  void drainOfTheSuccessorMovesTheRecordsThatItHasNotAdopted() {
    List<Key> keys = insertManyKeys();
    keys.stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .forEach(key -> awaitVersion(moveKey(key, 2)));
    liveness.checkConvergence();
    cutOff(0);
    takeOver(0);

    var _ = cluster.operator.drain(1);
    assertThat(environment.loop.runUntil(() -> cluster.operator.isDrained(1), 60 * SECOND))
        .isTrue();

    assertThat(keys).allMatch(key -> cluster.timelines.getMasterSite(key) > 1);
  }

  @Test
  void siteRejoinsOnlyOnceNoRecordNamesIt() {
    List<Key> keys = insertManyKeys();
    destroySiteZero();
    takeOver(0);

    cluster.takeoverOperator.rejoinSite(0);
    assertThat(
            environment.loop.runUntil(
                () -> cluster.timelines.getOwnMember(0).isRecovering(), 60 * SECOND))
        .isTrue();

    assertThat(keys).allMatch(key -> cluster.timelines.getMasterSite(key) == 1);
    liveness.checkSitesServing();
    liveness.checkConvergence();
  }

  @Test
  void rejoinCausesNoCopyAtTheSurvivorsAndNoSnapshotInAFeed() {
    FeedConsumer feed = rejoinSiteZero();
    Write write =
        createWrite(
            KEY, Operation.UPDATE, encodeField("email"), /* siteCount= */ 2, /* masterSite= */ 0);

    awaitVersion(client.write(0, write));
    awaitVersion(update(0, KEY, "password"));
    liveness.checkConvergence();
    feed.checkContents();

    assertThat(cluster.nodes)
        .filteredOn(node -> node.site > 0)
        .allMatch(node -> node.getStatus().counters().completedCopies() == 0);
    assertThat(environment.getCoverage())
        .doesNotContainKeys(Coverage.FEED_SKIP, Coverage.FEED_RESTART);
  }

  @Test
  void rebuildAfterARejoinReportsItsLostRange() {
    var _ = rejoinSiteZero();
    liveness.checkConvergence();

    destroySiteZero();
    rebuildSiteZero();

    assertThat(cluster.selectLeader(0).getStatus().siteCondition().lostRanges())
        .extracting(LostRange::kind)
        .containsExactly(LostRange.Kind.EMPTY_TAKEOVER, LostRange.Kind.REBUILD);
  }

  @Test
  void rebuildOfTheSuccessorReissuesTheRecordsThatItInherits() {
    cutOff(0);
    IntStream.range(2, 5).forEach(site -> cluster.network.stallStreams(1, site, 30 * SECOND));
    takeOver(0);
    long lostVersion = awaitVersion(update(1, KEY, "lost"));
    environment.loop.runFor(SECOND);

    cluster.getNodes(1).forEach(Node::crash);
    cluster.replaceLog(1);
    restartWithEmptyDisks(cluster.getNodes(1));
    cluster.operator.rebuild(1);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(cluster.timelines.getTimeline(KEY).isLost(lostVersion)).isTrue();
    assertThat(awaitVersion(readAny(3, KEY))).isEqualTo(2 * VERSION_STEP + 3);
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

  /** Returns a feed that was current between the takeover and the rejoin. */
  private FeedConsumer rejoinSiteZero() {
    FeedConsumer feed = new FeedConsumer(cluster);
    feed.checkContents();
    destroySiteZero();
    takeOver(0);
    assertThat(environment.loop.runUntil(cluster.takeoverOperator::isIdle, 60 * SECOND)).isTrue();
    feed.checkContents();
    cluster.takeoverOperator.rejoinSite(0);
    liveness.checkSitesServing();
    return feed;
  }

  /** The successor's scan takes several seconds for these. */
  private List<Key> insertManyKeys() {
    List<Key> keys = IntStream.range(0, 200).mapToObj(index -> Key.of("key" + index)).toList();
    keys.forEach(key -> awaitVersion(update(0, key, "name")));
    liveness.checkConvergence();
    return keys;
  }

  private void loseWritesExceptAtStandbyOfSiteOne() {
    loseWritesExceptAtStandbyOf(1, /* nextMasterSite= */ 2);
  }

  /** Leaves that standby paused, and its leader without the imports that the log refers to. */
  private void loseWritesExceptAtStandbyOf(int site, int nextMasterSite) {
    logMovesByReference();
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) ->
                (source.site == 0 || source.site == site)
                    && target.site != 0
                    && target.site != site,
            /* buffersMessages= */ false);
    awaitVersion(update(0, NEW_KEY, "lost"));
    awaitVersion(write(0, KEY, Operation.UPDATE, encodeField("lost"), nextMasterSite));
    environment.loop.runFor(SECOND / 2);
    cluster.getNodes(site).getLast().getProcess().pause();
    cutOff(0);
    restartWithEmptyDisks(List.of(cluster.getNodes(site).getFirst()));
    environment.loop.runFor(SECOND);
    heal.run();
  }

  private void cutOff(int site) {
    var _ = cluster.network.isolateSite(site);
  }

  /** Returns as soon as one site has committed the end of the stream. */
  private void takeOver(int site) {
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(4, SiteSet.EMPTY.with(site));
    assertThat(
            environment.loop.runUntil(
                () -> cluster.timelines.takeoverChecker.isTakenOver(site), 30 * SECOND))
        .isTrue();
    withdraw.run();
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

package io.lineal.simulator;

import static io.lineal.core.format.Membership.VERSION_STEP;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.LostRange;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drains, rejoins, rebuilds and further takeovers after a takeover. */
final class AfterTakeoverScenarioTest extends TakeoverScenario {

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

  /**
   * The other sites learn of the end of the stream, but the copy that leads there never arrives.
   */
  @Test
  void siteIsFencedAgainIfItsCoordinatorIsLostWithTheReissuedRecords() {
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
    loseCoordinatorAndResumeTheStandby();
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(4, SiteSet.EMPTY.with(1));
    Node coordinator = cluster.selectLeader(2);
    waitUntil(() -> coordinator.getStore().peekVersion(KEY) == movedVersion);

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
    loseCoordinatorAndResumeTheStandby();

    takeOver(1);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(awaitVersion(update(2, KEY, "kept"))).isGreaterThan(lostVersion);
  }

  @Test
  void lostWriteThatReappearsDoesNotTakeAVersionOfTheLostSuccessor() {
    takeOverWithLostWriteAtSiteThree(/* nextMasterSite= */ 0);
    long lostVersion = awaitVersion(update(1, KEY, "lost again"));
    loseCoordinatorAndResumeTheStandby();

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

  private void loseCoordinatorAndResumeTheStandby() {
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
}

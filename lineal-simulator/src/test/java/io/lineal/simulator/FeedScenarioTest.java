package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.PullRequest.Start;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W1 and W4 to W7: where a position is valid, and what a watermark and an end promise. */
class FeedScenarioTest extends ScriptedScenario {
  private final List<ChangePage> pages = new ArrayList<>();
  private final List<Status> refusals = new ArrayList<>();

  FeedScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void waitUntilSitesServe() {
    liveness.checkConvergence();
  }

  @Test
  void clusterRefusesOnlyThePositionOfItsPredecessorAfterTheIssuerWasRebuilt() {
    FeedCursor position = fetchPosition(0);
    destroySiteZero();
    rebuildSiteZero();
    liveness.checkConvergence();

    pullPage(1, position);
    pullPage(1, new FeedCursor(~position.clusterId(), position.cursor(), null));

    assertThat(pages).hasSize(2);
    assertThat(refusals).containsExactly(Status.INVALID);
    assertThat(cluster.nodes).map(Node::getClusterId).containsOnly(position.clusterId());
  }

  @Test
  void everySiteRefusesOnlyThePositionThatCoversLostInsert() {
    awaitVersion(update(0, KEY, "kept"));
    liveness.checkConvergence();
    FeedCursor before = fetchPosition(0);
    Runnable heal = cluster.network.isolateSite(0);
    awaitVersion(update(0, OTHER_KEY, "lost"));
    FeedCursor after = fetchPosition(0);
    destroySiteZero();
    environment.loop.runFor(SECOND); // The cut drops what is in flight.
    heal.run();
    rebuildSiteZero();
    liveness.checkConvergence();

    for (int site = 0; site < cluster.getSiteCount(); site++) {
      pullPage(site, before);
      pullPage(site, after);
    }

    assertThat(pages.subList(2, pages.size())).hasSize(3).allMatch(ChangePage::skipped);
    assertThat(refusals).hasSize(3).containsOnly(Status.VERSION_NOT_FOUND);
  }

  /** The other sites hear only from the old leader, which has no write that could fail. */
  @Test
  void replacedLeaderDoesNotMoveTheWatermarkPastWriteOfItsSuccessor() {
    Node replaced = cluster.selectLeader(0);
    Node successor =
        cluster.getNodes(0).stream().filter(node -> !node.isLeader()).findAny().orElseThrow();
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source == successor || target == successor,
            /* buffersMessages= */ false);
    // H4: a leader appends, and so finds a fence, during the first minutes of a standby's silence.
    successor.getProcess().pause();
    environment.loop.runFor(601 * SECOND);
    successor.getProcess().resume();
    waitUntil(successor::isLeader);
    waitUntil(() -> successor.getStatus().readable()); // F10 delays it after the pause.
    successor.run(replica -> replica.handleCommand(new SiteCommand.Confirm())); // F11
    Write write =
        createWrite(KEY, Operation.UPDATE, encodeField("name"), WriteRequest.AUTOMATIC_MASTER);
    cluster.replyChecker.submitWrite(successor, write, _ -> {});
    waitUntil(write::isCommitted);
    Commit commit = cluster.timelines.getTimeline(KEY).getLatest();
    environment.loop.runFor(SECOND);
    assertThat(replaced.isLeader()).isTrue();

    pollFeed(1);
    heal.run();
    liveness.checkConvergence();
    pollFeed(1);

    assertThat(pages)
        .filteredOn(page -> page.watermarkMillis() >= commit.commitMillis)
        .isNotEmpty()
        .allMatch(page -> parsePosition(page).cursor().covers(commit.origin, commit.sequence));
  }

  @Test
  void idleLogsStopGrowingWhenNoFeedIsRead() {
    pollFeed(1);
    assertThat(pages.getLast().watermarkMillis()).isPositive();
    environment.loop.runFor(3 * SECOND);
    long position = cluster.getLog(0).getLastPosition();

    environment.loop.runFor(5 * SECOND);

    assertThat(cluster.getLog(0).getLastPosition()).isEqualTo(position);
  }

  @Test
  void endCoversAcknowledgedWriteOfAnotherSiteOrIsUnknown() {
    awaitVersion(update(0, KEY, "first"));
    Runnable heal = cluster.network.isolateSite(0);
    awaitVersion(update(0, KEY, "second"));
    Commit commit = cluster.timelines.getTimeline(KEY).getLatest();

    ChangePage duringCut = fetchEnd(1);
    heal.run();
    liveness.checkConvergence();
    ChangePage afterCut = fetchEnd(1);

    assertThat(duringCut.current()).isFalse();
    assertThat(parsePosition(duringCut).cursor().get(0)).isEqualTo(PullRequest.UNKNOWN_SEQUENCE);
    assertThat(afterCut.current()).isTrue();
    assertThat(parsePosition(afterCut).cursor().get(0)).isEqualTo(commit.sequence);
  }

  @Test
  void drainedSiteThatIsOffDelaysNeitherEndNorWatermarkEvenAfterFailover() {
    awaitVersion(update(0, KEY, "name"));
    cluster.operator.drain(0);
    waitUntil(() -> cluster.operator.isDrained(0));
    cluster.getNodes(0).forEach(Node::crash);
    Node leader = cluster.selectLeader(1);
    leader.crash();
    environment.loop.runFor(3 * SECOND);
    long offMillis =
        Configuration.getWallOriginMillis(1) + environment.loop.getNanos() / MILLISECOND;

    assertThat(fetchEnd(1).current()).isTrue();
    pollFeed(1);
    assertThat(pages.getLast().watermarkMillis()).isGreaterThan(offMillis);
  }

  @Test
  void siteThatIsCutOffDuringItsDrainLeavesTheEndUnknown() {
    awaitVersion(update(0, KEY, "name"));
    cluster.getNodes(2).forEach(Node::crash); // The drain cannot finish without this site.
    cluster.operator.drain(0);
    waitUntil(() -> cluster.timelines.getMembership(1).getMember(0).isDrainOrdered());
    cluster.network.isolateSite(0);

    assertThat(parsePosition(fetchEnd(1)).cursor().get(0)).isEqualTo(PullRequest.UNKNOWN_SEQUENCE);
  }

  @Test
  void drainedSiteIsLeftOutOnlyIfEveryOtherSiteAnswers() {
    Runnable undrain = cluster.operator.drain(0);
    waitUntil(() -> cluster.operator.isDrained(0));
    cluster.network.isolateSite(1);
    environment.loop.runFor(2 * SECOND);
    undrain.run(); // Site 1 does not hear of it.
    environment.loop.runFor(SECOND);

    assertThat(parsePosition(fetchEnd(1)).cursor().get(0)).isEqualTo(PullRequest.UNKNOWN_SEQUENCE);
  }

  /** The fenced site 2 can still move a record to site 0, without site 1 hearing of either. */
  @Test
  void drainedSiteIsNotLeftOutWhileAnotherIsFenced() {
    cluster.operator.drain(0);
    waitUntil(() -> cluster.operator.isDrained(0));
    cluster.network.isolateSite(2);
    cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(2));
    waitUntil(() -> cluster.timelines.getMembership(1).getMember(2).isDeclaredLost());
    cluster.network.isolateSite(0);
    environment.loop.runFor(2 * SECOND);

    assertThat(parsePosition(fetchEnd(1)).cursor().get(0)).isEqualTo(PullRequest.UNKNOWN_SEQUENCE);
  }

  @Test
  void everySiteRefusesRequestsFromTheStartOfARestoreToItsEnd() {
    sendCommand(0, new SiteCommand.StartRestore());
    cluster.selectLeader(1).crash();
    environment.loop.runFor(3 * SECOND);
    List<Status> statuses = new ArrayList<>();
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      pullPage(site, null);
      submitUpdate(site, KEY, reply -> statuses.add(reply.status()));
    }
    waitUntil(() -> statuses.size() == 3);
    assertThat(refusals).hasSize(3).containsOnly(Status.RESTORING);
    assertThat(statuses).containsOnly(Status.RESTORING);

    sendCommand(2, new SiteCommand.FinishRestore());
    sendCommand(0, new SiteCommand.StartRestore());
    assertThat(awaitVersion(update(1, KEY, "name"))).isOne();
  }

  @Test
  void consumersThatWaitForAnotherSiteDelayNoCurrentOne() {
    FeedCursor behind = fetchPosition(1);
    for (int writeCount = 0; writeCount < 10; writeCount++) {
      awaitVersion(
          write(0, KEY, Operation.UPDATE, encodeLargeField(1000), WriteRequest.AUTOMATIC_MASTER));
    }
    liveness.checkConvergence();
    FeedCursor current = fetchPosition(1);
    List<Status> slowRefusals = new ArrayList<>();
    Node leader = cluster.selectLeader(1);
    cluster.network.stallLane(cluster.selectLeader(0), leader, Lane.COPY, 3 * SECOND);
    for (int consumer = 0; consumer < 9; consumer++) {
      FeedSource.Pull pull = new FeedSource.Pull(behind, Start.CURRENT, _ -> {}, slowRefusals::add);
      leader.run(replica -> replica.handlePull(pull));
    }

    pullPage(1, current);

    assertThat(slowRefusals).containsExactly(Status.OVERLOADED);
    assertThat(refusals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void feedSkipsOnceTheOriginsLogHasBeenUnreadableFor30Seconds(int site) {
    FeedCursor behind = fetchPosition(site);
    for (int writeCount = 0; writeCount < 10; writeCount++) {
      awaitVersion(
          write(0, KEY, Operation.UPDATE, encodeLargeField(1000), WriteRequest.AUTOMATIC_MASTER));
    }
    liveness.checkConvergence();
    cluster.getLog(0).makeEntriesUnreadable();
    pages.clear();

    for (int pullCount = 0; pullCount < 35; pullCount++) {
      pullPage(site, behind);
      environment.loop.runFor(SECOND);
    }

    assertThat(pages.subList(0, 20)).noneMatch(ChangePage::skipped);
    assertThat(pages.getLast().skipped()).isTrue();
  }

  private void sendCommand(int site, SiteCommand command) {
    cluster.selectLeader(site).run(replica -> replica.handleCommand(command));
    environment.loop.runFor(SECOND);
  }

  private ChangePage fetchEnd(int site) {
    pullPage(site, null, Start.END);
    assertThat(refusals).isEmpty();
    return pages.getLast();
  }

  /** Polls for three simulated seconds. */
  private void pollFeed(int site) {
    for (int pollCount = 0; pollCount < 30; pollCount++) {
      pullPage(site, null);
      environment.loop.runFor(SECOND / 10);
    }
  }

  private FeedCursor fetchPosition(int site) {
    pullPage(site, null);
    return parsePosition(pages.getLast());
  }

  private FeedCursor parsePosition(ChangePage page) {
    return FeedCursor.parse(page.position(), 0, 1);
  }

  private void pullPage(int site, @Nullable FeedCursor position) {
    pullPage(site, position, Start.CURRENT);
  }

  private void pullPage(int site, @Nullable FeedCursor position, Start start) {
    int answerCount = pages.size() + refusals.size();
    FeedSource.Pull pull = new FeedSource.Pull(position, start, pages::add, refusals::add);
    cluster.selectLeader(site).run(replica -> replica.handlePull(pull));
    waitUntil(() -> pages.size() + refusals.size() > answerCount);
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest.Start;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** G1 to G9. Site 0 coordinates, and site 1 masters {@link #KEY}. Imports are by reference. */
class PurgeScenarioTest extends PurgeScenario {
  private static final long DELETE_VERSION = 3;

  PurgeScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 500);
    liveness.checkSitesServing();
    awaitVersion(update(1, KEY, "name"));
    awaitVersion(update(1, KEY, "email"));
    liveness.checkConvergence();
  }

  @Test
  void keyThatIsCreatedAgainContinuesAboveItsOldVersions() {
    purgeKey();

    assertThat(awaitVersion(update(2, KEY, "name"))).isEqualTo(DELETE_VERSION + 1);
    assertThat(cluster.timelines.getMasterSite(KEY)).isEqualTo(2);
    assertThat(writeIfVersion(1, 2).status()).isEqualTo(Status.CONDITION_FAILED);
  }

  @Test
  void snapshotHasNoKeyThatReadsAsPurged() {
    deleteKey(KEY);
    waitForPurge(() -> getPurge(2).released().contains(1));
    cluster.network.isolateSite(0); // The round cannot end.
    environment.loop.runFor(SECOND);
    assertThat(awaitVersion(readAny(2, KEY))).isZero();
    SnapshotReader reader = new SnapshotReader();

    reader.readUntil(() -> reader.current);

    assertThat(reader.deletedKeys).isEmpty();
  }

  @Test
  void conditionSeesVersionZero() {
    purgeKey();

    Reply failure = writeIfVersion(2, DELETE_VERSION);

    assertThat(failure.status()).isEqualTo(Status.CONDITION_FAILED);
    assertThat(failure.getVersion()).isZero();
    assertThat(writeIfVersion(2, 0).getVersion()).isEqualTo(DELETE_VERSION + 1);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 228: an import cannot tell a purged key from a new one",
      withExceptions = AssertionError.class)
  void repeatedImportRevivesNoPurgedKey() {
    purgeKey();

    Reply reply = writeWithCondition(2, Operation.REPLACE, WriteRequest.IF_NEW_IMPORT);

    assertThat(reply.status()).isEqualTo(Status.CONDITION_FAILED);
  }

  @ParameterizedTest
  @EnumSource(ReadLevel.class)
  void sessionThatSawTheTombstoneReadsAnAbsentKey(ReadLevel level) {
    purgeKey();

    assertThat(awaitVersion(readWithMinVersion(level, DELETE_VERSION))).isZero();
    assertThat(awaitReply(readWithMinVersion(level, DELETE_VERSION + 1)).status())
        .isEqualTo(Status.VERSION_NOT_FOUND);
  }

  @Test
  void siteThatWasCutOffKeepsTheTombstoneForTheWholeRetention() {
    Runnable heal = cluster.network.isolateSite(2);
    deleteKey(KEY);
    environment.loop.runFor(2 * RETENTION);
    assertThat(getPurge(0).hasStarted()).isFalse();

    heal.run();
    liveness.checkConvergence();
    environment.loop.runFor(RETENTION - 60 * SECOND);
    assertThat(cluster.nodes).allMatch(node -> node.getDisk().getValue(KEY) != null);

    liveness.checkTombstonesRemoved();
  }

  @Test
  void takeoverUnblocksThePurgeAndTheRejoinBringsNothingBack() {
    cluster.getNodes(0).forEach(Node::crash);
    deleteKey(KEY);
    environment.loop.runFor(2 * RETENTION);
    assertThat(getPurge(1).hasStarted()).isFalse();

    Runnable withdraw = cluster.takeoverOperator.orderTakeover(2, SiteSet.EMPTY.with(0));
    waitForPurge(() -> cluster.selectLeader(2).getDisk().getValue(KEY) == null);
    withdraw.run();
    destroySiteZero();
    cluster.takeoverOperator.rejoinSite(0);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(awaitVersion(readAny(0, KEY))).isZero();
    assertThat(awaitVersion(update(0, KEY, "name"))).isGreaterThan(DELETE_VERSION);
  }

  @Test
  void standbyWithADiskFromBeforeTheDeleteSweepsTheRecord() {
    Node node = cluster.getNodes(2).getLast();
    waitForPurge(() -> node.getCheckpoint().cursor().get(1) > 0);
    SimulatedDisk oldDisk = node.getDisk().createCrashImage(environment);
    purgeKey();

    node.crash();
    node.replaceDisk(oldDisk);
    node.start();
    liveness.checkConvergence();

    assertThat(environment.getCoverage()).containsKey(Coverage.RECORD_SWEPT);
    liveness.checkTombstonesRemoved();
  }

  @Test
  void standbyThatMissedTheFirstRoundReadsItsMarkerAsAnAbsentKey() {
    Node node = cluster.getNodes(2).getLast();
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source == node || target == node, /* buffersMessages= */ false);
    node.getProcess().pause();
    deleteKey(KEY);
    // These records fill several pages, so that the copy continues after the sweep.
    for (int index = 0; index < 50; index++) {
      awaitVersion(
          write(
              2,
              Key.of("large" + index),
              Operation.UPDATE,
              encodeLargeField(60_000),
              /* masterSite= */ 2));
    }
    waitForPurge(() -> cluster.selectLeader(2).getDisk().getValue(KEY) == null);
    heal.run();
    node.getProcess().resume();
    waitUntil(() -> environment.getCoverage().containsKey(Coverage.RECORD_SWEPT));
    assertThat(node.getStatus().purgeHorizon()).containsOnly(0L);

    List<Reply> replies = new ArrayList<>();
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    cluster.replyChecker.submitRead(
        node, new ReadRequest(0, KEY, deadlineNanos, ReadLevel.ANY, 0), replies::add);
    waitUntil(() -> !replies.isEmpty());

    assertThat(replies.getFirst().status()).isEqualTo(Status.OK);
    assertThat(replies.getFirst().getVersion()).isZero();
  }

  @Test
  void takeoverLogsTheReleaseThatOnlyTheLostSiteKnew() {
    crashMasterAtItsRelease();

    Runnable withdraw = cluster.takeoverOperator.orderTakeover(2, SiteSet.EMPTY.with(1));
    waitForPurge(() -> cluster.timelines.takeoverChecker.isTakenOver(1));
    withdraw.run();
    liveness.checkConvergence();

    assertThat(awaitVersion(readAny(2, KEY))).isZero();
    assertThat(awaitVersion(update(2, KEY, "name"))).isGreaterThan(DELETE_VERSION);
  }

  @Test
  void rebuildLogsTheReleaseThatOnlyTheLostSiteKnew() {
    crashMasterAtItsRelease();

    cluster.replaceLog(1);
    restartWithEmptyDisks(cluster.getNodes(1));
    cluster.operator.rebuild(1);
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(awaitVersion(readAny(2, KEY))).isZero();
    assertThat(awaitVersion(update(2, KEY, "name"))).isGreaterThan(DELETE_VERSION);
  }

  @Test
  void snapshotKeepsATombstoneThatIsOverwrittenAndReleasedDuringItsScan() {
    deleteKey(KEY);
    waitForPurge(() -> getPurge(0).isRoundOpen());
    Node leader = cluster.selectLeader(1);
    Runnable deliverPages = leader.getStore().holdScanPages();
    FeedCursor position =
        new FeedCursor(
            leader.getClusterId(),
            leader.getCursor(),
            new FeedCursor.Snapshot(new SequenceVector(), ScanPosition.atSlot(0)));
    List<ChangePage> pages = new ArrayList<>();
    leader.run(
        replica ->
            replica.handlePull(new FeedSource.Pull(position, Start.CURRENT, pages::add, _ -> {})));
    environment.loop.runFor(SECOND / 50);

    awaitVersion(update(1, KEY, "name"));
    waitForPurge(() -> getPurge(1).released().contains(1));
    environment.loop.runFor(SECOND);
    deliverPages.run();
    waitUntil(() -> !pages.isEmpty());

    assertThat(pages.getFirst().entries())
        .map(entry -> RecordFormat.getVersion(entry.record(), 0))
        .containsExactly(DELETE_VERSION, DELETE_VERSION + 1);
  }

  @Test
  void feedFromBeforeTheDeleteIsRefusedOnceItsSiteHasPrepared() {
    Node leader = cluster.selectLeader(2);
    FeedCursor position = new FeedCursor(leader.getClusterId(), leader.getCursor(), null);
    deleteKey(KEY);
    environment.loop.runFor(RETENTION);
    assertThat(pullFeed(2, position)).isEqualTo(Status.OK);

    waitForPurge(() -> getPurge(2).released().contains(2));
    cluster.getNodes(0).forEach(Node::crash);

    assertThat(pullFeed(2, position)).isEqualTo(Status.VERSION_NOT_FOUND);
    assertThat(getPurge(2).isRoundOpen()).isTrue();
  }

  @Test
  void firstSnapshotContinuesAfterASkipAndGetsTheDeleteThatItMissed() {
    purgeKey();
    List<Key> keys = createSortedKeys();
    SnapshotReader reader = startSnapshotThatMissesADelete(keys);

    reader.readUntil(() -> reader.current);

    assertThat(reader.skipCount).isOne();
    assertThat(reader.keys).containsAll(keys).containsOnlyOnce(keys.get(1));
    assertThat(reader.deletedKeys).containsExactly(keys.getFirst());
  }

  @Test
  void firstSnapshotIsRefusedAfterASkipOnceTheDeleteThatItMissedIsPurged() {
    purgeKey();
    List<Key> keys = createSortedKeys();
    SnapshotReader reader = startSnapshotThatMissesADelete(keys);
    reader.readUntil(() -> reader.skipCount == 1);

    liveness.checkTombstonesRemoved();

    assertThat(pullFeed(2, requireNonNull(reader.position))).isEqualTo(Status.VERSION_NOT_FOUND);
  }

  @Test
  void addedSiteCreatesThePurgedKeyAboveItsOldVersions() {
    purgeKey();

    int site = cluster.siteChanger.addSite(2);
    liveness.checkSitesServing();
    cluster.prefixOperator.setHomeSite("us", site);
    liveness.checkPrefixesAtHome();

    assertThat(awaitVersion(update(site, KEY, "name"))).isEqualTo(DELETE_VERSION + 1);
  }

  @Test
  void stepOfAllWallClocksAgesNoTombstone() {
    deleteKey(KEY);
    environment.loop.runFor(RETENTION / 4);

    cluster.nodes.forEach(node -> node.getProcess().stepWallClock(Duration.ofDays(365).toMillis()));
    environment.loop.runFor(RETENTION / 2);

    assertThat(getPurge(0).hasStarted()).isFalse();
    liveness.checkTombstonesRemoved();
  }

  @Test
  void restartsWithinTheRetentionDoNotPreventThePurge() {
    deleteKey(KEY);

    for (int restartCount = 0; restartCount < 5; restartCount++) {
      environment.loop.runFor(RETENTION * 3 / 4);
      cluster.nodes.forEach(Node::crash);
      cluster.nodes.forEach(Node::start);
    }

    assertThat(cluster.nodes).allMatch(node -> node.getDisk().getValue(KEY) == null);
  }

  @Test
  void tombstoneThatTheCoordinatorCannotReadStaysAboveTheFloor() {
    awaitVersion(update(1, OTHER_KEY, "name"));
    deleteKey(OTHER_KEY);
    deleteKey(KEY);
    liveness.checkConvergence();
    environment.loop.runFor(RETENTION / 2);
    byte[] header = cluster.selectLeader(0).getDisk().getIndexedHeader(KEY);
    byte[] standIn =
        RecordFormat.createDamaged(DELETE_VERSION, 1, RecordFormat.getSequence(header, 0));
    cluster.getNodes(0).forEach(node -> node.getDisk().putValue(KEY, standIn));

    waitForPurge(() -> getPurge(1).completed().number() > 0);

    assertThat(getPurge(1).completed().versionFloor()).isEqualTo(DELETE_VERSION - 1);
    assertThat(awaitVersion(update(1, KEY, "name"))).isEqualTo(DELETE_VERSION + 1);
  }

  /** Reads half of {@code keys}. The first is then deleted, and the logs are trimmed past that. */
  private SnapshotReader startSnapshotThatMissesADelete(List<Key> keys) {
    SnapshotReader reader = new SnapshotReader();
    reader.readUntil(() -> reader.keys.contains(keys.get(keys.size() / 2)));
    deleteKey(keys.getFirst());
    trimLogs();
    return reader;
  }

  private List<Key> createSortedKeys() {
    List<Key> keys = IntStream.range(0, 20).mapToObj(index -> Key.of("key" + index)).toList();
    keys.forEach(key -> awaitVersion(update(1, key, "name")));
    liveness.checkConvergence();
    return keys.stream().sorted().toList();
  }

  private void trimLogs() {
    for (int writeCount = 0; writeCount < 20; writeCount++) {
      awaitVersion(update(1, OTHER_KEY, "name"));
    }
    environment.loop.runFor(RETENTION / 2);
  }

  /** Reads a feed that starts with a snapshot, at site 2. Any refusal fails the test. */
  private final class SnapshotReader {
    final List<Key> keys = new ArrayList<>();
    final List<Key> deletedKeys = new ArrayList<>();
    @Nullable FeedCursor position;
    int skipCount;
    boolean current;

    void readUntil(BooleanSupplier condition) {
      for (int pullCount = 0; !condition.getAsBoolean(); pullCount++) {
        assertThat(pullCount).isLessThan(100);
        List<ChangePage> pages = new ArrayList<>();
        List<Status> refusals = new ArrayList<>();
        FeedSource.Pull pull =
            new FeedSource.Pull(position, Start.SNAPSHOT, pages::add, refusals::add);
        cluster.selectLeader(2).run(replica -> replica.handlePull(pull));
        waitUntil(() -> pages.size() + refusals.size() > 0);
        assertThat(refusals).isEmpty();
        applyPage(pages.getFirst());
      }
    }

    private void applyPage(ChangePage page) {
      position = FeedCursor.parse(page.position(), 0, 1);
      skipCount += page.skipped() ? 1 : 0;
      current = page.current();
      for (ChangePage.Entry entry : page.entries()) {
        (RecordFormat.isPresent(entry.record(), 0) ? keys : deletedKeys).add(entry.key());
      }
    }
  }

  private void crashMasterAtItsRelease() {
    deleteKey(KEY);
    waitForPurge(() -> getPurge(0).prepared().contains(1) && getPurge(2).prepared().contains(1));
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source.site == 1 && target.site != 1, /* buffersMessages= */ false);
    waitUntil(() -> getPurge(1).released().contains(1));
    cluster.getNodes(1).forEach(Node::crash);
    heal.run();
  }

  private Status pullFeed(int site, FeedCursor position) {
    List<Status> statuses = new ArrayList<>();
    FeedSource.Pull pull =
        new FeedSource.Pull(position, Start.CURRENT, _ -> statuses.add(Status.OK), statuses::add);
    cluster.selectLeader(site).run(replica -> replica.handlePull(pull));
    waitUntil(() -> !statuses.isEmpty());
    return statuses.getFirst();
  }

  private void purgeKey() {
    assertThat(deleteKey(KEY)).isEqualTo(DELETE_VERSION);
    liveness.checkTombstonesRemoved();
  }

  private long deleteKey(Key key) {
    return deleteKey(1, key);
  }

  private Reply writeIfVersion(int site, long version) {
    return writeWithCondition(site, Operation.UPDATE, version);
  }

  private Reply writeWithCondition(int site, Operation operation, long condition) {
    WriteRequest request =
        new WriteRequest(
            0,
            KEY,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            operation,
            encodeField("name"),
            condition,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER);
    return awaitReply(client.write(site, cluster.timelines.registerWrite(request)));
  }

  private Client.Call readWithMinVersion(ReadLevel level, long minVersion) {
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    return client.read(2, new ReadRequest(0, KEY, deadlineNanos, level, minVersion));
  }

  private Reply awaitReply(Client.Call call) {
    waitUntil(call::isDone);
    return requireNonNull(call.getFinalReply(), "the call timed out");
  }
}

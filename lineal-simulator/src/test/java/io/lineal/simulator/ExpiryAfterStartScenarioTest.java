package io.lineal.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.message.ClockReading;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Expiry after nodes have started or restarted with a wrong clock. */
final class ExpiryAfterStartScenarioTest extends ExpiryScenario {

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
  void masterThatStartsAloneWithAWrongClockWaitsForItsPeers(long errorMillis) {
    // Until the node has heard a peer, it may hide a record, but it must not delete one.
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    Node node = cluster.selectLeader(0);
    cluster.getNodes(0).forEach(Node::crash);
    Runnable heal = cluster.network.isolateSite(0);
    node.setExpiryClockError(errorMillis);
    node.start();
    runSeconds(20);
    heal.run();
    runSeconds(5);
    cluster.timelines.expiryChecker.setStepTolerance(1000);

    checkRecordsExpireOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
  void siteThatStartsWithWrongClocksAdoptsTheTimeOfTheOthers(long errorMillis) {
    cluster.timelines.expiryChecker.setStepTolerance(1000);
    restartNodes(cluster.getNodes(0), errorMillis);
    runSeconds(5);

    checkRecordsExpireOnTime();
  }

  @Test
  void timeToLiveDoesNotStartOnALoneClockThatIsBehindTheLog() {
    cluster.timelines.expiryChecker.setStepTolerance(4000);
    var _ = startAlone(-YEAR_MILLIS);

    insertExpiring(KEY, TTL_SECONDS);

    assertThat(cluster.timelines.getLatest(KEY).expiryMillis())
        .isGreaterThan(environment.getTrueMillis() + (TTL_SECONDS - 5) * 1000);
  }

  @Test
  void restartAfterAStepOfAllClocksExpiresNothingAtOnce() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    cluster.nodes.forEach(node -> node.setExpiryClockError(YEAR_MILLIS));
    runSeconds(5);
    Node preferred = cluster.selectLeader(0);
    restartNodes(List.of(preferred), YEAR_MILLIS);
    runSeconds(5);
    waitUntil(preferred::isLeader);

    assertThat(RecordFormat.isPresent(readAt(preferred, ReadLevel.LATEST).record(), 0)).isTrue();
  }

  @Test
  void loneMasterWithAClockThatIsAheadDeletesNothing() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    Node node = startAlone(YEAR_MILLIS);
    runSeconds(35);

    assertThat(readAt(node, ReadLevel.LATEST).status()).isEqualTo(Status.DEADLINE_EXCEEDED);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
  }

  @Test
  void recordsOutlastAStartOfAllNodesWithClocksThatAreAhead() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    for (int startCount = 0; startCount < 2; startCount++) {
      restartNodes(cluster.nodes, YEAR_MILLIS);
      runSeconds(10);
      awaitVersion(update(0, OTHER_KEY, "name"));
    }
    cluster.nodes.forEach(node -> node.setExpiryClockError(0));
    runSeconds(1);

    Reply reply = readAt(cluster.selectLeader(0), ReadLevel.LATEST);
    assertThat(RecordFormat.isPresent(reply.record(), 0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readDeletesNothingAfterAStartOfAllNodesWithClocksThatAreAhead(int site) {
    startAllNodesAhead();

    Reply reply = readAt(cluster.selectLeader(site), ReadLevel.LATEST);

    assertThat(reply.status()).isEqualTo(Status.OK);
    assertThat(RecordFormat.isPresent(reply.record(), 0)).isFalse();
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 47: clocks that are all ahead at a start look like a long outage",
      withExceptions = AssertionError.class)
  void updateKeepsOtherFieldsAfterAStartOfAllNodesWithClocksThatAreAhead() {
    startAllNodesAhead();

    assertThat(awaitVersion(update(0, KEY, "name"))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void updateDeletesNothingWhileMostClocksAreAheadAndAwaitSync(int synchronizedSiteCount) {
    cluster.timelines.expiryChecker.allowHidingAtLatest();
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    restartNodes(cluster.nodes, /* errorMillis= */ 0);
    for (int site = 0; site < 3 - synchronizedSiteCount; site++) {
      restartAwaitingSync(cluster.getNodes(site), YEAR_MILLIS);
    }
    runSeconds(10);

    Client.Call call = update(0, KEY, "name");
    runSeconds(3);
    cluster.nodes.forEach(ExpiryAfterStartScenarioTest::synchronizeClock);

    assertThat(awaitVersion(call)).isEqualTo(2);
    runSeconds(10);
    checkRecordsExpireOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void timeToLiveEndsOnTimeIfOneOfTwoSitesIsAheadAndAwaitsSync(int wrongSite) {
    cluster.timelines.expiryChecker.setStepTolerance(2 * YEAR_MILLIS);
    var _ = cluster.network.isolateSite(2);
    restartAwaitingSync(cluster.getNodes(wrongSite), YEAR_MILLIS);
    restartNodes(cluster.getNodes(1 - wrongSite), /* errorMillis= */ 0);
    runSeconds(10);

    insertExpiring(KEY, 1);
    runSeconds(TTL_SECONDS);

    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  /** The time servers are unreachable, and the hosts reboot one at a time. */
  @Test
  void clocksThatAllAwaitSyncKeepTheTimeThatTheyAdopted() {
    for (Node node : List.copyOf(cluster.nodes)) {
      // Until its first pong, a process has no other clock than its own.
      cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
      restartAwaitingSync(List.of(node), YEAR_MILLIS);
      runSeconds(2);
      cluster.timelines.expiryChecker.setStepTolerance(1000);
      runSeconds(8);
    }

    checkRecordsExpireOnTime();
  }

  private static void restartAwaitingSync(List<Node> nodes, long errorMillis) {
    restartNodes(nodes, errorMillis);
    nodes.forEach(node -> node.getProcess().setWallClockAwaitingSync(true));
  }

  private static void synchronizeClock(Node node) {
    node.setExpiryClockError(0);
    node.getProcess().setWallClockAwaitingSync(false);
  }

  @Test
  void firstStartOnAnOlderLogWithAClockThatIsAheadDeletesNothing() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    Runnable useCurrentFormat = cluster.getLog(0).converter.useFirstFormat();
    insertExpiring(KEY, 100 * TTL_SECONDS);
    runSeconds(600); // The checkpoints reach the end of the log.
    cluster.getNodes(0).forEach(Node::crash);
    cluster.getNodes(0).forEach(node -> clearDeletionLimit(node.getDisk()));
    useCurrentFormat.run();
    var _ = cluster.network.isolateSite(0);

    restartNodes(cluster.getNodes(0), YEAR_MILLIS);
    runSeconds(5);
    cluster
        .getNodes(0)
        .forEach(node -> node.run(replica -> replica.handleCommand(new SiteCommand.Confirm())));
    runSeconds(30);

    assertThat(cluster.getNodes(0)).anyMatch(Node::isLeader);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
  }

  @Test
  void cutOffSiteWithClocksThatAreAheadKeepsARecordForItsWholeTimeToLive() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    Node master = startAlone(YEAR_MILLIS);
    // C9: a delete that no request needs waits for a standby, which has the same wrong clock.
    restartNodes(cluster.getNodes(0).stream().filter(node -> node != master).toList(), YEAR_MILLIS);

    runSeconds(TTL_SECONDS - 20);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
    runSeconds(30);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @Test
  void loneMasterWithAClockThatIsAheadKeepsARecordForItsWholeTimeToLive() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    Node master = startAlone(YEAR_MILLIS);

    runSeconds(TTL_SECONDS - 20);
    assertThat(readAt(master, ReadLevel.LATEST).status()).isNotEqualTo(Status.OK);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
    runSeconds(30);
    assertThat(readAt(master, ReadLevel.LATEST).status()).isEqualTo(Status.OK);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLACE", "DELETE"})
  void refusedWriteDeletesNothingAtALoneMasterWithAClockThatIsAhead(Operation operation) {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    Node node = startAlone(YEAR_MILLIS);
    byte[] fields = operation == Operation.REPLACE ? encodeField("name") : Bytes.EMPTY;
    List<Reply> replies = new ArrayList<>();

    cluster.replyChecker.submitWrite(
        node,
        createWrite(KEY, operation, fields, /* siteCount= */ 2, WriteRequest.AUTOMATIC_MASTER),
        replies::add);
    waitUntil(() -> !replies.isEmpty());

    assertThat(replies.getFirst().status()).isEqualTo(Status.UNREACHABLE);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneOfTwoSitesThatStartsBehindItsLogAdoptsTheOthersTime(int wrongSite) {
    startTwoSites(wrongSite, -YEAR_MILLIS);
    cluster.timelines.expiryChecker.setStepTolerance(1000);

    insertExpiring(OTHER_KEY, 1);
    runSeconds(TTL_SECONDS / 2);
    assertThat(cluster.timelines.getLatest(OTHER_KEY).isPresent()).isFalse();
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
    runSeconds(TTL_SECONDS / 2);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @Test
  void siteThatRanAloneWithClocksAheadDoesNotOutvoteTheOther() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    insertExpiring(KEY, 10 * TTL_SECONDS);
    var _ = cluster.network.isolateSite(2);
    cluster.getNodes(1).forEach(Node::crash);
    restartNodes(cluster.getNodes(0), YEAR_MILLIS);
    runSeconds(TTL_SECONDS);
    cluster.getNodes(1).forEach(Node::start);
    runSeconds(15);

    Reply reply = readAt(cluster.selectLeader(1), ReadLevel.LATEST);

    assertThat(RecordFormat.isPresent(reply.record(), 0)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 47: of two clocks that are both after the log, either can be the right one",
      withExceptions = AssertionError.class)
  void timeToLiveEndsOnTimeIfOneOfTwoSitesStartsAhead() {
    startTwoSites(/* wrongSite= */ 1, YEAR_MILLIS);

    insertExpiring(KEY, 1);
    runSeconds(TTL_SECONDS);

    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void firstWriteGetsTheRightTimeIfOneOfThreeSitesStartsAhead(int wrongSite) {
    cluster.timelines.expiryChecker.setStepTolerance(1000);
    cluster.nodes.forEach(Node::crash);
    cluster.getNodes(wrongSite).forEach(node -> node.setExpiryClockError(YEAR_MILLIS));
    cluster.nodes.forEach(Node::start);

    insertExpiring(KEY, TTL_SECONDS);

    assertThat(cluster.timelines.getLatest(KEY).expiryMillis())
        .isLessThanOrEqualTo(environment.getTrueMillis() + TTL_SECONDS * 1000);
  }

  @Test
  void loneMasterWritesAKeyThatHasJustExpired() {
    insertExpiring(KEY, 3);
    var _ = startAlone(/* errorMillis= */ 0);

    assertThat(awaitVersion(update(0, KEY, "name"))).isEqualTo(4);
  }

  @Test
  void restartedNodeIgnoresTheWallClockThatItsOnlyPeerIgnores() {
    cluster.timelines.expiryChecker.setStepTolerance(1000);
    var _ = cluster.network.isolateSite(0);
    runSeconds(40);
    Node preferred = cluster.selectLeader(0);
    cluster.getNodes(0).getLast().setExpiryClockError(YEAR_MILLIS);
    restartNodes(List.of(preferred), /* errorMillis= */ 0);
    runSeconds(5);
    waitUntil(preferred::isLeader);

    insertExpiring(KEY, 5);
    runSeconds(7);

    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @Test
  void loneMasterExpiresANewRecordOnTimeAfterALongOutage() {
    insertExpiring(KEY, 100 * TTL_SECONDS);
    runSeconds(TTL_SECONDS);
    Node node = startAlone(/* errorMillis= */ 0);
    insertExpiring(KEY, 1);
    runSeconds(2);

    Reply reply = readAt(node, ReadLevel.LATEST);

    assertThat(reply.status()).isEqualTo(Status.OK);
    assertThat(RecordFormat.isPresent(reply.record(), 0)).isFalse();
  }

  /** The limit follows the samples of the cursor, each of which has an age and a vector. */
  private static void clearDeletionLimit(SimulatedDisk disk) {
    byte[] metadata = requireNonNull(disk.getMetadata()).clone();
    ByteBuffer input = Progress.openCursorHistory(metadata).orElseThrow();
    for (int sampleCount = input.getInt(); sampleCount > 0; sampleCount--) {
      var _ = SequenceVector.read(input.position(input.position() + Long.BYTES));
    }
    input.putLong(ClockReading.UNKNOWN);
    disk.setMetadata(metadata);
  }

  private void startAllNodesAhead() {
    cluster.timelines.expiryChecker.allowHidingAtLatest();
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    restartNodes(cluster.nodes, YEAR_MILLIS);
    runSeconds(10);
  }

  /** Restarts only the leader of site 0, which is cut off, and waits until it leads. */
  private Node startAlone(long errorMillis) {
    Node node = cluster.selectLeader(0);
    cluster.getNodes(0).forEach(Node::crash);
    var _ = cluster.network.isolateSite(0);
    node.setExpiryClockError(errorMillis);
    node.start();
    node.run(replica -> replica.handleCommand(new SiteCommand.Confirm())); // F11
    waitUntil(node::isLeader);
    runSeconds(4);
    return node;
  }
}

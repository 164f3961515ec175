package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * C9 to C11: bad memory alters the record at its master site, and no checksum of a file notices.
 */
class AlteredRecordScenarioTest extends ScriptedScenario {
  private static final byte[] COUNTER_NAME = "count".getBytes(ISO_8859_1);

  AlteredRecordScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
    awaitVersion(
        client.write(0, createExpiringWrite(Operation.REPLACE, "password", Duration.ofDays(1))));
    liveness.checkConvergence();
  }

  @Test
  void wholeRecordWriteDoesNotSpreadAnAlteredField() {
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);

    awaitVersion(updateWholeRecord("theme"));

    assertFieldIntact();
  }

  @Test
  void moveDoesNotSpreadAnAlteredFieldWhileTheStandbyIsDown() {
    Node standby = getStandby();
    standby.crash();
    environment.loop.runFor(SECOND);
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);

    awaitVersion(moveKey(KEY, 1));

    standby.start();
    assertFieldIntact();
  }

  @Test
  void updateDoesNotSpreadAnAlteredFieldWhileTheStandbyIsDown() {
    getStandby().crash();
    environment.loop.runFor(SECOND);
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);
    cluster.selectLeader(0).markSuspect();

    awaitVersion(updateWholeRecord("theme"));
    environment.loop.runFor(10 * SECOND);

    assertThat(new String(getRemoteRecord(), ISO_8859_1)).contains("theme").doesNotContain("valve");
  }

  @Test
  void updatesAtACutOffSiteSpreadNoAlteredFieldToUncachedRecords() {
    Node standby = getStandby();
    standby.crash();
    Runnable heal = cluster.network.isolateSite(0);
    List.of(1, 2).forEach(site -> cluster.getNodes(site).forEach(Node::crash));
    environment.loop.runFor(2 * SECOND);
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);
    cluster.selectLeader(0).markSuspect();

    awaitVersion(updateWholeRecord("theme"));
    awaitVersion(updateWholeRecord("language"));
    heal.run();
    List.of(1, 2).forEach(site -> cluster.getNodes(site).forEach(Node::start));
    environment.loop.runFor(20 * SECOND);

    assertThat(new String(getRemoteRecord(), ISO_8859_1))
        .contains("theme", "language")
        .doesNotContain("valve");
  }

  @Test
  void updateSpreadsNoAlteredFieldThatTheStandbyShares() {
    for (Node node : cluster.getNodes(0)) {
      alterRecord(node, AlteredRecordScenarioTest::alterField);
      node.markSuspect();
    }

    awaitVersion(updateWholeRecord("theme"));
    environment.loop.runFor(SECOND);

    assertThat(new String(getRemoteRecord(), ISO_8859_1)).contains("theme").doesNotContain("valve");
  }

  @Test
  void standbyRepairsTheRecordThatItHasCopiedFromASuspect() {
    Node standby = copyToStandbyFromSuspect();
    assertThat(standby.getDisk().getValue(KEY)).isNotEqualTo(getRemoteRecord());
    environment.loop.runFor(60 * SECOND);

    assertThat(standby.getDisk().getValue(KEY)).isEqualTo(getRemoteRecord());
  }

  @Test
  void alteredReplicasOfTheOnlyOtherSiteDoNotReplaceAHealthyCopy() {
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    Node standby = getStandby();
    standby.crash();
    insertManyRecords();
    for (Node node : cluster.getNodes(1)) {
      alterRecord(node, AlteredRecordScenarioTest::alterField);
      node.markSuspect();
    }

    restartWithEmptyDisks(List.of(standby));
    environment.loop.runFor(60 * SECOND);

    assertThat(standby.getStatus().counters().completedCopies()).isOne();
    assertThat(standby.getDisk().getValue(KEY)).isNotNull().isNotEqualTo(getRemoteRecord());
  }

  @Test
  @ExpectedToFail(
      value = "Bug 103: with two sites, a copy from a suspect keeps the altered record",
      withExceptions = AssertionError.class)
  void standbyOfOneOfTwoSitesKeepsNoAlteredCopy() {
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    Node standby = getStandby();
    standby.crash();
    insertManyRecords();
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);
    cluster.getNodes(0).forEach(Node::markSuspect);

    restartWithEmptyDisks(List.of(standby));
    environment.loop.runFor(60 * SECOND);

    assertThat(standby.getDisk().getValue(KEY)).as("the copy").isEqualTo(getRemoteRecord());
  }

  @Test
  void rebuiltSiteRepairsTheRecordThatItHasCopiedFromASuspect() {
    awaitVersion(moveKey(KEY, 1));
    insertManyRecords();
    byte[] intact = getRemoteRecord();
    alterRecord(cluster.selectLeader(2), AlteredRecordScenarioTest::alterField);
    cluster.selectLeader(2).markSuspect();
    cluster.getNodes(0).forEach(Node::markSuspect);
    destroySiteZero();
    Runnable releasePages = cluster.selectLeader(1).getStore().holdScanPages();

    cluster.operator.rebuild(0);
    waitUntil(() -> cluster.selectLeader(0).getDisk().getValue(KEY) != null);
    assertThat(cluster.selectLeader(0).getDisk().getValue(KEY)).isNotEqualTo(intact);
    releasePages.run();
    environment.loop.runFor(120 * SECOND);

    assertThat(cluster.getNodes(0)).map(node -> node.getDisk().getValue(KEY)).containsOnly(intact);
  }

  @Test
  void rebuildReissuesNoRecordOfASuspect() {
    insertManyRecords();
    alterRecord(cluster.selectLeader(2), AlteredRecordScenarioTest::alterField);
    cluster.nodes.forEach(Node::markSuspect);
    destroySiteZero();
    Runnable releasePages = cluster.selectLeader(1).getStore().holdScanPages();

    cluster.operator.rebuild(0);
    waitUntil(() -> cluster.selectLeader(0).getDisk().getValue(KEY) != null);
    assertThat(hasAlteredField(cluster.selectLeader(0))).isTrue();
    releasePages.run();
    environment.loop.runFor(120 * SECOND);

    assertThat(RecordFormat.getVersion(getRemoteRecord(), 0))
        .isGreaterThan(Membership.VERSION_STEP);
    assertThat(cluster.nodes).noneMatch(AlteredRecordScenarioTest::hasAlteredField);
  }

  @Test
  void rebuildEndsIfNoWitnessAnswers() {
    // The pages that the witnesses send then match no request.
    cluster.network.alterMessages(
        (_, bytes) ->
            MessageCodec.decode(bytes) instanceof Message.AuditRequest request
                ? MessageCodec.encode(new Message.AuditRequest(0, request.base(), request.from()))
                : bytes);
    destroySiteZero();

    rebuildSiteZero();

    awaitVersion(updateWholeRecord("theme"));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 103: a rebuild that only one other site can witness spreads the altered record",
      withExceptions = AssertionError.class)
  void rebuildOfOneOfTwoSitesReissuesNoRecordOfASuspect() {
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    alterRecord(cluster.selectLeader(1), AlteredRecordScenarioTest::alterField);
    cluster.nodes.forEach(Node::markSuspect);
    destroySiteZero();

    cluster.operator.rebuild(0);
    environment.loop.runFor(120 * SECOND);

    assertThat(cluster.getNodes(1)).anyMatch(node -> !hasAlteredField(node));
  }

  @Test
  void feedEventOfAnUncheckedWriteHasNoAlteredField() {
    replaceRecord();
    liveness.checkConvergence();
    cluster.getNodes(0).forEach(Node::markSuspect);
    cluster.getNodes(0).forEach(node -> alterRecord(node, AlteredRecordScenarioTest::alterField));

    List<ChangePage.Entry> entries = collectFeedEntries(() -> awaitVersion(moveKey(KEY, 2)));

    assertThat(entries).map(ChangePage.Entry::kind).containsExactly(ChangePage.Kind.DELTA);
    assertThat(FieldMerger.applyDelta(getRemoteRecord(), entries.getFirst().record(), 0))
        .isEqualTo(getRemoteRecord());
  }

  @Test
  void feedEventOfADisputedUpdateHasTheWrittenField() {
    replaceRecord();
    liveness.checkConvergence();
    byte[] previous = getRemoteRecord();
    alterRecord(cluster.selectLeader(1), AlteredRecordScenarioTest::alterField);
    cluster.selectLeader(1).markSuspect();

    List<ChangePage.Entry> entries =
        collectFeedEntries(
            () -> awaitVersion(write(0, KEY, Operation.UPDATE, encodeField("theme"), 2)));

    assertThat(entries).map(ChangePage.Entry::kind).containsExactly(ChangePage.Kind.DELTA);
    assertThat(FieldMerger.applyDelta(previous, entries.getFirst().record(), 0))
        .isEqualTo(cluster.selectLeader(2).getDisk().getValue(KEY));
  }

  @Test
  void feedEventOfAnExpiringRecordHasNoAlteredField() {
    checkFeedEventOfSuspect(() -> update(0, KEY, "theme"));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 103: the feed event of a new expiry time has the suspect's whole record",
      withExceptions = AssertionError.class)
  void feedEventOfANewExpiryTimeHasNoAlteredField() {
    checkFeedEventOfSuspect(() -> updateWholeRecord("theme"));
  }

  private void checkFeedEventOfSuspect(Supplier<Client.Call> write) {
    cluster.getNodes(0).forEach(Node::markSuspect);
    cluster.getNodes(0).forEach(node -> alterRecord(node, AlteredRecordScenarioTest::alterField));

    List<ChangePage.Entry> entries = collectFeedEntries(() -> awaitVersion(write.get()));

    assertThat(new String(entries.getFirst().record(), ISO_8859_1)).doesNotContain("valve");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 103: a copied record is served before its audit",
      withExceptions = AssertionError.class)
  void standbyIsNotReadableWithAnUnauditedCopy() {
    Node standby = copyToStandbyFromSuspect();

    assertThat(hasAlteredField(standby)).isFalse();
  }

  @Test
  void standbyAuditsItsCopyAfterARestart() {
    Node standby = copyToStandbyFromSuspect();
    Runnable heal = cluster.network.isolateSite(0);
    environment.loop.runFor(400 * SECOND);

    standby.crash();
    standby.start();
    heal.run();
    environment.loop.runFor(60 * SECOND);

    assertThat(hasAlteredField(standby)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value =
          "Bug 103: a request deletes a record by its altered expiry time if no replica answers",
      withExceptions = Violation.class)
  void writeKeepsARecordWithAnAlteredExpiryTimeWhileNoReplicaCanBeAsked() {
    getStandby().crash();
    Runnable heal = cluster.network.isolateSite(0);
    environment.loop.runFor(5 * SECOND);
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterExpiryTime);

    submitUpdate(0, KEY, _ -> {});
    environment.loop.runFor(5 * SECOND);
    heal.run();
    environment.loop.runFor(10 * SECOND);

    assertThat(new String(getRemoteRecord(), ISO_8859_1)).contains("password");
  }

  @Test
  void incrementSpreadsNoAlteredCounter() {
    replaceRecord();
    awaitVersion(increment(7000));
    getStandby().crash();
    environment.loop.runFor(SECOND);
    alterRecord(cluster.selectLeader(0), record -> replaceText(record, "7000", "6000"));
    cluster.selectLeader(0).markSuspect();

    submitUnobservedIncrement();

    assertThat(new String(getRemoteRecord(), ISO_8859_1)).contains("7001");
  }

  @Test
  void incrementReplacesAnAlteredFieldOfTheStandby() {
    replaceRecord();
    liveness.checkConvergence();
    alterRecord(getStandby(), AlteredRecordScenarioTest::alterField);

    awaitVersion(increment(1));

    assertFieldIntact();
  }

  @Test
  void alteredExpiryTimeDeletesNoRecordWhileNoReplicaCanBeAsked() {
    getStandby().crash();
    Runnable heal = cluster.network.isolateSite(0);
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterExpiryTime);

    environment.loop.runFor(10 * SECOND);
    heal.run();
    environment.loop.runFor(10 * SECOND);

    assertThat(RecordFormat.isPresent(getRemoteRecord(), 0)).isTrue();
    assertThat(cluster.selectLeader(0).getDisk().getValue(KEY)).isEqualTo(getRemoteRecord());
  }

  @Test
  void writeReplacesAnAlteredFieldOfTheStandby() {
    alterRecord(getStandby(), AlteredRecordScenarioTest::alterField);

    awaitVersion(updateWholeRecord("theme"));

    assertFieldIntact();
  }

  @Test
  void disputedRecordTakesOnlyAReplacementWhileNoThirdReplicaAnswers() {
    cluster.network.cutLinks(
        (from, to) -> (from.site == 0) != (to.site == 0), /* buffersMessages= */ false);
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);
    List<Reply> replies = new ArrayList<>();

    cluster.replyChecker.submitWrite(
        cluster.selectLeader(0), createWholeUpdate("name"), replies::add);

    waitUntil(() -> !replies.isEmpty());
    assertThat(replies.getFirst().status()).isEqualTo(Status.UNREACHABLE);
    assertThat(replaceRecord()).isEqualTo(2);
  }

  @Test
  void minorityDoesNotReplaceTheRecordOfTheMaster() {
    getStandby().crash();
    cluster.network.cutLinks(
        (from, to) -> (from.site == 2) != (to.site == 2), /* buffersMessages= */ false);
    environment.loop.runFor(5 * SECOND);
    cluster.getNodes(1).forEach(node -> alterRecord(node, AlteredRecordScenarioTest::alterField));
    List<Reply> replies = new ArrayList<>();

    cluster.replyChecker.submitWrite(
        cluster.selectLeader(0),
        createWrite(
            KEY,
            Operation.UPDATE,
            encodeField("theme"),
            /* siteCount= */ 2,
            WriteRequest.AUTOMATIC_MASTER),
        replies::add);

    waitUntil(() -> !replies.isEmpty());
    assertThat(replies.getFirst().status()).isEqualTo(Status.UNREACHABLE);
    assertThat(cluster.selectLeader(0).getDisk().getValue(KEY))
        .isEqualTo(cluster.selectLeader(2).getDisk().getValue(KEY));
  }

  @Test
  void replicasOfASiteThatWasTakenOverDoNotCountTowardsTheMajority() {
    var _ = cluster.network.isolateSite(2);
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(2));
    environment.loop.runFor(30 * SECOND);
    withdraw.run();
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);

    awaitVersion(updateWholeRecord("theme"));

    assertThat(
            new String(requireNonNull(cluster.selectLeader(0).getDisk().getValue(KEY)), ISO_8859_1))
        .doesNotContain("valve");
  }

  @Test
  void alteredExpiryTimeDeletesNoRecord() {
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterExpiryTime);

    environment.loop.runFor(60 * SECOND);

    assertThat(RecordFormat.isPresent(getRemoteRecord(), 0)).isTrue();
    assertThat(cluster.selectLeader(0).getDisk().getValue(KEY)).isEqualTo(getRemoteRecord());
  }

  @Test
  void disputedExpiryTimeDeletesNothingAndAllowsAReplacement() {
    cluster.network.cutLinks(
        (from, to) -> (from.site == 0) != (to.site == 0), /* buffersMessages= */ false);
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterExpiryTime);

    environment.loop.runFor(10 * SECOND);

    assertThat(getStandby().getDisk().getValue(KEY)).isEqualTo(getRemoteRecord());
    assertThat(replaceRecord()).isEqualTo(2);
  }

  private Node copyToStandbyFromSuspect() {
    Node standby = getStandby();
    standby.crash();
    insertManyRecords();
    alterRecord(cluster.selectLeader(0), AlteredRecordScenarioTest::alterField);
    cluster.getNodes(0).forEach(Node::markSuspect);
    restartWithEmptyDisks(List.of(standby));
    waitUntil(() -> standby.getStatus().readable());
    return standby;
  }

  /** Returns the entries that the feed of site 1 has for the writes of {@code action}. */
  private List<ChangePage.Entry> collectFeedEntries(Runnable action) {
    FeedCursor start = FeedCursor.parse(pullFeed(null).position(), 0, 1);
    action.run();
    environment.loop.runFor(SECOND);
    return pullFeed(start).entries();
  }

  private ChangePage pullFeed(@Nullable FeedCursor position) {
    List<ChangePage> pages = new ArrayList<>();
    FeedSource.Pull pull =
        new FeedSource.Pull(position, PullRequest.Start.END, pages::add, _ -> {});
    cluster.selectLeader(1).run(replica -> replica.handlePull(pull));
    waitUntil(() -> !pages.isEmpty());
    return pages.getFirst();
  }

  private static boolean hasAlteredField(Node node) {
    return hasAlteredField(node, KEY);
  }

  static boolean hasAlteredField(Node node, Key key) {
    return new String(requireNonNull(node.getDisk().getValue(key)), ISO_8859_1).contains("valve");
  }

  static void alterField(Node node, Key key) {
    node.getDisk().putValue(key, alterField(requireNonNull(node.getDisk().getValue(key))));
  }

  /** They fill several pages, and exceed the leader's history. */
  private void insertManyRecords() {
    for (int index = 0; index < 50; index++) {
      awaitVersion(update(0, Key.of("user" + index), "name"));
    }
    environment.loop.runFor(SECOND);
  }

  private Client.Call updateWholeRecord(String fieldName) {
    return client.write(0, createWholeUpdate(fieldName));
  }

  /** E1: an update that changes the expiry time logs the whole record. */
  private Write createWholeUpdate(String fieldName) {
    return createExpiringWrite(Operation.UPDATE, fieldName, Duration.ofDays(2));
  }

  private Client.Call increment(long amount) {
    byte[] field = Counters.encodeField(COUNTER_NAME, amount);
    return write(0, KEY, Operation.INCREMENT, field, WriteRequest.AUTOMATIC_MASTER);
  }

  /** No checker sees the reply, which a suspect computes from its altered record. */
  private void submitUnobservedIncrement() {
    Node leader = cluster.selectLeader(0);
    Write write =
        createWrite(
            KEY,
            Operation.INCREMENT,
            Counters.encodeField(COUNTER_NAME, 1),
            WriteRequest.AUTOMATIC_MASTER);
    write.openAttemptCount++;
    WriteRequest attempt =
        write.request.withAttempt(0, leader.getProcess().getDeadlineClock().getNanos() + SECOND);
    leader.run(replica -> replica.handleRequest(attempt, (_, _, _, _, _) -> {}));
    environment.loop.runFor(2 * SECOND);
  }

  private long replaceRecord() {
    return awaitVersion(
        write(0, KEY, Operation.REPLACE, encodeField("password"), WriteRequest.AUTOMATIC_MASTER));
  }

  private void assertFieldIntact() {
    liveness.checkConvergence();
    assertThat(cluster.nodes)
        .map(node -> new String(requireNonNull(node.getDisk().getValue(KEY)), ISO_8859_1))
        .noneMatch(record -> record.contains("valve"));
  }

  private static byte[] alterField(byte[] record) {
    return replaceText(record, "value", "valve");
  }

  private static byte[] replaceText(byte[] record, String target, String replacement) {
    return new String(record, ISO_8859_1).replace(target, replacement).getBytes(ISO_8859_1);
  }

  private static byte[] alterExpiryTime(byte[] record) {
    return RecordFormat.withExpiry(
        record, RecordFormat.getExpiryMillis(record, 0) - Duration.ofDays(1).toMillis());
  }

  private static void alterRecord(Node node, UnaryOperator<byte[]> alteration) {
    SimulatedDisk disk = node.getDisk();
    disk.putValue(KEY, alteration.apply(requireNonNull(disk.getValue(KEY))));
  }

  private Node getStandby() {
    return cluster.getNodes(0).stream().filter(node -> !node.isLeader()).findFirst().orElseThrow();
  }

  private byte[] getRemoteRecord() {
    return requireNonNull(cluster.selectLeader(1).getDisk().getValue(KEY));
  }
}

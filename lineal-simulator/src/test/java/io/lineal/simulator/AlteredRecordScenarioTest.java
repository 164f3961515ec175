package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Counters;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * C9 to C11: bad memory alters the record at its master site, and no checksum of a file notices.
 */
class AlteredRecordScenarioTest extends AlteredRecordScenario {
  private static final byte[] COUNTER_NAME = "count".getBytes(ISO_8859_1);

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

  private void assertFieldIntact() {
    liveness.checkConvergence();
    assertThat(cluster.nodes)
        .map(node -> new String(requireNonNull(node.getDisk().getValue(KEY)), ISO_8859_1))
        .noneMatch(record -> record.contains("valve"));
  }

  private static byte[] alterExpiryTime(byte[] record) {
    return RecordFormat.withExpiry(
        record, RecordFormat.getExpiryMillis(record, 0) - Duration.ofDays(1).toMillis());
  }
}

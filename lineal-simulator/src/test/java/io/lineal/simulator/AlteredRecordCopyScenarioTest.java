package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.Membership;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Copies, rebuilds and feeds must not spread an altered record. */
final class AlteredRecordCopyScenarioTest extends AlteredRecordScenario {

  @Test
  void standbyRepairsTheRecordThatItHasCopiedFromASuspect() {
    Node standby = copyToStandbyFromSuspect();
    assertThat(standby.getDisk().getValue(KEY)).isNotEqualTo(getRemoteRecord());
    environment.loop.runFor(60 * SECOND);

    assertThat(standby.getDisk().getValue(KEY)).isEqualTo(getRemoteRecord());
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
    alterRecord(cluster.selectLeader(0), AlteredRecordScenario::alterField);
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
    alterRecord(cluster.selectLeader(2), AlteredRecordScenario::alterField);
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
    alterRecord(cluster.selectLeader(2), AlteredRecordScenario::alterField);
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
    assertThat(cluster.nodes).noneMatch(AlteredRecordCopyScenarioTest::hasAlteredField);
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
    alterRecord(cluster.selectLeader(1), AlteredRecordScenario::alterField);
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
    cluster.getNodes(0).forEach(node -> alterRecord(node, AlteredRecordScenario::alterField));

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
    alterRecord(cluster.selectLeader(1), AlteredRecordScenario::alterField);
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
    cluster.getNodes(0).forEach(node -> alterRecord(node, AlteredRecordScenario::alterField));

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

  private Node copyToStandbyFromSuspect() {
    Node standby = getStandby();
    standby.crash();
    insertManyRecords();
    alterRecord(cluster.selectLeader(0), AlteredRecordScenario::alterField);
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
}

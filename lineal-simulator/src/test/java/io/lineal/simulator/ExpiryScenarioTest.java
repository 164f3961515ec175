package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.LogEntry;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** E1 to E5 with a master that is cut off, and with clocks that are wrong by a year. */
class ExpiryScenarioTest extends ExpiryScenario {

  @Test
  void siteThatIsCutOffHidesTheRecordButLeavesTheDeleteToTheMaster() {
    Runnable heal = cluster.network.isolateSite(1);
    runSeconds(TTL_SECONDS + 1);

    for (Node node : cluster.getNodes(1)) {
      Reply reply = readAt(node, ReadLevel.ANY);
      assertThat(reply.getVersion()).isOne();
      assertThat(RecordFormat.isPresent(reply.record(), 0)).isFalse();
    }
    assertThat(readAt(cluster.selectLeader(1), ReadLevel.LATEST).status())
        .isEqualTo(Status.UNREACHABLE);

    heal.run();
    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(1, KEY))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
  void stepOfTheMastersClockChangesNoExpiry(long errorMillis) {
    cluster.timelines.expiryChecker.setStepTolerance(1000);
    cluster.selectLeader(0).setExpiryClockError(errorMillis);

    checkRecordsExpireOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
  void stepOfOneOfTwoClocksChangesNoExpiry(long errorMillis) {
    cluster.network.isolateSite(0);
    runSeconds(40);

    stepOfTheMastersClockChangesNoExpiry(errorMillis);
  }

  @Test
  void forwardStepOfAllClocksAtMostDoublesTheRateOfExpiry() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    cluster.nodes.forEach(node -> node.setExpiryClockError(YEAR_MILLIS));

    runSeconds(TTL_SECONDS / 2 - 3);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
    runSeconds(6);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @Test
  void forwardStepOfAllClocksExpiresNothingAtOnce() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    insertExpiring(OTHER_KEY, 9);
    cluster.nodes.forEach(node -> node.setExpiryClockError(YEAR_MILLIS));

    runSeconds(4);

    assertThat(cluster.timelines.getLatest(OTHER_KEY).isPresent()).isTrue();
  }

  @Test
  void correctionOfAllClocksKeepsTheRecordsWrittenWhileTheyWereBehind() {
    cluster.timelines.expiryChecker.setStepTolerance(4000);
    cluster.nodes.forEach(node -> node.setExpiryClockError(-YEAR_MILLIS));
    runSeconds(10);
    insertExpiring(OTHER_KEY, 30);
    cluster.nodes.forEach(node -> node.setExpiryClockError(0));

    runSeconds(25);
    assertThat(cluster.timelines.getLatest(OTHER_KEY).isPresent()).isTrue();
    runSeconds(6);
    assertThat(cluster.timelines.getLatest(OTHER_KEY).isPresent()).isFalse();
  }

  @Test
  void latestReadDeletesARecordThatExpiredDuringAShortOutage() {
    cluster.nodes.forEach(Node::crash);
    runSeconds(TTL_SECONDS);
    cluster.nodes.forEach(Node::start);
    runSeconds(10);

    assertThat(readAt(cluster.selectLeader(0), ReadLevel.LATEST).getVersion()).isEqualTo(2);
  }

  @Test
  void idleLogDropsItsLastChangesAfterTheFeedRetention() {
    awaitVersion(write(0, KEY, Operation.DELETE, Bytes.EMPTY, WriteRequest.AUTOMATIC_MASTER));

    runSeconds(900);

    for (int site = 0; site < cluster.getSiteCount(); site++) {
      assertThat(cluster.getLog(site).getRetainedEntries())
          .noneMatch(entry -> LogEntry.parse(entry).readChanges().hasNext());
    }
  }

  @Test
  void recordThatExpiredDuringAnOutageIsHiddenAtOnceAndDeletedWithoutARequest() {
    cluster.nodes.forEach(Node::crash);
    runSeconds(TTL_SECONDS);
    cluster.nodes.forEach(Node::start);
    runSeconds(10);
    Reply reply = readAt(cluster.selectLeader(0), ReadLevel.ANY);
    assertThat(RecordFormat.isPresent(reply.record(), 0)).isFalse();

    runSeconds(TTL_SECONDS / 2);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @Test
  void masterCatchesUpAtOnceAfterASuspension() {
    checkExpiryAfterSuspension();
  }

  private void checkExpiryAfterSuspension() {
    Node preferred = cluster.selectLeader(0);
    preferred.getProcess().suspend();
    runSeconds(100);
    preferred.getProcess().resume();
    runSeconds(5);
    waitUntil(preferred::isLeader);

    insertExpiring(KEY, 3);
    runSeconds(5);

    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  @Test
  void stepOfTheLeadersClockTrimsNoFeed() {
    for (Node node : cluster.nodes) {
      awaitVersion(update(0, KEY, "name"));
      node.stop(node::start);
      runSeconds(5);
    }
    long trimPosition = cluster.getLog(0).getTrimPosition();
    Node leader = cluster.selectLeader(0);

    leader.setExpiryClockError(YEAR_MILLIS);
    leader.getProcess().setReportedClockError(YEAR_MILLIS);
    runSeconds(10);

    assertThat(cluster.getLog(0).getTrimPosition()).isEqualTo(trimPosition);
  }

  @Test
  void entryHasTheTimeOfTheExpiryClock() {
    Node leader = cluster.selectLeader(0);
    leader.setExpiryClockError(YEAR_MILLIS);
    leader.getProcess().setReportedClockError(YEAR_MILLIS);

    assertThat(appendEntry().createdMillis())
        .isBetween(environment.getTrueMillis() - 1000, environment.getTrueMillis());
  }

  @Test
  void stepOfOneOfTwoSitesChangesNoExpiry() {
    var _ = cluster.network.isolateSite(2);
    runSeconds(40);
    cluster.timelines.expiryChecker.setStepTolerance(1000);
    cluster.getNodes(0).forEach(node -> node.setExpiryClockError(YEAR_MILLIS));
    runSeconds(1);

    checkRecordsExpireOnTime();
  }

  @Test
  void entriesAgeAtTheRealRateAfterAStepOfAllClocks() {
    cluster.timelines.expiryChecker.setStepTolerance(YEAR_MILLIS);
    cluster.nodes.forEach(node -> node.setExpiryClockError(YEAR_MILLIS));
    runSeconds(2);
    long firstMillis = appendEntry().createdMillis();
    runSeconds(10);

    assertThat(appendEntry().createdMillis() - firstMillis).isBetween(10_000L, 11_000L);
  }

  @Test
  void entriesAgeAtTheRealRateOnAnUntrustedClock() {
    startTwoSites(/* wrongSite= */ 0, YEAR_MILLIS);
    insertExpiring(KEY, TTL_SECONDS);
    runSeconds(30);
    long firstMillis = appendEntry().createdMillis();
    runSeconds(10);

    assertThat(appendEntry().createdMillis() - firstMillis).isBetween(9_900L, 11_000L);
  }

  @Test
  void siteKeepsIgnoringItsClocksDuringACut() {
    cluster.timelines.expiryChecker.setStepTolerance(1000);
    cluster.getNodes(0).forEach(node -> node.setExpiryClockError(YEAR_MILLIS));
    runSeconds(2);
    var _ = cluster.network.isolateSite(0);

    runSeconds(TTL_SECONDS - 10);

    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
  }

  @Test
  void masterCatchesUpAfterASuspensionDuringACut() {
    var _ = cluster.network.isolateSite(0);
    runSeconds(5);

    checkExpiryAfterSuspension();
  }

  private LogEntry appendEntry() {
    long position = cluster.getLog(0).getLastPosition();
    cluster.prefixOperator.sendOrder(/* site= */ 0, "prefix" + position, /* homeSite= */ 0);
    waitUntil(() -> cluster.getLog(0).getLastPosition() > position);
    return LogEntry.parse(cluster.getLog(0).getRetainedEntries().getLast());
  }
}

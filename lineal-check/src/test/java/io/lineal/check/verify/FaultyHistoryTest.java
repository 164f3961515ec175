package io.lineal.check.verify;

import static io.lineal.check.history.Request.Level.ANY;
import static io.lineal.check.history.Request.Level.AUDIT;
import static io.lineal.check.history.Request.Level.LATEST;
import static io.lineal.check.history.Request.Level.MONOTONIC;
import static io.lineal.check.history.Request.Level.REPLICA;
import static io.lineal.check.verify.HistoryBuilder.KEY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test breaks one promise. Calls 1 and 2 are acknowledged writes of versions 1 and 2. */
final class FaultyHistoryTest {
  private static final Request PROBE =
      Request.createUpdate(KeyClass.PROBE.createKey("run", 0), List.of(), List.of());

  private final HistoryBuilder history =
      new HistoryBuilder().addWrite(createUpdate(), 1).addWrite(createUpdate(), 2);

  @Test
  void detectsLostAcknowledgedWrite() {
    history.addRead(AUDIT, 1, 1);
    assertViolated("P1");
  }

  @Test
  void detectsIgnoredDelete() {
    history.addCall(Request.createDelete(KEY), Response.createForWrite(Outcome.UNCHANGED, 2, 0));
    assertViolated("P1");
  }

  @Test
  void detectsDifferentReplicas() {
    history.addAudit(0, 1);
    assertViolated("P2");
  }

  @Test
  void detectsLagAfterTheTraffic() {
    history.addAudit(1, 0);
    assertViolated("P2");
  }

  @Test
  void detectsIndeterminateWriteAtOnlyOneSite() {
    history
        .addFailure(createUpdate(), Outcome.UNKNOWN)
        .addRead(AUDIT, 3, 3)
        .useSite(1)
        .addRead(AUDIT, 2, 2);
    assertViolated("P2");
  }

  @Test
  void detectsDecreasingVersionAtReplica() {
    history.addRead(REPLICA, 2, 2).addRead(REPLICA, 1, 1);
    assertViolated("P3");
  }

  @Test
  void detectsContentOfAnotherVersion() {
    history.addRead(ANY, 1, 2);
    assertViolated("P4");
  }

  @Test
  void detectsCorruptValue() {
    history.addRead(ANY, 2, Response.CORRUPT_VALUE);
    assertViolated("P4");
  }

  @Test
  void detectsFieldThatSurvivesDelete() {
    history.addWrite(Request.createDelete(KEY), 3).addRead(ANY, 3, 2);
    assertThat(history.findViolatedProperties()).containsExactly("P4");
  }

  @Test
  void detectsReadOfLaterWrite() {
    history.addRead(ANY, 3, 4).addWrite(createUpdate(), 3);
    assertViolated("P4", "P10");
  }

  @Test
  void detectsReadBelowMinimumVersion() {
    history.addCall(Request.createRead(KEY, ANY, 2), Response.createForRead(0, 0, Map.of()));
    assertViolated("P5");
  }

  @Test
  void detectsStaleLatestRead() {
    history.useSite(1).addRead(LATEST, 1, 1);
    assertViolated("P6");
  }

  @Test
  void detectsStaleMismatch() {
    history.addCall(
        createUpdate().withCondition(2), Response.createForWrite(Outcome.CONDITION_FAILED, 1, 0));
    assertViolated("P6");
  }

  @Test
  void detectsCommitDespiteMismatch() {
    history.addWrite(createUpdate().withCondition(1), 3);
    assertViolated("P7");
  }

  @Test
  void detectsInsertOverPresentRecord() {
    history.addWrite(createUpdate().withCondition(Request.IF_ABSENT), 3);
    assertViolated("P7");
  }

  @Test
  void detectsMismatchOfMatchingVersion() {
    history.addCall(
        createUpdate().withCondition(2), Response.createForWrite(Outcome.CONDITION_FAILED, 2, 0));
    assertViolated("P7");
  }

  @Test
  void detectsTwoWritesWithOneVersion() {
    history.advanceClock(-1000).addWrite(createUpdate(), 2);
    assertViolated("P8");
  }

  @Test
  void detectsTwoContentsOfOneVersion() {
    history.addFailure(createUpdate(), Outcome.UNKNOWN).addFailure(createUpdate(), Outcome.UNKNOWN);
    history.addRead(ANY, 3, 3).addRead(ANY, 3, 4);
    assertViolated("P8");
  }

  @Test
  void detectsAcknowledgedWriteThatWasAppliedTwice() {
    history.addWrite(createUpdate(), 4);
    assertViolated("P9");
  }

  @Test
  void detectsIndeterminateWriteThatWasAppliedTwice() {
    history.addFailure(createUpdate(), Outcome.UNKNOWN).addWrite(createUpdate(), 5);
    assertViolated("P9");
  }

  @Test
  void detectsPartialWrite() {
    history.addFailure(createUpdate("password"), Outcome.UNKNOWN).addRead(ANY, 3, 3);
    assertViolated("P9");
  }

  @Test
  void detectsWritesInReverseOrder() {
    history.addWrite(createUpdate(), 4).addWrite(createUpdate(), 3);
    assertViolated("P10");
  }

  @Test
  void detectsCommitsOnBothSidesOfCut() {
    history
        .addFault(Fault.Kind.CUT_SITE, 5000, 0)
        .addWrite(createUpdate(), 3)
        .useSite(1)
        .addWrite(createUpdate(), 4);
    assertViolated("P10");
  }

  @Test
  void detectsVersionThatWasReadButNeverPublished() {
    history
        .addFailure(createUpdate(), Outcome.UNKNOWN)
        .addRead(LATEST, 3, 3)
        .useSite(1)
        .addRead(AUDIT, 2, 2);
    assertViolated("P11");
  }

  @Test
  void detectsPrivacyChangeWithoutEarlierPasswordChange() {
    history.addWrite(createUpdate("password"), 3).addWrite(createUpdate("privacy"), 4);
    history.addRead(ANY, 4, Map.of(Request.WRITER_FIELD, 4L, "privacy", 4L));
    assertViolated("P12");
  }

  @Test
  void detectsDecreasingVersionInSession() {
    history.useSession(7).addRead(MONOTONIC, 2, 2).useSite(1).addRead(MONOTONIC, 1, 1);
    assertViolated("P12");
  }

  @Test
  void detectsGapAfterCheckpointCopy() {
    history.addRead(AUDIT, 2, 2).useSite(1).addCopy().addRead(AUDIT, 1, 1);
    assertViolated("P13", "P1");
  }

  @Test
  void detectsUnreadableIsolatedSite() {
    history
        .addFault(Fault.Kind.CUT_SITE, 5000, 0)
        .addFailure(Request.createRead(KEY, ANY, 0), Outcome.REFUSED);
    assertViolated("P14");
  }

  @Test
  void detectsIsolatedSiteThatCannotWrite() {
    history.addFault(Fault.Kind.CUT_SITE, 5000, 0).addFailure(PROBE, Outcome.REFUSED);
    assertViolated("F6");
  }

  @Test
  void detectsRecordThatDoesNotMove() {
    history
        .useSite(1)
        .addWrite(
            Request.createUpdate(KeyClass.TRAVEL.createKey("run", 0), List.of(), List.of()), 1);
    assertViolated("P15");
  }

  @Test
  void detectsFailoverThatGrowsWithRecordCount() {
    history
        .addWrite(PROBE, 1)
        .addFault(Fault.Kind.FAILOVER_SAMPLE, 100, 200_000)
        .addWrite(PROBE, 2);
    history
        .addFault(Fault.Kind.FAILOVER_SAMPLE, 100, 2_000_000)
        .advanceClock(300)
        .addWrite(PROBE, 3);
    assertViolated("P16");
  }

  @Test
  void detectsStaleMonotonicRead() {
    history.addRead(MONOTONIC, 1, 1);
    assertViolated("R2");
  }

  @Test
  void detectsWriteAfterItsDeadline() {
    history
        .addFailure(createUpdate(), Outcome.UNKNOWN)
        .addWrite(createUpdate(), 3)
        .addRead(ANY, 4, 3);
    assertViolated("T2");
  }

  @Test
  void detectsAppliedRefusal() {
    history.addFailure(createUpdate(), Outcome.REFUSED).addRead(ANY, 3, 3);
    assertViolated("T3", "P9");
  }

  @Test
  void detectsLostTwoSiteWrite() {
    history
        .addWrite(createUpdate().withSiteCount(2), 3)
        .addFault(Fault.Kind.DESTROY_SITE, 0, 0)
        .useSite(1)
        .addRead(AUDIT, 2, 2);
    assertViolated("T5");
  }

  @Test
  void reportsRunWithoutFaultsAuditOrEnoughCalls() {
    assertThat(HistoryChecker.findCoverageProblems(history.build()))
        .contains(
            "no fault was injected",
            "no replica was audited",
            "too few JAVA calls on hot keys succeeded: 0 reads and 2 writes of 2 calls");
  }

  @Test
  void keptHistoryGivesSameViolations(@TempDir Path directory) throws IOException {
    History original =
        history
            .addFault(Fault.Kind.KILL, 1, 0)
            .addAudit(0, 0)
            .addCopy()
            .addRead(LATEST, 1, 1)
            .build();
    Path file = directory.resolve("history.json.gz");
    original.write(file);
    assertThat(History.read(file)).isEqualTo(original);
    assertThat(HistoryChecker.findViolations(History.read(file)))
        .singleElement()
        .satisfies(
            violation ->
                assertThat(violation.calls())
                    .containsExactly(
                        original.calls().get(1).toString(), original.calls().get(2).toString()));
  }

  private void assertViolated(String... properties) {
    assertThat(history.findViolatedProperties()).containsExactlyInAnyOrder(properties);
  }
}

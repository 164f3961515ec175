package io.lineal.check.verify;

import static io.lineal.check.history.Request.Level.ANY;
import static io.lineal.check.history.Request.Level.AUDIT;
import static io.lineal.check.history.Request.Level.LATEST;
import static io.lineal.check.verify.HistoryBuilder.KEY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static io.lineal.check.verify.RebuiltTimeline.VERSION_STEP;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Request;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site 0 is taken over. Call 1 is its write of version 1. */
final class TakeoverHistoryTest {
  private final HistoryBuilder history = new HistoryBuilder().addWrite(createUpdate(), 1);

  @Test
  void acceptsLossOfWriteInTheReportedRange() {
    history.addLostRange().addWrite(createUpdate(), 2).addRead(LATEST, 2, 2);
    takeOverSite()
        .addRead(LATEST, 1, 1)
        .addWrite(createUpdate().withCondition(1), VERSION_STEP + 2)
        .addRead(AUDIT, VERSION_STEP + 2, 5);

    assertThat(history.findViolatedProperties()).isEmpty();
    assertThat(SiteCheck.countCalls(history.build()))
        .containsEntry("acknowledged_writes_in_the_lost_range", 1L);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 2"})
  void acceptsScanThatKeepsOrLosesWriteInTheReportedRange(long version, long writerId) {
    history.addLostRange().addWrite(createUpdate(), 2);
    takeOverSite().addRead(AUDIT, VERSION_STEP + version, writerId);

    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void acceptsCallsOfCutOffSiteAfterTheTakeover() {
    history.addLostRange().addFault(Fault.Kind.CUT_SITE, 60_000, 0);
    takeOverSite().addWrite(createUpdate(), VERSION_STEP + 2);
    history.useSite(0).addRead(LATEST, 1, 1).addWrite(createUpdate(), 2);
    history.useSite(1).addRead(AUDIT, VERSION_STEP + 2, 2);

    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void detectsLossOfWriteThatSurvivorHadApplied() {
    history.addLostRange().addWrite(createUpdate(), 2).useSite(2).addRead(ANY, 2, 2);
    takeOverSite().addWrite(createUpdate(), VERSION_STEP + 2);

    assertThat(history.findViolatedProperties()).contains("P26");
  }

  @Test
  void detectsLossOfWriteForTwoSites() {
    history.addLostRange().addWrite(createUpdate().withSiteCount(2), 2);
    takeOverSite().addRead(AUDIT, VERSION_STEP + 2, 1);

    assertThat(history.findViolatedProperties()).contains("P26");
  }

  @Test
  void detectsLossOfWriteBeforeTheReportedRange() {
    history.addWrite(createUpdate(), 2).addLostRange();
    takeOverSite().addRead(AUDIT, 1, 1);

    assertThat(history.findViolatedProperties()).contains("P1");
  }

  @Test
  void detectsLossOfVersionThatSurvivorReadAtTheMaster() {
    history.addLostRange().addWrite(createUpdate(), 2).useSite(2).addRead(LATEST, 2, 2);
    takeOverSite().addRead(LATEST, 1, 1);

    assertThat(history.findViolatedProperties()).contains("P6");
  }

  @Test
  void detectsReuseOfLostVersion() {
    history.addLostRange().addWrite(createUpdate(), 2);
    takeOverSite().addWrite(createUpdate(), 2);

    assertThat(history.findViolatedProperties()).contains("P8");
  }

  @Test
  void detectsVersionWithTwoValuesAtSurvivors() {
    history.addLostRange();
    takeOverSite().addWrite(createUpdate(), VERSION_STEP + 2).addRead(ANY, VERSION_STEP + 2, 2);
    history.useSite(2).addRead(ANY, VERSION_STEP + 2, 1);

    assertThat(history.findViolatedProperties()).containsExactly("P8");
  }

  @Test
  void detectsImportFromTheLostSiteAfterTheTakeover() {
    history.addLostRange();
    takeOverSite().useSite(0).addWrite(createUpdate(), 2);
    history.useSite(1).addRead(AUDIT, VERSION_STEP + 3, 2);

    assertThat(history.findViolatedProperties()).contains("P4");
  }

  @Test
  void detectsWrongContentAtTheLostSite() {
    history.addWrite(createUpdate(), 2).addLostRange();
    takeOverSite().useSite(0).addRead(LATEST, 2, 1);

    assertThat(history.findViolatedProperties()).containsExactly("P4");
  }

  @Test
  void detectsConditionOnLostVersionThatHolds() {
    history.addLostRange().addWrite(createUpdate(), 2);
    takeOverSite()
        .addWrite(createUpdate(), VERSION_STEP + 2)
        .addWrite(createUpdate().withCondition(2), VERSION_STEP + 3);

    assertThat(history.findViolatedProperties()).containsExactly("P7");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 1"})
  void exemptsHashCommandsOfTheLostSiteOnly(int site, int expectedViolationCount) {
    history.addLostRange().useSite(site).addHashCall("HSET password a", Outcome.OK, "1");
    takeOverSite().addHashCall("HLEN", Outcome.OK, "0");

    assertThat(history.findViolatedProperties()).hasSize(expectedViolationCount);
  }

  @Test
  void detectsRefusalAfterTheTakeoverExceptOfMoveToTheLostSite() {
    takeOverSite()
        .addFailure(Request.createMove(KEY, 0), Outcome.REFUSED)
        .addFailure(createUpdate(), Outcome.REFUSED);

    assertThat(history.findViolatedProperties()).containsExactly("P26");
  }

  @Test
  void detectsSlowTakeover() {
    history.addFault(Fault.Kind.TAKE_OVER_SITE, 30_001, 0);

    assertThat(history.findViolatedProperties()).containsExactly("P26");
  }

  @Test
  void detectsAnswerOfRetiredSite() {
    takeOverSite().useSite(0).addFault(Fault.Kind.RETIRED_SITE, 5000, 0).addRead(ANY, 1, 1);

    assertThat(history.findViolatedProperties()).containsExactly("P26");
  }

  private HistoryBuilder takeOverSite() {
    return history
        .useSite(0)
        .addFault(Fault.Kind.TAKE_OVER_SITE, 500, 0)
        .advanceClock(1000)
        .useSite(1);
  }
}

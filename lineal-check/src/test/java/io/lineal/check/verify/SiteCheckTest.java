package io.lineal.check.verify;

import static io.lineal.check.history.Request.Level.ANY;
import static io.lineal.check.history.Request.Level.AUDIT;
import static io.lineal.check.history.Request.Level.LATEST;
import static io.lineal.check.verify.HistoryBuilder.KEY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static io.lineal.check.verify.RebuiltTimeline.VERSION_STEP;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site 0 is drained or lost. Call 1 is its write of version 1, which site 1 reads in call 2. */
final class SiteCheckTest {
  private final HistoryBuilder history =
      new HistoryBuilder().addWrite(createUpdate(), 1).useSite(1).addRead(ANY, 1, 1).useSite(0);

  @Test
  void acceptsOneMovePerDrainAndRefusalsThatInvolveTheDrainedSite() {
    drainAndSwitchOff()
        .addWrite(createUpdate(), 3)
        .addFailure(Request.createMove(KEY, 0), Outcome.REFUSED)
        .useSite(0)
        .addFailure(createUpdate(), Outcome.REFUSED);

    assertThat(history.findViolatedProperties()).isEmpty();
    assertThat(SiteCheck.countCalls(history.build()))
        .containsEntry("writes_while_switched_off", 1L);
  }

  @Test
  void detectsRefusalWhileDrainedSiteIsOff() {
    drainAndSwitchOff().addFailure(createUpdate(), Outcome.REFUSED);
    assertThat(history.findViolatedProperties()).containsExactly("M6");
  }

  @Test
  void detectsDrainThatTakesTwoVersions() {
    drainAndSwitchOff().addWrite(createUpdate(), 4);
    assertThat(history.findViolatedProperties()).contains("P9");
  }

  @Test
  void acceptsLossOfUnshippedWrite() {
    history.addWrite(createUpdate(), 2).addRead(LATEST, 2, 3);
    destroyAndRebuild()
        .addRead(LATEST, VERSION_STEP + 1, 1)
        .addWrite(createUpdate().withCondition(VERSION_STEP + 1), VERSION_STEP + 2)
        .addRead(AUDIT, VERSION_STEP + 2, 6);

    assertThat(history.findViolatedProperties()).isEmpty();
    assertThat(SiteCheck.countCalls(history.build()))
        .containsEntry("acknowledged_writes_lost_with_the_site", 1L);
  }

  @Test
  void detectsLossOfMultiSiteWrite() {
    history.addWrite(createUpdate().withSiteCount(2), 2);
    destroyAndRebuild().addRead(AUDIT, VERSION_STEP + 1, 1);
    assertThat(history.findViolatedProperties()).contains("T5");
  }

  @Test
  void detectsLossOfWriteThatAnotherSiteHad() {
    history.addWrite(createUpdate(), 2).useSite(1).addRead(ANY, 2, 3).useSite(0);
    destroyAndRebuild().addWrite(createUpdate(), VERSION_STEP + 2);
    assertThat(history.findViolatedProperties()).contains("F8");
  }

  @Test
  void detectsLossOfWriteAfterTheRebuild() {
    destroyAndRebuild()
        .addWrite(createUpdate(), VERSION_STEP + 2)
        .addRead(AUDIT, VERSION_STEP + 1, 1);
    assertThat(history.findViolatedProperties()).contains("P1");
  }

  @Test
  void detectsLossAtSiteThatKeptItsQueue() {
    history.addWrite(createUpdate(), 2);
    createRebuildHistory().addRead(AUDIT, VERSION_STEP + 1, 1);
    assertThat(history.findViolatedProperties()).contains("F8");
  }

  @Test
  void detectsReuseOfLostVersion() {
    history.addWrite(createUpdate(), 2);
    destroyAndRebuild().addWrite(createUpdate(), 2);
    assertThat(history.findViolatedProperties()).contains("P8");
  }

  @Test
  void detectsConditionFromBeforeTheRebuildThatHolds() {
    destroyAndRebuild().addWrite(createUpdate().withCondition(1), VERSION_STEP + 2);
    assertThat(history.findViolatedProperties()).contains("P7");
  }

  @Test
  void detectsRebuiltSiteThatCannotWrite() {
    Request probe = Request.createUpdate(KeyClass.PROBE.createKey("run", 0), List.of(), List.of());
    destroyAndRebuild().addFailure(probe, Outcome.REFUSED);
    assertThat(history.findViolatedProperties()).containsExactly("F8");
  }

  private HistoryBuilder drainAndSwitchOff() {
    return history
        .addFault(Fault.Kind.DRAIN_SITE, 500, 0)
        .advanceClock(1000)
        .addFault(Fault.Kind.SWITCH_OFF_SITE, 10_000, 0)
        .useSite(1);
  }

  private HistoryBuilder destroyAndRebuild() {
    history.addFault(Fault.Kind.DESTROY_SITE, 500, 0).advanceClock(1000);
    return createRebuildHistory();
  }

  private HistoryBuilder createRebuildHistory() {
    return history.addFault(Fault.Kind.REBUILD_SITE, 500, 0).advanceClock(1000);
  }
}

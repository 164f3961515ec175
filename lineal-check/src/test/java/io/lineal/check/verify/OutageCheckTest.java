package io.lineal.check.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A disk at site 0 is full during the first 10 s. Each call takes 1 s. */
final class OutageCheckTest {
  private final HistoryBuilder history =
      new HistoryBuilder().addFault(Fault.Kind.FULL_DISK, 10_000, 0);

  @ParameterizedTest
  @EnumSource(names = {"PROBE", "COLD", "REPLICATED"})
  void detectsAGapAboveTheLimit(KeyClass keyClass) {
    Request write = createWrite(keyClass, "0-0-0");
    history.addWrite(write, 1).advanceClock(1001).addWrite(write, 2);
    assertThat(history.findViolatedProperties()).containsExactly("P22");
  }

  @Test
  void acceptsAGapAtTheLimit() {
    Request write = createWrite(KeyClass.PROBE, "0-0-0");
    history.addWrite(write, 1).advanceClock(1000).addWrite(write, 2);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void detectsAGapThatNeverEnds() {
    Request write = createWrite(KeyClass.PROBE, "0-0-0");
    history.addWrite(write, 1).advanceClock(5000).addFailure(write, Outcome.REFUSED);
    assertThat(history.findViolatedProperties()).containsExactly("P22");
  }

  @Test
  void detectsAGapBetweenColdKeysWhileAnotherPartitionIsWritten() {
    history.addWrite(createWrite(KeyClass.COLD, "0-0-0"), 1);
    history.addWrite(createWrite(KeyClass.COLD, "0-1-0"), 1);
    history.addWrite(createWrite(KeyClass.COLD, "0-1-1"), 1);
    history.addWrite(createWrite(KeyClass.COLD, "0-0-1"), 1);
    assertThat(history.findViolatedProperties()).containsExactly("P22");
  }

  @Test
  void acceptsAGapInARunWithOtherFaults() {
    Request write = createWrite(KeyClass.PROBE, "0-0-0");
    history.addFault(Fault.Kind.KILL, 1000, 0);
    history.addWrite(write, 1).advanceClock(5000).addWrite(write, 2);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  private static Request createWrite(KeyClass keyClass, String suffix) {
    return Request.createUpdate(keyClass.createKey("run", suffix), List.of(), List.of());
  }
}

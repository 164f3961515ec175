package io.lineal.check.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.cluster.fault.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site 0 has no majority of queue nodes from 1 s to 5 s. */
final class MajorityCheckTest {
  private static final Request WRITE =
      Request.createUpdate(KeyClass.PROBE.createKey("run", "0-0-0"), List.of(), List.of());

  private final HistoryBuilder history =
      new HistoryBuilder().advanceClock(1000).addFault(Fault.Kind.NO_QUEUE_MAJORITY, 4000, 0);

  @Test
  void detectsAWriteThatAMinorityCommitted() {
    assertThat(history.addWrite(WRITE, 1).findViolatedProperties()).containsExactly("P1");
  }

  @Test
  void acceptsWritesThatOverlapEitherEndOfTheOutage() {
    history.advanceClock(-100).addWrite(WRITE, 1).advanceClock(3000).addWrite(WRITE, 2);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void acceptsAWriteAtAnotherSite() {
    assertThat(history.useSite(1).addWrite(WRITE, 1).findViolatedProperties()).isEmpty();
  }
}

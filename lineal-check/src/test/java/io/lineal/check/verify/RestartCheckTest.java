package io.lineal.check.verify;

import static io.lineal.check.verify.HistoryBuilder.KEY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Request;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The node of site 0 restarts during the first 10 s. */
final class RestartCheckTest {
  private final HistoryBuilder history =
      new HistoryBuilder().addFault(Fault.Kind.ROLLING_RESTART, 10_000, 0);

  @ParameterizedTest
  @EnumSource(names = {"REFUSED", "UNKNOWN", "NO_REPLY"})
  void detectsAFailureAtAnotherNode(Outcome outcome) {
    history.advanceClock(5000).useSite(1).addFailure(createUpdate(), outcome);
    assertThat(history.findViolatedProperties()).containsExactly("P20");
  }

  @Test
  void detectsAFailureBeforeTheBalancerHasRemovedTheNode() {
    history.advanceClock(900).addFailure(createUpdate(), Outcome.NO_REPLY);
    assertThat(history.findViolatedProperties()).containsExactly("P20");
  }

  @Test
  void detectsAFailureOnceTheNodeIsReady() {
    history
        .advanceClock(10_001)
        .addFailure(Request.createRead(KEY, Request.Level.ANY, 0), Outcome.REFUSED);
    assertThat(history.findViolatedProperties()).containsExactly("P20");
  }

  @Test
  void acceptsAFailureAtTheRemovedNode() {
    history.advanceClock(1100).addFailure(createUpdate(), Outcome.REFUSED);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void acceptsAFailureInARunWithOtherFaults() {
    history.useSite(1).addFault(Fault.Kind.KILL, 1000, 0);
    history.addFailure(createUpdate(), Outcome.REFUSED);
    assertThat(history.findViolatedProperties()).isEmpty();
  }
}

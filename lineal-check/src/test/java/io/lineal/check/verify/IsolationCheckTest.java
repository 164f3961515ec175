package io.lineal.check.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P14: 20 reads succeed during a cut, and then some fail. */
final class IsolationCheckTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @BeforeEach
  void readDuringACut() {
    history.addWrite(HistoryBuilder.createUpdate(), 1).addFault(Fault.Kind.CUT_SITE, 100_000, 0);
    for (int count = 0; count < 20; count++) {
      history.addRead(Level.ANY, 1, 1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED, UNREACHABLE",
    "REFUSED, overloaded",
    "REFUSED, TRYAGAIN",
    "NO_REPLY, IOException"
  })
  void detectsOneFailureThatIsNoTimeout(Outcome outcome, String detail) {
    addFailedRead(outcome, detail, 500);

    assertThat(history.findViolatedProperties()).containsExactly("P14");
  }

  @ParameterizedTest
  @CsvSource({"DEADLINE_EXCEEDED, 500", "deadline_exceeded, 500", "TRYAGAIN, 2000", "MOVED, 500"})
  void acceptsOneTimeoutOrRedirect(String detail, long durationMillis) {
    addFailedRead(Outcome.REFUSED, detail, durationMillis);

    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void detectsTimeoutsOfMoreThanATenthOfTheReads() {
    for (int count = 0; count < 3; count++) {
      addFailedRead(Outcome.REFUSED, "DEADLINE_EXCEEDED", 2000);
    }

    assertThat(history.findViolatedProperties()).containsExactly("P14");
  }

  private void addFailedRead(Outcome outcome, String detail, long durationMillis) {
    history.addCall(
        Request.createRead(HistoryBuilder.KEY, Level.ANY, 0),
        Response.createFailure(outcome, detail),
        durationMillis);
  }
}

package io.lineal.check.verify;

import static io.lineal.check.history.Request.Level.ANY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Call;
import io.lineal.check.history.Response.Outcome;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class AccessCheckTest {
  private final HistoryBuilder history = new HistoryBuilder();
  private final AccessCheck check = new AccessCheck();

  @Test
  void detectsExcludedField() {
    history.addRead(ANY, 1, Map.of("email", 1L, AccessCheck.EXCLUDED_FIELD, 1L));
    history.build().calls().forEach(check::addCall);
    assertThat(check.getViolations()).extracting(Violation::property).containsExactly("P21");
  }

  @Test
  void detectsServedWrite() {
    history.addWrite(createUpdate("email"), 2).build().calls().forEach(check::addCall);
    assertThat(check.getViolations()).extracting(Violation::property).containsExactly("P21");
  }

  @Test
  void acceptsFailedWriteAndNamesUncoveredInterfaces() {
    history.addFailure(createUpdate("email"), Outcome.UNKNOWN).addRead(ANY, 1, Map.of("email", 1L));
    history.build().calls().forEach(check::addCall);
    check.addDeniedWrite(Call.Protocol.JAVA);

    assertThat(check.getViolations()).isEmpty();
    assertThat(check.findCoverageProblems()).hasSize(2).noneMatch(text -> text.contains("JAVA"));
  }
}

package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/** P7: a write commits only if its condition holds, and reports a mismatch only if it does not. */
final class ConditionCheck {
  private final Timeline timeline;
  private final Consumer<Violation> violations;

  ConditionCheck(Timeline timeline, Consumer<Violation> violations) {
    this.timeline = timeline;
    this.violations = violations;
  }

  void checkKey() {
    timeline
        .getResolvedCandidates()
        .forEach((version, candidate) -> checkCommit(candidate.write(), version));
    for (Call call : timeline.getVersionedCalls()) {
      if (call.isAcknowledgedWrite()) {
        checkCommit(call, call.getVersion());
      } else if (call.response().outcome() == Response.Outcome.CONDITION_FAILED
          && evaluateCondition(call, call.getVersion()).orElse(false)) {
        violations.accept(
            Violation.of("P7", "a condition failed at a version that satisfies it", call));
      } else if (call.response().outcome() == Response.Outcome.UNCHANGED
          && call.request().operation() != Request.Operation.MOVE
          && timeline.findPresence(call.getVersion()).orElse(false)) {
        violations.accept(Violation.of("P1", "a write left a present record unchanged", call));
      }
    }
  }

  private void checkCommit(Call write, long version) {
    if (!evaluateCondition(write, version - 1).orElse(true)) {
      violations.accept(
          Violation.of(
              "P7",
              String.format(
                  Locale.ROOT,
                  "a write holds version %d, but the one before does not satisfy its condition",
                  version),
              write));
    }
  }

  /** Returns empty if the history does not determine the result. */
  private Optional<Boolean> evaluateCondition(Call write, long version) {
    long condition = write.request().condition();
    if (condition == Request.IF_ABSENT || condition == Request.IF_PRESENT) {
      return timeline
          .findPresence(version)
          .map(present -> present == (condition == Request.IF_PRESENT));
    }
    return Optional.of(condition == Request.UNCONDITIONAL || condition == version);
  }
}

package io.lineal.check.verify;

import io.lineal.check.history.KeyedCall;
import io.lineal.check.history.KeyedCall.Answer;
import io.lineal.check.history.KeyedCall.Attempt;
import io.lineal.check.history.KeyedCall.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** P33: checks the keyed increments of one counter. */
public final class IdempotencyCheck {
  private static final String PROPERTY = "P33";
  private static final long VALIDITY_MILLIS = 60_000;

  private IdempotencyCheck() {}

  /**
   * Returns the violations among {@code calls}, which left the counter at {@code finalValue}.
   *
   * @param lossMillis a key that was created before this time may have been lost with its site
   */
  public static List<Violation> checkCounter(
      List<KeyedCall> calls, long finalValue, long lossMillis) {
    List<Violation> violations = new ArrayList<>();
    Map<Long, KeyedCall> callsBySum = new HashMap<>();
    long unknownCount = 0;
    for (KeyedCall call : calls) {
      Answer result = call.findResult();
      for (Attempt attempt : call.attempts()) {
        findProblem(call, attempt, lossMillis)
            .ifPresent(problem -> violations.add(createViolation(problem, call)));
      }
      if (result == null) {
        unknownCount++;
      } else if (result.kind() == Kind.APPLIED) {
        KeyedCall other = callsBySum.put(result.number(), call);
        if (other != null) {
          violations.add(createViolation("two writes got the same sum", other, call));
        }
      }
    }
    if (finalValue < callsBySum.size() || finalValue > callsBySum.size() + unknownCount) {
      violations.add(
          createViolation(
              String.format(
                  Locale.ROOT,
                  "the counter %s is %d after %d applied increments and %d with no result",
                  calls.getFirst().key(),
                  finalValue,
                  callsBySum.size(),
                  unknownCount)));
    }
    return violations;
  }

  private static Optional<String> findProblem(KeyedCall call, Attempt attempt, long lossMillis) {
    Answer answer = attempt.answer();
    Answer result = call.findResult();
    return Optional.ofNullable(
        switch (answer.kind()) {
          case APPLIED, CONDITION_FAILED ->
              attempt.hasOtherAmount()
                  ? "a different request with the same key got a result"
                  : answer.equals(result) ? null : "a repeat got another result than the first";
          case KEY_REUSED ->
              attempt.hasOtherAmount() ? null : "a repeat was taken for another request";
          // T9: a copy to a standby keeps only the results of applied writes.
          case KEY_EXPIRED ->
              result != null
                      && result.kind() == Kind.APPLIED
                      && call.createdMillis() > lossMillis
                      && attempt.endMillis() - call.createdMillis() < VALIDITY_MILLIS
                  ? "a key was forgotten within 60 s"
                  : null;
          case REFUSED -> "an attempt was reported as refused, and not as an unknown outcome";
          case UNKNOWN -> null;
        });
  }

  private static Violation createViolation(String description, KeyedCall... calls) {
    return new Violation(PROPERTY, description, Stream.of(calls).map(KeyedCall::toString).toList());
  }
}

package io.lineal.check.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.KeyedCall;
import io.lineal.check.history.KeyedCall.Answer;
import io.lineal.check.history.KeyedCall.Attempt;
import io.lineal.check.history.KeyedCall.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IdempotencyCheckTest {
  private static final long CREATED_MILLIS = 1000;
  private static final Answer SUM_ONE = new Answer(Kind.APPLIED, 1);
  private static final Answer FAILED = new Answer(Kind.CONDITION_FAILED, 1);
  private static final Answer EXPIRED = Answer.of(Kind.KEY_EXPIRED);

  @Test
  void acceptsEqualResultsAndEitherOutcomeOfAWriteWithoutOne() {
    KeyedCall applied = createCall(Answer.of(Kind.UNKNOWN), SUM_ONE, SUM_ONE);
    applied.attempts().add(new Attempt("", true, CREATED_MILLIS, Answer.of(Kind.KEY_REUSED)));
    applied.attempts().add(new Attempt("", false, CREATED_MILLIS + 60_000, EXPIRED));
    KeyedCall[] calls = {applied, createCall(FAILED, FAILED), createCall(Answer.of(Kind.UNKNOWN))};

    assertThat(findProblems(1, calls)).isEmpty();
    assertThat(findProblems(2, calls)).isEmpty();
  }

  @Test
  void findsAnIncrementThatIsLostOrAppliedTwice() {
    assertThat(findProblems(0, createCall(SUM_ONE))).singleElement().asString().contains("is 0");
    assertThat(findProblems(2, createCall(SUM_ONE))).singleElement().asString().contains("is 2");
    assertThat(findProblems(1, createCall(FAILED))).singleElement().asString().contains("is 1");
    assertThat(findProblems(1, createCall(SUM_ONE), createCall(SUM_ONE)))
        .containsExactly("two writes got the same sum");
  }

  @Test
  void findsEachWrongAnswerToARepeat() {
    for (Answer answer :
        List.of(FAILED, EXPIRED, Answer.of(Kind.KEY_REUSED), Answer.of(Kind.REFUSED))) {
      assertThat(findProblems(1, createCall(SUM_ONE, answer))).as(answer.toString()).hasSize(1);
    }
    KeyedCall reused = createCall(SUM_ONE);
    reused.attempts().add(new Attempt("", true, CREATED_MILLIS, SUM_ONE));

    assertThat(findProblems(1, reused)).hasSize(1);
  }

  @Test
  void allowsAKeyFromBeforeALossToExpireEarly() {
    List<KeyedCall> calls = List.of(createCall(SUM_ONE, EXPIRED));

    assertThat(IdempotencyCheck.checkCounter(calls, 1, CREATED_MILLIS + 1)).isEmpty();
  }

  private static KeyedCall createCall(Answer... answers) {
    KeyedCall call = new KeyedCall("counter", "key", CREATED_MILLIS, /* version= */ null);
    for (Answer answer : answers) {
      call.attempts().add(new Attempt("", false, CREATED_MILLIS + 59_000, answer));
    }
    return call;
  }

  private static List<String> findProblems(long finalValue, KeyedCall... calls) {
    return IdempotencyCheck.checkCounter(List.of(calls), finalValue, /* lossMillis= */ 0).stream()
        .map(Violation::description)
        .toList();
  }
}

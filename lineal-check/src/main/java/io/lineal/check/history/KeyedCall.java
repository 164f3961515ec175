package io.lineal.check.history;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * An increment by 1 with an idempotency key, and the answers to its attempts.
 *
 * @param version the version that its condition names, or null
 */
public record KeyedCall(
    String key,
    String idempotencyKey,
    long createdMillis,
    @Nullable Long version,
    List<Attempt> attempts) {
  /** What an answer says. */
  public enum Kind {
    APPLIED,
    CONDITION_FAILED,
    KEY_REUSED,
    KEY_EXPIRED,
    UNKNOWN,
    /** A definite refusal, which a keyed write must never get. */
    REFUSED
  }

  /** {@code number} is the sum of an applied write, or the version of a failed condition. */
  public record Answer(Kind kind, long number) {
    public static Answer of(Kind kind) {
      return new Answer(kind, 0);
    }

    public boolean isResult() {
      return kind == Kind.APPLIED || kind == Kind.CONDITION_FAILED;
    }
  }

  /** {@code hasOtherAmount} marks a different request that reuses the idempotency key. */
  public record Attempt(String route, boolean hasOtherAmount, long endMillis, Answer answer) {}

  public KeyedCall(String key, String idempotencyKey, long createdMillis, @Nullable Long version) {
    this(key, idempotencyKey, createdMillis, version, new CopyOnWriteArrayList<>());
  }

  /** Returns the first answer that is a result, or null. */
  public @Nullable Answer findResult() {
    return attempts.stream().map(Attempt::answer).filter(Answer::isResult).findFirst().orElse(null);
  }
}

package io.lineal.client;

import org.jspecify.annotations.Nullable;

/**
 * The write was applied once or not at all. Its deadline has passed, so it cannot overwrite a write
 * that starts now (T2), and a {@code LATEST} read shows the outcome. With an {@link
 * IdempotencyKey}, a repeat returns it.
 */
public final class UnknownOutcomeException extends LinealException {
  private static final long serialVersionUID = 1;

  private final @Nullable RefusedException refusal;

  public UnknownOutcomeException() {
    super("the timeout expired and the write may have been applied; read the latest version");
    this.refusal = null;
  }

  private UnknownOutcomeException(RefusedException refusal) {
    super(describeRefusedAttempt(String.valueOf(refusal.getMessage())));
    this.refusal = refusal;
  }

  /** T3: a refusal says nothing about another call with the same idempotency key. */
  static Throwable forKeyedWrite(Throwable failure) {
    return unwrap(failure) instanceof RefusedException refusal && refusal.concernsOnlyAttempt()
        ? new UnknownOutcomeException(refusal)
        : failure;
  }

  /** For a front end: returns the message for a keyed write that was refused for {@code cause}. */
  public static String describeRefusedAttempt(String cause) {
    return "this attempt was refused, but another with its idempotency key may be applied: "
        + cause;
  }

  /**
   * Returns why this call of a write with an idempotency key was not applied, or null if it may
   * have been. If every call with the key has a refusal, the write was not and will not be applied.
   */
  public @Nullable RefusedException getRefusal() {
    return refusal;
  }
}

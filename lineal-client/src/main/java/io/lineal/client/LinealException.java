package io.lineal.client;

import java.util.concurrent.CompletionException;

/** The failure of an operation. It is an ordinary result under load, so it has no stack trace. */
public abstract sealed class LinealException extends RuntimeException
    permits ConditionFailedException, RefusedException, UnknownOutcomeException {
  private static final long serialVersionUID = 1;

  LinealException(String message) {
    super(message, null, false, false);
  }

  /** Removes the {@link CompletionException} that a dependent stage of a future adds. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}

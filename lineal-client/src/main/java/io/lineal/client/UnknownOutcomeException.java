package io.lineal.client;

/**
 * The write was applied once or not at all. Its deadline has passed, so it cannot overwrite a write
 * that starts now (T2), and a {@code LATEST} read shows the outcome.
 */
public final class UnknownOutcomeException extends LinealException {
  private static final long serialVersionUID = 1;

  public UnknownOutcomeException() {
    super("the timeout expired and the write may have been applied; read the latest version");
  }
}

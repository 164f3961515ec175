package io.lineal.check.load;

/** The identity of a call lacks a right. Only {@link AccessProbe} expects that. */
final class AccessDeniedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  AccessDeniedException(String reply) {
    super("access was denied: " + reply);
  }
}

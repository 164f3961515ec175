package io.lineal.security;

/** A request was refused, and not executed, because of who sent it. */
public abstract sealed class AccessException extends RuntimeException
    permits AuthenticationException, AuthorizationException {
  private static final long serialVersionUID = 1;

  AccessException(String message) {
    super(message, null, false, false);
  }
}

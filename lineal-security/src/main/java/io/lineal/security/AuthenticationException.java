package io.lineal.security;

/** A request has no valid credential. */
public final class AuthenticationException extends AccessException {
  private static final long serialVersionUID = 1;

  public AuthenticationException(String message) {
    super(message);
  }
}

package io.lineal.security;

/** A request exceeds the rights of its identity. */
public final class AuthorizationException extends AccessException {
  private static final long serialVersionUID = 1;

  AuthorizationException(String message) {
    super(message);
  }
}

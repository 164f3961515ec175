package io.lineal.client;

/** A session token is corrupt, has an unsupported format, or was issued by another cluster. */
public final class InvalidTokenException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  InvalidTokenException(String cause) {
    super("invalid session token: " + cause);
  }
}

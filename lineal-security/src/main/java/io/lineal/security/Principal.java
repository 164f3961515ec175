package io.lineal.security;

/** The authenticated sender of a connection's requests. Thread-safe. */
@FunctionalInterface
public interface Principal {
  /** A node, or any client of a cluster without security. */
  Principal UNRESTRICTED = () -> AccessPolicy.UNRESTRICTED;

  /**
   * Returns the current policy. Callers ask for each request, so that a change reaches open
   * connections.
   *
   * @throws AuthenticationException if the identity has expired or was removed
   */
  AccessPolicy getPolicy();
}

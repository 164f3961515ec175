package io.lineal.security;

/** The authenticated sender of a connection's requests. Thread-safe. */
@FunctionalInterface
public interface Principal {
  /** A node's own requests, or any client of a cluster without security. */
  Principal UNRESTRICTED = new Fixed(AccessPolicy.UNRESTRICTED);

  /** A node, whose rights are all and never change. */
  record Fixed(AccessPolicy policy) implements Principal {
    @Override
    public AccessPolicy getPolicy() {
      return policy;
    }
  }

  /**
   * Returns the current policy. Callers ask for each request, so that a change reaches open
   * connections.
   *
   * @throws AuthenticationException if the identity has expired or was removed
   */
  AccessPolicy getPolicy();
}

package io.lineal.frontend.redis;

import io.lineal.client.ReadOptions;
import io.lineal.security.AccessPolicy;
import io.lineal.security.AuthenticationException;
import io.lineal.security.Authenticator;
import io.lineal.security.Principal;
import io.lineal.security.audit.Origin;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What handshake commands have set on one connection. Confined to its event loop. */
final class ConnectionState {
  /** Every stock client can name its connections, but few can send a command on each of them. */
  private static final Map<String, ReadOptions> READ_OPTIONS_BY_NAME_SUFFIX =
      Map.of(
          ":any", ReadOptions.ANY,
          ":monotonic", ReadOptions.MONOTONIC,
          ":latest", ReadOptions.LATEST);

  private static final String BULK_NAME_SUFFIX = ":bulk";

  /** The user name that clients send when they were given only a password. */
  static final String DEFAULT_USER = "default";

  private final long id;
  private final boolean readsLatest;
  private final @Nullable Authenticator authenticator;
  private final Origin origin;
  private final Runnable onAuthentication;
  private Principal principal;
  private String name = "";
  private boolean resp3;
  private boolean bulk;
  private CompletableFuture<?> lastScan = CompletableFuture.completedFuture(true);
  private ReadOptions readOptions = ReadOptions.DEFAULT;

  /**
   * Creates a state that needs {@link #authenticate}, unless {@code authenticator} is null.
   *
   * @param readsLatest true if the cluster requires {@code LATEST} of all Redis reads
   * @param onAuthentication runs before a valid token takes effect
   */
  ConnectionState(
      long id,
      boolean readsLatest,
      @Nullable Authenticator authenticator,
      Origin origin,
      Runnable onAuthentication) {
    this.onAuthentication = onAuthentication;
    this.authenticator = authenticator;
    this.origin = origin;
    this.principal =
        authenticator == null
            ? Principal.UNRESTRICTED
            : () -> {
              throw authenticator.refuseMissingToken(
                  origin, "Authentication required; send AUTH with a token");
            };
    this.id = id;
    this.readsLatest = readsLatest;
  }

  long getId() {
    return id;
  }

  String getName() {
    return name;
  }

  void setName(String newName) {
    if (!newName.matches("[!-~]{0,256}")) {
      throw new IllegalArgumentException(
          "a client name has at most 256 printable ASCII characters, and no space");
    }
    name = newName;
    String suffix = name.substring(Math.max(name.lastIndexOf(':'), 0)).toLowerCase(Locale.ROOT);
    readOptions = READ_OPTIONS_BY_NAME_SUFFIX.getOrDefault(suffix, ReadOptions.DEFAULT);
    bulk = suffix.equals(BULK_NAME_SUFFIX);
  }

  /**
   * Returns true if the client has declared that it awaits every reply without a timeout. Its
   * commands may then wait for any time before they start.
   */
  boolean isBulk() {
    return bulk;
  }

  CompletableFuture<?> getLastScan() {
    return lastScan;
  }

  /** Keeps only the end of {@code scan}, and not its reply. */
  void setLastScan(CompletableFuture<?> scan) {
    lastScan = scan.handle((_, _) -> true);
  }

  boolean isResp3() {
    return resp3;
  }

  void setResp3(boolean enabled) {
    resp3 = enabled;
  }

  Principal getPrincipal() {
    return principal;
  }

  /** Throws {@link AuthenticationException} unless the connection has a valid identity. */
  AccessPolicy getPolicy() {
    return principal.getPolicy();
  }

  /**
   * Returns false, and keeps the previous identity, if {@code token} is not that of {@code user}.
   */
  boolean authenticate(String user, String token) {
    if (authenticator == null) {
      throw new IllegalArgumentException("this node has no authentication configured");
    }
    try {
      Principal candidate = authenticator.authenticateConnection(token, origin);
      String identityName = candidate.getPolicy().getName();
      if (!user.equals(DEFAULT_USER) && !user.equalsIgnoreCase(identityName)) {
        authenticator.logFailure(identityName, origin, "wrong_user_name");
        return false;
      }
      onAuthentication.run();
      principal = candidate;
      return true;
    } catch (AuthenticationException _) {
      return false;
    }
  }

  /** Returns the options that the client has chosen for the commands that name no level. */
  ReadOptions getReadOptions() {
    return readOptions;
  }

  /** Returns true if the operator requires {@code LATEST} of Redis reads. For any thread. */
  boolean isLatestRequired(AccessPolicy policy) {
    return readsLatest || policy.isReadingLatest();
  }
}

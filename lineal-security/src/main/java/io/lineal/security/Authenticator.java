package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.security.audit.AuditEvent;
import io.lineal.security.audit.AuditLog;
import io.lineal.security.audit.Origin;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps tokens to the service identities of one file, and logs each failure. Thread-safe. */
public final class Authenticator {
  private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);

  private final Path file;
  private final AuditLog auditLog;
  private List<Identity> identities = List.of();

  /** The identities that have not expired, by token hash. */
  private volatile Map<String, Grant> grants = Map.of();

  Authenticator(Path file, AuditLog auditLog) {
    this.file = file;
    this.auditLog = auditLog;
    reloadIdentities();
  }

  /** Follows the changes of one identity for one connection. */
  private final class TokenPrincipal implements Principal {
    private final Origin origin;
    private AccessPolicy policy; // Its fields are final, so a race only repeats an allocation.
    private volatile boolean isRemovalLogged;

    TokenPrincipal(AccessPolicy policy, Origin origin) {
      this.policy = policy;
      this.origin = origin;
    }

    @Override
    public AccessPolicy getPolicy() {
      AccessPolicy cached = policy;
      Grant grant = grants.get(cached.getGrant().identity.tokenHash());
      if (grant == null) {
        if (!isRemovalLogged) {
          isRemovalLogged = true;
          logFailure(cached.getName(), origin, "token_removed");
        }
        throw new AuthenticationException("the token was removed or has expired");
      }
      if (grant != cached.getGrant()) {
        cached = new AccessPolicy(grant, origin);
        policy = cached;
      }
      return cached;
    }
  }

  /** Like {@link #authenticateRequest}, for all later requests of a connection. */
  public Principal authenticateConnection(String token, Origin origin) {
    return new TokenPrincipal(authenticateRequest(token, origin), origin);
  }

  /**
   * Returns the policy that {@code token} proves. The time taken does not depend on how much of a
   * hash matches.
   *
   * @throws AuthenticationException if the token is unknown or has expired
   */
  public AccessPolicy authenticateRequest(String token, Origin origin) {
    byte[] hash = Tokens.computeHash(token).getBytes(UTF_8);
    Grant match = null;
    for (Map.Entry<String, Grant> entry : grants.entrySet()) {
      if (MessageDigest.isEqual(hash, entry.getKey().getBytes(UTF_8))) {
        match = entry.getValue();
      }
    }
    if (match == null) {
      logFailure(null, origin, "unknown_token");
      throw new AuthenticationException("the token is unknown or has expired");
    }
    return new AccessPolicy(match, origin);
  }

  /** Returns all rights, for a client that has presented the certificate of {@code nodeName}. */
  public AccessPolicy createNodePolicy(String nodeName, Origin origin) {
    return new AccessPolicy(Grant.forNode(nodeName, auditLog), origin);
  }

  /** Logs a request without a token, or with a malformed one, and returns its refusal. */
  public AuthenticationException refuseMissingToken(Origin origin, String message) {
    logFailure(null, origin, "no_token");
    return new AuthenticationException(message);
  }

  /** Logs a failure. {@code identityName} is never a client's text, which could be a secret. */
  public void logFailure(@Nullable String identityName, Origin origin, String reason) {
    auditLog.addEvent(AuditEvent.forFailedAuthentication(identityName, origin, reason, null));
  }

  /** Returns the meters of the identities that have not expired. */
  public List<RateMeter> listMeters() {
    return grants.values().stream()
        .flatMap(grant -> Stream.of(grant.readMeter, grant.writeMeter))
        .toList();
  }

  /** If the file is invalid, this throws, and the previous identities remain until they expire. */
  synchronized void reloadIdentities() {
    List<Identity> candidates = identities;
    try {
      candidates = IdentityFile.readIdentities(file);
    } finally {
      Instant now = Instant.now();
      setIdentities(candidates.stream().filter(identity -> !identity.isExpired(now)).toList());
    }
  }

  private void setIdentities(List<Identity> current) {
    if (current.equals(identities)) {
      return;
    }
    Map<String, Grant> previousByName = new HashMap<>();
    grants.values().forEach(grant -> previousByName.put(grant.identity.name(), grant));
    Map<String, Grant> replacement = new HashMap<>();
    for (Identity identity : current) {
      Grant previous = previousByName.remove(identity.name());
      replacement.put(identity.tokenHash(), Grant.forService(identity, auditLog, previous));
      if (previous == null || !previous.identity.equals(identity)) {
        auditLog.addEvent(AuditEvent.forChange("load_identity", describeIdentity(identity)));
      }
    }
    for (String name : previousByName.keySet()) {
      auditLog.addEvent(AuditEvent.forChange("remove_identity", name));
    }
    identities = current;
    grants = replacement;
    LOG.info(
        "identities={}",
        current.stream().map(identity -> identity.name() + identity.listRightNames()).toList());
  }

  private static String describeIdentity(Identity identity) {
    return "%s rights=%s audit_access=%s key_prefixes=%s allowed_fields=%s excluded_fields=%s"
        .formatted(
            identity.name(),
            identity.listRightNames(),
            identity.auditsAccess(),
            identity.keyPrefixes(),
            identity.allowedFields(),
            identity.excludedFields());
  }
}

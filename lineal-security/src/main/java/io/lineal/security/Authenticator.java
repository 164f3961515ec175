package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps tokens to the service identities of one file. Thread-safe. */
public final class Authenticator {
  private static final Logger AUDIT = LoggerFactory.getLogger("io.lineal.audit");

  private final Path file;
  private List<Identity> identities = List.of();

  /** The identities that have not expired, by token hash. */
  private volatile Map<String, AccessPolicy> policies = Map.of();

  Authenticator(Path file) {
    this.file = file;
    reloadIdentities();
  }

  /**
   * Returns the principal that {@code token} proves. The time taken does not depend on how much of
   * a hash matches.
   *
   * @throws AuthenticationException if the token is unknown or has expired
   */
  public Principal authenticate(String token) {
    String hash = Tokens.computeHash(token);
    byte[] hashBytes = hash.getBytes(UTF_8);
    boolean known = false;
    for (String storedHash : policies.keySet()) {
      known |= MessageDigest.isEqual(hashBytes, storedHash.getBytes(UTF_8));
    }
    if (!known) {
      throw new AuthenticationException("the token is unknown or has expired");
    }
    return () -> getPolicy(hash);
  }

  /** Returns the meters of the identities that have not expired. */
  public List<RateMeter> listMeters() {
    return policies.values().stream()
        .flatMap(policy -> Stream.of(policy.getReadMeter(), policy.getWriteMeter()))
        .toList();
  }

  private AccessPolicy getPolicy(String hash) {
    AccessPolicy policy = policies.get(hash);
    if (policy == null) {
      throw new AuthenticationException("the token was removed or has expired");
    }
    return policy;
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
    Map<String, AccessPolicy> previousByName = new HashMap<>();
    policies.values().forEach(policy -> previousByName.put(policy.getName(), policy));
    Map<String, AccessPolicy> replacement = new HashMap<>();
    for (Identity identity : current) {
      replacement.put(
          identity.tokenHash(), new AccessPolicy(identity, previousByName.get(identity.name())));
    }
    identities = current;
    policies = replacement;
    AUDIT.info(
        "identities={}",
        current.stream().map(identity -> identity.name() + identity.listRightNames()).toList());
  }
}

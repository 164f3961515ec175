package io.lineal.security;

import io.lineal.config.Checks;
import io.lineal.config.ConsistencyRules;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A service identity.
 *
 * @param keyPrefixes the starts of the keys that it may use, or none for all keys
 * @param allowedFields the only fields that it can read and change, or none for all fields
 * @param excludedFields the fields that it can neither read nor change
 * @param auditsAccess true if each record that it reads or writes is in the audit log
 * @param readsLatest true if {@code LATEST} is required of its Redis reads
 * @param tokenHash from {@link Tokens#computeHash}
 * @param expiry the time from which the token is refused, or null for never
 */
public record Identity(
    String name,
    Set<Right> rights,
    List<String> keyPrefixes,
    List<String> allowedFields,
    List<String> excludedFields,
    boolean auditsAccess,
    boolean readsLatest,
    ConsistencyRules consistency,
    Quota quota,
    String tokenHash,
    @Nullable Instant expiry) {

  public Identity {
    Checks.checkName(name);
    rights = Set.copyOf(rights);
    keyPrefixes = keyPrefixes.stream().map(KeyScope::checkPrefix).toList();
    allowedFields = allowedFields.stream().map(FieldScope::checkAllowedName).toList();
    excludedFields = excludedFields.stream().map(FieldScope::checkExcludedName).toList();
    if (!allowedFields.isEmpty() && !excludedFields.isEmpty()) {
      throw new IllegalArgumentException(
          "an identity has either allowed or excluded fields, but not both");
    }
    if (!tokenHash.matches("[0-9a-f]{64}")) {
      throw new IllegalArgumentException("token_sha256 is not 64 hexadecimal digits");
    }
  }

  /** Returns the names of the rights, in a fixed order. */
  public List<String> listRightNames() {
    return rights.stream().sorted().map(Right::toString).toList();
  }

  public boolean isExpired(Instant now) {
    return expiry != null && !now.isBefore(expiry);
  }
}

package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.alias.Aliases;
import java.util.Arrays;
import java.util.List;

/**
 * The keys and aliases that an identity may use: those with one of its prefixes, or all if it has
 * none. An alias often repeats a field, so an identity with hidden fields needs a prefix for one.
 */
public final class KeyScope {
  private final byte[][] sortedPrefixes;
  private final boolean hasHiddenFields;

  KeyScope(List<String> prefixes, boolean hasHiddenFields) {
    this.hasHiddenFields = hasHiddenFields;
    sortedPrefixes =
        prefixes.stream()
            .map(prefix -> prefix.getBytes(UTF_8))
            .sorted(Arrays::compareUnsigned)
            .toArray(byte[][]::new);
  }

  static String checkPrefix(String prefix) {
    if (!prefix.equals(prefix.strip()) || prefix.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "a key prefix has a control character, or starts or ends with white space");
    }
    if (prefix.endsWith("*")) {
      throw new IllegalArgumentException(
          "key prefix '%s' is not a pattern; remove the '*'".formatted(prefix));
    }
    Limits.checkRange(
        "the length of a key prefix", prefix.getBytes(UTF_8).length, 1, Limits.MAX_KEY_BYTES);
    return prefix;
  }

  boolean isLimited() {
    return sortedPrefixes.length > 0;
  }

  public boolean contains(Key key) {
    return contains(key.getBytes());
  }

  boolean containsAlias(String alias) {
    return isLimited() ? hasPrefix(alias.getBytes(UTF_8)) : !hasHiddenFields;
  }

  /** The entries of aliases are in the scope only of an identity without restrictions. */
  private boolean contains(byte[] key) {
    return isLimited() ? hasPrefix(key) : !(hasHiddenFields && Aliases.isEntryKey(key));
  }

  private boolean hasPrefix(byte[] key) {
    for (byte[] prefix : sortedPrefixes) {
      if (Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a position that precedes the same keys of this scope, and names no stored key outside
   * it. A scan's position is its last key, which can be a secret such as a session token. A
   * requested position must be masked too, or a binary search over positions would find that key.
   */
  public ScanPosition maskPosition(ScanPosition position) {
    if (position.afterKey().length == 0 || contains(position.afterKey())) {
      return position;
    }
    byte[] lastSkippedKey = new byte[Limits.MAX_KEY_BYTES];
    Arrays.fill(lastSkippedKey, (byte) 0xff);
    if (!isLimited()) {
      byte[] entryPrefix = Aliases.MARKER_KEY.getBytes();
      System.arraycopy(entryPrefix, 0, lastSkippedKey, 0, entryPrefix.length);
    }
    for (byte[] prefix : sortedPrefixes) {
      if (Arrays.compareUnsigned(prefix, position.afterKey()) > 0) {
        System.arraycopy(prefix, 0, lastSkippedKey, 0, prefix.length);
        lastSkippedKey[prefix.length - 1]--;
        break;
      }
    }
    return new ScanPosition(position.slot(), lastSkippedKey);
  }
}

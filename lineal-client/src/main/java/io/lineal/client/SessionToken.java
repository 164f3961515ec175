package io.lineal.client;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * The highest versions that one user has written or read, for up to {@link #MAX_KEY_COUNT} keys.
 * Once a key has been evicted the token is <em>overflowed</em>, and unlisted keys are read at
 * {@code LATEST}, except by {@code ANY} reads. Tokens are immutable.
 *
 * <p>The text form is this encoding in unpadded base64url:
 *
 * <pre>
 * u8 format version, u8 1 if overflowed, i64 cluster ID
 * per key, least recently changed first:  i64 key hash, i64 version
 * i32 checksum of the preceding bytes
 * </pre>
 */
public final class SessionToken {
  public static final int MAX_KEY_COUNT = 64;

  public static final byte FORMAT_VERSION = 1;
  private static final int OVERFLOWED_OFFSET = 1;
  private static final int CLUSTER_ID_OFFSET = 2;
  private static final int HEADER_BYTES = CLUSTER_ID_OFFSET + Long.BYTES;
  private static final int FIXED_BYTES = HEADER_BYTES + Integer.BYTES;
  private static final int PAIR_BYTES = 2 * Long.BYTES;
  private static final int MAX_TEXT_LENGTH =
      ((FIXED_BYTES + MAX_KEY_COUNT * PAIR_BYTES) * 4 + 2) / 3;
  private static final long[] NO_PAIRS = {};

  // Unlike Key.getHash, this hash is the same in every process. It is part of the format.
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final long clusterId;
  private final long[] pairs;

  /** Only the difference between two tokens of one session, and being 0, have a meaning. */
  private final long evictionCount;

  private SessionToken(long clusterId, long[] pairs, long evictionCount) {
    this.clusterId = clusterId;
    this.pairs = pairs;
    this.evictionCount = evictionCount;
  }

  public static SessionToken createEmpty(long clusterId) {
    return new SessionToken(clusterId, NO_PAIRS, 0);
  }

  /**
   * Parses the result of {@link #encode}, or several that are separated by commas. The token then
   * covers them all, as a user's overlapping requests need.
   *
   * @throws InvalidTokenException if {@code text} is corrupt or has an unsupported format
   */
  public static SessionToken parse(String text) {
    return text.indexOf(',') < 0
        ? parseSingle(text)
        : Arrays.stream(text.split(",", -1))
            .map(part -> parseSingle(part.strip()))
            .reduce(SessionToken::merge)
            .orElseThrow();
  }

  private static SessionToken parseSingle(String text) {
    byte[] bytes = decodeBase64(text);
    requireValid(bytes.length >= FIXED_BYTES, "it is truncated");
    requireValid(bytes[0] == FORMAT_VERSION, "its format version is unsupported");
    int checksumOffset = bytes.length - Integer.BYTES;
    requireValid(
        (bytes.length - FIXED_BYTES) % PAIR_BYTES == 0
            && Bytes.getInt(bytes, checksumOffset)
                == HASHER.hashBytesToInt(bytes, 0, checksumOffset),
        "its checksum does not match");
    long[] pairs = new long[(bytes.length - FIXED_BYTES) / Long.BYTES];
    for (int index = 0; index < pairs.length; index++) {
      pairs[index] = Bytes.getLong(bytes, HEADER_BYTES + index * Long.BYTES);
    }
    return new SessionToken(
        Bytes.getLong(bytes, CLUSTER_ID_OFFSET), pairs, bytes[OVERFLOWED_OFFSET]);
  }

  /** Returns the text form, which is valid in a cookie, a header or a URL without escaping. */
  public String encode() {
    byte[] bytes = new byte[FIXED_BYTES + pairs.length * Long.BYTES];
    bytes[0] = FORMAT_VERSION;
    bytes[OVERFLOWED_OFFSET] = (byte) (isOverflowed() ? 1 : 0);
    Bytes.putLong(bytes, CLUSTER_ID_OFFSET, clusterId);
    for (int index = 0; index < pairs.length; index++) {
      Bytes.putLong(bytes, HEADER_BYTES + index * Long.BYTES, pairs[index]);
    }
    int checksumOffset = bytes.length - Integer.BYTES;
    Bytes.putInt(bytes, checksumOffset, HASHER.hashBytesToInt(bytes, 0, checksumOffset));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  public long getClusterId() {
    return clusterId;
  }

  /** Returns true if the session has seen no version. */
  public boolean isEmpty() {
    return !isOverflowed() && pairs.length == 0;
  }

  public boolean isOverflowed() {
    return evictionCount != 0;
  }

  /** Returns the version listed for {@code key}, or 0. */
  public long getVersion(Key key) {
    return pairs.length == 0 ? 0 : findVersion(hashKey(key));
  }

  /**
   * Returns {@code options}, strengthened so that a read of {@code key} cannot go backwards. A
   * listed version becomes the minimum version. A token never lowers the level, because it knows
   * nothing of another device's writes.
   */
  public ReadOptions constrainRead(Key key, ReadOptions options) {
    long version = getVersion(key);
    if (version == 0) {
      return isOverflowed() && options.level() != ReadLevel.ANY
          ? options.withLevel(ReadLevel.LATEST)
          : options;
    }
    return version > options.minVersion() ? options.withMinVersion(version) : options;
  }

  /** Returns a token that lists {@code key} at {@code version} or higher. */
  public SessionToken withVersion(Key key, long version) {
    return withPair(hashKey(key), version);
  }

  /** Returns a token that has left a key unlisted. */
  SessionToken withEviction() {
    return new SessionToken(clusterId, pairs, evictionCount + 1);
  }

  /** A key stays listed unless one of the tokens may have evicted a higher version of it. */
  private SessionToken merge(SessionToken other) {
    requireValid(
        clusterId == other.clusterId || clusterId == 0 || other.clusterId == 0,
        "it lists tokens of several clusters");
    SessionToken merged =
        new SessionToken(
            clusterId | other.clusterId, NO_PAIRS, isOverflowed() || other.isOverflowed() ? 1 : 0);
    for (long[] source : List.of(pairs, other.pairs)) {
      for (int index = 0; index < source.length; index += 2) {
        long hash = source[index];
        if (knowsVersion(hash) && other.knowsVersion(hash)) {
          merged = merged.withPair(hash, Math.max(findVersion(hash), other.findVersion(hash)));
        }
      }
    }
    return merged;
  }

  private boolean knowsVersion(long hash) {
    return !isOverflowed() || findPair(hash) >= 0;
  }

  private long findVersion(long hash) {
    int index = findPair(hash);
    return index < 0 ? 0 : pairs[index + 1];
  }

  private SessionToken withPair(long hash, long version) {
    int index = findPair(hash);
    if (version <= (index < 0 ? 0 : pairs[index + 1])) {
      return this;
    }
    boolean evicting = index < 0 && pairs.length == 2 * MAX_KEY_COUNT;
    int removedIndex = evicting ? 0 : index;
    long[] result = Arrays.copyOf(pairs, pairs.length + (removedIndex < 0 ? 2 : 0));
    if (removedIndex >= 0) {
      System.arraycopy(
          pairs, removedIndex + 2, result, removedIndex, pairs.length - removedIndex - 2);
    }
    result[result.length - 2] = hash;
    result[result.length - 1] = version;
    return new SessionToken(clusterId, result, evictionCount + (evicting ? 1 : 0));
  }

  boolean hasEvictedSince(SessionToken earlier) {
    return evictionCount != earlier.evictionCount;
  }

  private int findPair(long hash) {
    for (int index = 0; index < pairs.length; index += 2) {
      if (pairs[index] == hash) {
        return index;
      }
    }
    return -1;
  }

  private static long hashKey(Key key) {
    return HASHER.hashBytesToLong(key.getBytes());
  }

  private static byte[] decodeBase64(String text) {
    requireValid(
        text.length() <= MAX_TEXT_LENGTH, "it is longer than " + MAX_TEXT_LENGTH + " characters");
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidTokenException("it is not base64url");
    }
  }

  private static void requireValid(boolean condition, String cause) {
    if (!condition) {
      throw new InvalidTokenException(cause);
    }
  }
}

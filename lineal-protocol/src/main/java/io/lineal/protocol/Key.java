package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The name of a record. Keys sort by slot, then by unsigned bytes. */
public final class Key implements Comparable<Key> {
  // End users choose keys, so the seed is random: nobody can precompute colliding keys. Tests set
  // the property, because the hashes decide eviction and iteration order.
  private static final long HASH_SEED =
      Long.getLong("lineal.test.keyHashSeed", new SecureRandom().nextLong());
  private static final Hasher64 HASHER = Hashing.komihash5_0(HASH_SEED);
  private static final int NOT_COMPUTED = -1;

  private final byte[] bytes;
  private final long hash;
  private int slot = NOT_COMPUTED;

  private Key(byte[] bytes) {
    if (bytes.length == 0 || bytes.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "key length is " + bytes.length + " bytes; expected 1 to " + Limits.MAX_KEY_BYTES);
    }
    this.bytes = bytes;
    this.hash = hashBytes(bytes, bytes.length);
  }

  static long hashBytes(byte[] bytes, int length) {
    return HASHER.hashBytesToLong(bytes, 0, length);
  }

  public static Key of(String text) {
    return new Key(Utf8.encodeText(text, "the key"));
  }

  /** Returns a key backed by {@code bytes}, which the caller must not modify afterwards. */
  public static Key wrap(byte[] bytes) {
    return new Key(bytes);
  }

  public static Key copyOf(byte[] source, int offset, int length) {
    return new Key(Arrays.copyOfRange(source, offset, offset + length));
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the seed of this process's hashes. It must not reach a client. */
  public static long getHashSeed() {
    return HASH_SEED;
  }

  /** Returns what {@link #getHash} returns in a process whose seed is {@code seed}. */
  public long computeHash(long seed) {
    return Hashing.komihash5_0(seed).hashBytesToLong(bytes);
  }

  /** Returns a hash that is valid only with this process's {@link #getHashSeed}. */
  public long getHash() {
    return hash;
  }

  public int getSlot() {
    int result = slot;
    if (result == NOT_COMPUTED) {
      result = Slots.computeSlot(bytes);
      slot = result;
    }
    return result;
  }

  @Override
  public int compareTo(Key other) {
    int order = Integer.compare(getSlot(), other.getSlot());
    return order != 0 ? order : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  /** Returns the key decoded as UTF-8, with a replacement character for each invalid sequence. */
  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}

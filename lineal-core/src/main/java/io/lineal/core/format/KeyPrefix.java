package io.lineal.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The first bytes of a set of keys. A prefix sorts before the longer ones that start with it. */
public final class KeyPrefix implements Comparable<KeyPrefix> {
  /** The prefix of every key. */
  public static final KeyPrefix EMPTY = new KeyPrefix(new byte[0]);

  private final byte[] bytes;

  private KeyPrefix(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Returns the UTF-8 encoding of {@code text}.
   *
   * @throws IllegalArgumentException if that is empty or too long
   */
  public static KeyPrefix of(String text) {
    return create(text.getBytes(UTF_8));
  }

  public static KeyPrefix read(ByteBuffer input) {
    byte[] bytes = new byte[Byte.toUnsignedInt(input.get())];
    input.get(bytes);
    return create(bytes);
  }

  private static KeyPrefix create(byte[] bytes) {
    Limits.checkPrefixLength(bytes.length);
    return new KeyPrefix(bytes);
  }

  public void write(ByteSink output) {
    output.putByte(bytes.length).put(bytes);
  }

  public boolean isEmpty() {
    return bytes.length == 0;
  }

  byte[] getBytes() {
    return bytes;
  }

  boolean isPrefixOf(byte[] key) {
    return key.length >= bytes.length
        && Arrays.equals(bytes, 0, bytes.length, key, 0, bytes.length);
  }

  @Override
  public int compareTo(KeyPrefix other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyPrefix prefix && Arrays.equals(bytes, prefix.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}

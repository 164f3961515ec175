package io.lineal.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.protocol.Key;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Maps numeric key IDs to keys. A user's ID is the user's number; inserted keys and keys that never
 * exist have ranges of their own.
 *
 * <p>The prefix contains a hash of the record shape and of the value format's version, so a
 * workload never runs on records that were loaded with another size or format.
 */
public final class KeySpace {
  public static final long FIRST_INSERT_ID = 0x40_0000_0000L;
  public static final long FIRST_MISSING_ID = 0xf0_0000_0000L;
  public static final long FOREIGN_ID = -1;

  private static final int ID_DIGIT_COUNT = 10;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  private final byte[] prefix;

  public KeySpace(Workload.RecordShape shape) {
    long hash = Hashes.computeHash(RecordCodec.FORMAT_VERSION, shape.sizeBytes());
    hash = Hashes.computeHash(hash, shape.fieldCount());
    hash = Hashes.computeHash(hash, Double.doubleToLongBits(shape.sizeSigma()));
    hash = Hashes.computeHash(hash, Double.doubleToLongBits(shape.randomFraction()));
    prefix = ("b" + HexFormat.of().toHexDigits(hash, 6) + ":").getBytes(US_ASCII);
  }

  public String getPrefix() {
    return new String(prefix, US_ASCII);
  }

  public static boolean isMissing(long keyId) {
    return keyId >= FIRST_MISSING_ID;
  }

  public Key createKey(long keyId) {
    byte[] bytes = Arrays.copyOf(prefix, prefix.length + ID_DIGIT_COUNT);
    for (int digit = 0; digit < ID_DIGIT_COUNT; digit++) {
      bytes[bytes.length - 1 - digit] = HEX_DIGITS[(int) (keyId >>> (4 * digit)) & 0xf];
    }
    return Key.wrap(bytes);
  }

  /** Returns the ID of {@code key}, or {@link #FOREIGN_ID} if it is not in this key space. */
  public long parseKeyId(Key key) {
    byte[] bytes = key.getBytes();
    if (bytes.length != prefix.length + ID_DIGIT_COUNT
        || !Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length)) {
      return FOREIGN_ID;
    }
    long keyId = 0;
    for (int index = prefix.length; index < bytes.length; index++) {
      int digit = Arrays.binarySearch(HEX_DIGITS, bytes[index]);
      if (digit < 0) {
        return FOREIGN_ID;
      }
      keyId = keyId << 4 | digit;
    }
    return keyId;
  }
}

package io.lineal.core.format;

import io.lineal.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;

/** Reads what the core's formats share: the version byte at the start, and counts. */
public final class Formats {
  private Formats() {}

  /** Returns a reader positioned after the version, which must be {@code expectedVersion}. */
  public static ByteBuffer open(byte[] bytes, int expectedVersion, String formatName) {
    return open(bytes, expectedVersion, expectedVersion, formatName);
  }

  /** Like the other {@code open}, for a format whose reader covers a range of versions. */
  static ByteBuffer open(byte[] bytes, int minVersion, int maxVersion, String formatName) {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int version = input.get();
    if (version < minVersion || version > maxVersion) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "%s has format version %d; this release reads versions %d to %d",
              formatName,
              version,
              minVersion,
              maxVersion));
    }
    return input;
  }

  /** Reads an element count, and refuses one that would allocate more than {@code input} holds. */
  public static int readCount(ByteBuffer input) {
    int count = input.getInt();
    Limits.checkRange("an element count", count, 0, input.remaining());
    return count;
  }
}

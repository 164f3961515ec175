package io.lineal.core.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;

/** Reads the version byte with which each of the core's formats starts. */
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
}

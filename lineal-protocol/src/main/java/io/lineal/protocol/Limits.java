package io.lineal.protocol;

import java.time.Duration;

/** The limits of the data model, the same on every interface. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_FIELD_COUNT = 1024;
  public static final int MAX_FIELD_NAME_BYTES = 256;

  /** The limit on the sum of a record's field name and value lengths. */
  public static final int MAX_RECORD_BYTES = 1 << 20;

  public static final int MAX_MULTI_READ_KEYS = 1000;
  public static final int MAX_SITE_COUNT = 16;
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);
  public static final Duration MAX_TIMEOUT = Duration.ofSeconds(10);

  /** The number of prefixes that name an insert site. Every log entry has all of them. */
  public static final int MAX_PREFIX_COUNT = 32;

  public static final int MAX_PREFIX_BYTES = 64;

  private Limits() {}

  /** Throws {@link IllegalArgumentException} if a prefix cannot have {@code byteCount} bytes. */
  public static void checkPrefixLength(int byteCount) {
    checkRange("the prefix length in bytes", byteCount, 1, MAX_PREFIX_BYTES);
  }

  /** Throws {@link IllegalArgumentException} if {@code value} is outside the inclusive bounds. */
  public static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      String range = maximum == Long.MAX_VALUE ? minimum + " or more" : minimum + " to " + maximum;
      throw new IllegalArgumentException(name + " is " + value + "; expected " + range);
    }
  }
}

package io.lineal.client;

import io.lineal.protocol.Limits;
import java.time.Duration;
import java.util.List;

/** Validates arguments, and throws {@link IllegalArgumentException} for invalid ones. */
final class Arguments {
  private Arguments() {}

  static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      String range = max == Long.MAX_VALUE ? min + " or more" : min + " to " + max;
      throw new IllegalArgumentException(name + " is " + value + "; expected " + range);
    }
  }

  static Duration checkTimeout(Duration timeout) {
    checkRange("timeout in ms", timeout.toMillis(), 1, Limits.MAX_TIMEOUT.toMillis());
    return timeout;
  }

  static void checkFieldNames(List<byte[]> names) {
    checkRange("field name count", names.size(), 0, Limits.MAX_FIELD_COUNT);
    for (byte[] name : names) {
      checkRange("field name length", name.length, 0, Limits.MAX_FIELD_NAME_BYTES);
    }
  }
}

package io.lineal.client;

import io.lineal.protocol.Limits;
import io.lineal.protocol.Utf8;
import java.time.Duration;
import java.util.List;

/** Validates arguments, and throws {@link IllegalArgumentException} for invalid ones. */
final class Arguments {
  private Arguments() {}

  static Duration checkTimeout(Duration timeout) {
    Limits.checkRange("timeout in ms", timeout.toMillis(), 1, Limits.MAX_TIMEOUT.toMillis());
    return timeout;
  }

  static int checkKeyCount(int keyCount) {
    if (keyCount > Limits.MAX_MULTI_READ_KEYS) {
      throw new IllegalArgumentException(
          "key count is " + keyCount + "; the limit is " + Limits.MAX_MULTI_READ_KEYS);
    }
    return keyCount;
  }

  static void checkFieldNames(List<byte[]> names) {
    Limits.checkRange("field name count", names.size(), 0, Limits.MAX_FIELD_COUNT);
    for (byte[] name : names) {
      Limits.checkRange("field name length", name.length, 0, Limits.MAX_FIELD_NAME_BYTES);
    }
  }

  static byte[] encodeFieldName(String name) {
    return Utf8.encodeText(name, "a field name");
  }
}

package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.OptionalLong;

/** A counter is a field whose value is a 64-bit integer in canonical decimal form, as in Redis. */
public final class Counters {
  private static final int MAX_BYTES = Long.toString(Long.MIN_VALUE).length();

  private Counters() {}

  /** Returns nothing for a plus sign, a leading zero, a space, or a value out of range. */
  public static OptionalLong parseValue(byte[] bytes, int offset, int length) {
    if (length > MAX_BYTES) {
      return OptionalLong.empty();
    }
    String text = new String(bytes, offset, length, US_ASCII);
    try {
      long value = Long.parseLong(text);
      return Long.toString(value).equals(text) ? OptionalLong.of(value) : OptionalLong.empty();
    } catch (NumberFormatException e) {
      return OptionalLong.empty();
    }
  }

  public static OptionalLong parseValue(FieldCursor field) {
    return parseValue(field.getArray(), field.getValueOffset(), field.getValueLength());
  }

  /** Returns the {@link FieldsFormat} encoding of one counter. */
  public static byte[] encodeField(byte[] name, long value) {
    return new FieldsBuilder().set(name, Long.toString(value).getBytes(US_ASCII)).build();
  }

  /**
   * Returns the value of the only field of the {@link FieldsFormat} encoding at {@code offset}.
   *
   * @throws IllegalArgumentException if that is not a counter
   */
  public static long decodeField(byte[] fields, int offset) {
    return parseValue(FieldCursor.atOnlyField(fields, offset))
        .orElseThrow(
            () -> new IllegalArgumentException("the value of an increment is not an integer"));
  }
}

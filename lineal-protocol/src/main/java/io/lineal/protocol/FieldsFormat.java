package io.lineal.protocol;

import java.util.Arrays;
import java.util.Locale;

/**
 * The encoding of a set of fields, or of changes to one.
 *
 * <pre>
 * u16  field count
 * i32  offset of the first value, from the start of this encoding
 * per field, in unsigned name order:  u16 name length, i32 value length (-1: remove), name
 * the values, concatenated in the same order
 * </pre>
 *
 * <p>The directory precedes the values so that an update finds its fields in a few cache lines.
 */
public final class FieldsFormat {
  public static final int HEADER_BYTES = 6;
  public static final int ENTRY_HEADER_BYTES = 6;
  public static final int MAX_BYTES =
      HEADER_BYTES + Limits.MAX_FIELD_COUNT * ENTRY_HEADER_BYTES + Limits.MAX_RECORD_BYTES;

  static final int REMOVED = -1;

  private FieldsFormat() {}

  public static int getCount(byte[] fields, int offset) {
    return Bytes.getUnsignedShort(fields, offset);
  }

  /** Returns the length of the header and the directory. */
  public static int getValuesOffset(byte[] fields, int offset) {
    return Bytes.getInt(fields, offset + Short.BYTES);
  }

  static void putHeader(byte[] fields, int offset, int fieldCount, int valuesOffset) {
    Bytes.putShort(fields, offset, fieldCount);
    Bytes.putInt(fields, offset + Short.BYTES, valuesOffset);
  }

  /** Returns true if an encoding of {@code length} bytes is within the record limits. */
  public static boolean isWithinLimits(int fieldCount, long length) {
    long payloadBytes = length - HEADER_BYTES - (long) fieldCount * ENTRY_HEADER_BYTES;
    return fieldCount <= Limits.MAX_FIELD_COUNT && payloadBytes <= Limits.MAX_RECORD_BYTES;
  }

  /**
   * Checks an encoding from an untrusted source.
   *
   * @throws IllegalArgumentException if it is malformed or exceeds a limit
   */
  public static void validate(byte[] fields, boolean allowRemovals) {
    validate(fields, 0, fields.length, allowRemovals);
  }

  /** Like the other {@code validate}, for the {@code length} bytes at {@code offset}. */
  public static void validate(byte[] fields, int offset, int length, boolean allowRemovals) {
    requireValid(length >= HEADER_BYTES, "the header is truncated");
    int count = getCount(fields, offset);
    long valuesOffset = (long) offset + getValuesOffset(fields, offset);
    int endOffset = offset + length;
    checkLimits(count, length);
    requireValid(valuesOffset <= endOffset, "the values offset exceeds the length");
    int entryOffset = offset + HEADER_BYTES;
    int previousName = 0;
    long valuesEndOffset = valuesOffset;
    for (int index = 0; index < count; index++) {
      int name = entryOffset + ENTRY_HEADER_BYTES;
      requireValid(name <= valuesOffset, "the directory is truncated");
      int nameLength = Bytes.getUnsignedShort(fields, entryOffset);
      int valueLength = Bytes.getInt(fields, entryOffset + Short.BYTES);
      checkNameLength(nameLength);
      requireValid(name + nameLength <= valuesOffset, "the directory is truncated");
      requireValid(valueLength >= (allowRemovals ? REMOVED : 0), "a value length is negative");
      requireValid(
          index == 0
              || Arrays.compareUnsigned(
                      fields, previousName, entryOffset, fields, name, name + nameLength)
                  < 0,
          "the names are not in increasing order");
      previousName = name;
      entryOffset = name + nameLength;
      valuesEndOffset += Math.max(valueLength, 0);
    }
    requireValid(
        entryOffset == valuesOffset && valuesEndOffset == endOffset,
        "the directory does not match the length");
  }

  static void checkLimits(int fieldCount, long length) {
    if (!isWithinLimits(fieldCount, length)) {
      long payloadBytes = length - HEADER_BYTES - (long) fieldCount * ENTRY_HEADER_BYTES;
      throw new RecordTooLargeException(fieldCount, payloadBytes);
    }
  }

  static void checkNameLength(int nameLength) {
    if (nameLength > Limits.MAX_FIELD_NAME_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "field name length is %d bytes; the limit is %d",
              nameLength,
              Limits.MAX_FIELD_NAME_BYTES));
    }
  }

  private static void requireValid(boolean condition, String cause) {
    if (!condition) {
      throw new IllegalArgumentException("malformed fields: " + cause);
    }
  }
}

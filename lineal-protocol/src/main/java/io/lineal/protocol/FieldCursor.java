package io.lineal.protocol;

import java.util.Arrays;

/** Iterates over a valid {@link FieldsFormat} encoding without copying. Offsets index its array. */
public final class FieldCursor {
  private final byte[] bytes;
  private int remainingCount;
  private int entryOffset;
  private int nameOffset;
  private int nameLength;
  private int valueOffset;
  private int valueLength;

  /** Creates a cursor positioned before the first field of the encoding at {@code offset}. */
  public FieldCursor(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.remainingCount = FieldsFormat.getCount(bytes, offset);
    this.nameOffset = offset + FieldsFormat.HEADER_BYTES;
    this.valueOffset = offset + FieldsFormat.getValuesOffset(bytes, offset);
  }

  /**
   * Returns a cursor at the only field of the encoding at {@code offset}.
   *
   * @throws IllegalArgumentException if the encoding has none or several
   */
  public static FieldCursor atOnlyField(byte[] bytes, int offset) {
    FieldCursor cursor = new FieldCursor(bytes, offset);
    Limits.checkRange("the field count", cursor.remainingCount, 1, 1);
    cursor.next();
    return cursor;
  }

  /** Advances to the field that has the name of {@code other}, or returns false if none has. */
  public boolean advanceTo(FieldCursor other) {
    int order = -1;
    while (order < 0 && next()) {
      order = compareName(other);
    }
    return order == 0;
  }

  /**
   * Advances to the next field. If there is none, returns false, and the entry and value offsets
   * are the ends of the directory and the values.
   */
  public boolean next() {
    entryOffset = nameOffset + nameLength;
    valueOffset += getValueLength();
    if (remainingCount == 0) {
      valueLength = 0;
      return false;
    }
    remainingCount--;
    nameLength = Bytes.getUnsignedShort(bytes, entryOffset);
    valueLength = Bytes.getInt(bytes, entryOffset + Short.BYTES);
    nameOffset = entryOffset + FieldsFormat.ENTRY_HEADER_BYTES;
    return true;
  }

  /** Returns the number of fields after the current one. */
  public int getRemainingCount() {
    return remainingCount;
  }

  public byte[] getArray() {
    return bytes;
  }

  int getEntryOffset() {
    return entryOffset;
  }

  public int getNameOffset() {
    return nameOffset;
  }

  public int getNameLength() {
    return nameLength;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  /** Returns the length of the value, which is 0 for a removal. */
  public int getValueLength() {
    return Math.max(valueLength, 0);
  }

  public boolean isRemoval() {
    return valueLength == FieldsFormat.REMOVED;
  }

  public byte[] copyName() {
    return Arrays.copyOfRange(bytes, nameOffset, nameOffset + nameLength);
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(bytes, valueOffset, valueOffset + getValueLength());
  }

  public int compareName(FieldCursor other) {
    return compareName(other.bytes, other.nameOffset, other.nameLength);
  }

  /**
   * Compares the current field's name with {@code name}. The first 8 bytes are compared as one
   * word: most names differ or end there, and a library call is slow for so few.
   */
  public int compareName(byte[] name, int offset, int length) {
    int count = Math.min(Long.BYTES, Math.min(nameLength, length));
    long start = Bytes.getPartialLong(bytes, nameOffset, count);
    long otherStart = Bytes.getPartialLong(name, offset, count);
    if (start != otherStart) {
      return Long.compareUnsigned(Long.reverseBytes(start), Long.reverseBytes(otherStart));
    }
    return count == nameLength || count == length
        ? nameLength - length
        : Arrays.compareUnsigned(
            bytes, nameOffset, nameOffset + nameLength, name, offset, offset + length);
  }
}

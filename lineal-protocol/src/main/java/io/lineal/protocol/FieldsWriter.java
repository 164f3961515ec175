package io.lineal.protocol;

import org.jspecify.annotations.Nullable;

/** Writes a {@link FieldsFormat} encoding of known size. Fields must be added in name order. */
public final class FieldsWriter {
  private final byte[] target;
  private int entryOffset;
  private int valueOffset;

  /** Starts an encoding at {@code offset}; {@code nameBytes} is the sum of the name lengths. */
  public FieldsWriter(byte[] target, int offset, int fieldCount, int nameBytes) {
    int valuesOffset = (int) computeLength(fieldCount, nameBytes);
    FieldsFormat.putHeader(target, offset, fieldCount, valuesOffset);
    this.target = target;
    this.entryOffset = offset + FieldsFormat.HEADER_BYTES;
    this.valueOffset = offset + valuesOffset;
  }

  /** Returns the length of an encoding whose names and values total {@code payloadBytes}. */
  public static long computeLength(int fieldCount, long payloadBytes) {
    return FieldsFormat.HEADER_BYTES
        + (long) fieldCount * FieldsFormat.ENTRY_HEADER_BYTES
        + payloadBytes;
  }

  /** Adds a field, or its removal if {@code value} is null. */
  public void add(byte[] name, byte @Nullable [] value) {
    addEntry(name, 0, name.length, value == null ? FieldsFormat.REMOVED : value.length);
    if (value != null) {
      addValue(value, 0, value.length);
    }
  }

  /** Adds the current field of {@code field}, or its removal. */
  public void add(FieldCursor field) {
    byte[] source = field.getArray();
    int valueLength = field.isRemoval() ? FieldsFormat.REMOVED : field.getValueLength();
    addEntry(source, field.getNameOffset(), field.getNameLength(), valueLength);
    addValue(source, field.getValueOffset(), field.getValueLength());
  }

  private void addEntry(byte[] source, int nameOffset, int nameLength, int valueLength) {
    Bytes.putShort(target, entryOffset, nameLength);
    Bytes.putInt(target, entryOffset + Short.BYTES, valueLength);
    entryOffset += FieldsFormat.ENTRY_HEADER_BYTES;
    System.arraycopy(source, nameOffset, target, entryOffset, nameLength);
    entryOffset += nameLength;
  }

  private void addValue(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, target, valueOffset, length);
    valueOffset += length;
  }
}

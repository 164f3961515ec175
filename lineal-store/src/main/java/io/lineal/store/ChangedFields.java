package io.lineal.store;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsFormat;

/**
 * The mask of the fields in which a cached record may differ from its stored one. A bit stands for
 * a position in the record's directory, or for adjacent ones if the record has many fields.
 */
final class ChangedFields {
  static final long NONE = 0;

  /** The mask of a record that no delta can express, so that it must be written whole. */
  static final long ALL = -1;

  /** Is set while the log has the record as a delta whose body only the cache has. */
  static final long DELTA_IN_CACHE = 1L << 62;

  private static final int BIT_COUNT = 62;

  private ChangedFields() {}

  static long getBit(int position, int fieldCount) {
    return 1L << (fieldCount <= BIT_COUNT ? position : position * BIT_COUNT / fieldCount);
  }

  /**
   * Returns the mask of {@code record}, which the delta at {@code offset} has made of {@code
   * previous}, whose mask is {@code previousMask}. Of the two records it reads only the
   * directories.
   */
  static long addDelta(
      byte[] previous, long previousMask, byte[] delta, int offset, byte[] record) {
    if (previousMask == ALL || hasRemoval(delta, offset)) {
      return ALL;
    }
    int previousCount = FieldsFormat.getCount(previous, HEADER_BYTES);
    int fieldCount = FieldsFormat.getCount(record, HEADER_BYTES);
    FieldCursor field = new FieldCursor(record, HEADER_BYTES);
    FieldCursor previousField = new FieldCursor(previous, HEADER_BYTES);
    FieldCursor change = new FieldCursor(delta, offset + HEADER_BYTES);
    boolean hasChange = change.next();
    int previousPosition = 0;
    long mask = previousMask & DELTA_IN_CACHE;
    previousField.next();
    for (int position = 0; field.next(); position++) {
      boolean isChanged = hasChange && field.compareName(change) == 0;
      if (isChanged || (previousMask & getBit(previousPosition, previousCount)) != 0) {
        mask |= getBit(position, fieldCount);
      }
      if (!isChanged
          || (previousPosition < previousCount && field.compareName(previousField) == 0)) {
        previousField.next();
        previousPosition++;
      }
      hasChange = isChanged ? change.next() : hasChange;
    }
    return mask;
  }

  private static boolean hasRemoval(byte[] delta, int offset) {
    for (FieldCursor change = new FieldCursor(delta, offset + HEADER_BYTES); change.next(); ) {
      if (change.isRemoval()) {
        return true;
      }
    }
    return false;
  }
}

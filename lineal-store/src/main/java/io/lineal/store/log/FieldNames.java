package io.lineal.store.log;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the first field names that a store sees, so that the index can say which fields a record
 * has. A <b>field mask</b> has bit 0 set, and bit n + 1 for name n. A record with any other name
 * has the mask {@link #UNKNOWN}.
 */
final class FieldNames {
  static final long UNKNOWN = 0;
  static final long NO_FIELDS = 1;

  private static final int MAX_COUNT = 62;

  /** In the order of their numbers. */
  private final List<byte[]> names = new ArrayList<>();

  /** In the order of fields in a record. */
  private final byte[][] sortedNames = new byte[MAX_COUNT][];

  private final long[] sortedBits = new long[MAX_COUNT];

  /** The first 8 bytes of each name, as a number that sorts like them. */
  private final long[] sortedPrefixes = new long[MAX_COUNT];

  List<byte[]> getNames() {
    return names;
  }

  /** Returns the name's index in {@link #sortedNames}. */
  int addName(byte[] name) {
    int index = names.size();
    for (; index > 0 && Arrays.compareUnsigned(sortedNames[index - 1], name) > 0; index--) {
      sortedNames[index] = sortedNames[index - 1];
      sortedBits[index] = sortedBits[index - 1];
      sortedPrefixes[index] = sortedPrefixes[index - 1];
    }
    names.add(name);
    sortedNames[index] = name;
    sortedBits[index] = 1L << names.size();
    sortedPrefixes[index] = getPrefix(name, 0, name.length);
    return index;
  }

  /** Returns {@code mask} after the fields, or field changes, of the record at {@code offset}. */
  long updateMask(long mask, byte[] record, int offset) {
    long result = mask;
    int index = 0;
    FieldCursor field = new FieldCursor(record, offset + HEADER_BYTES);
    while (result != UNKNOWN && field.next()) {
      int order = -1;
      long prefix = getPrefix(field.getArray(), field.getNameOffset(), field.getNameLength());
      while (index < names.size() && (order = compareName(field, prefix, index)) > 0) {
        index++;
      }
      if (field.isRemoval()) {
        result &= order == 0 ? ~sortedBits[index] : -1;
      } else if (order == 0 || names.size() < MAX_COUNT) {
        index = order == 0 ? index : addName(field.copyName());
        result |= sortedBits[index++];
      } else {
        result = UNKNOWN;
      }
    }
    return result;
  }

  /** Returns a record with a zeroed header, and an empty value for each field of {@code mask}. */
  byte[] createOutline(long mask) {
    int fieldCount = Long.bitCount(mask) - 1;
    int nameBytes = 0;
    for (int index = 0; index < names.size(); index++) {
      nameBytes += (mask & sortedBits[index]) == 0 ? 0 : sortedNames[index].length;
    }
    byte[] record =
        new byte[HEADER_BYTES + (int) FieldsWriter.computeLength(fieldCount, nameBytes)];
    FieldsWriter writer = new FieldsWriter(record, HEADER_BYTES, fieldCount, nameBytes);
    for (int index = 0; index < names.size(); index++) {
      if ((mask & sortedBits[index]) != 0) {
        writer.add(sortedNames[index], Bytes.EMPTY);
      }
    }
    return record;
  }

  private int compareName(FieldCursor field, long prefix, int index) {
    if (prefix != sortedPrefixes[index]) {
      return prefix < sortedPrefixes[index] ? -1 : 1;
    }
    byte[] name = sortedNames[index];
    return name.length <= Long.BYTES
        ? field.getNameLength() - name.length
        : field.compareName(name, 0, name.length);
  }

  private static long getPrefix(byte[] bytes, int offset, int length) {
    long word = Bytes.getPartialLong(bytes, offset, Math.min(length, Long.BYTES));
    return Long.reverseBytes(word) + Long.MIN_VALUE;
  }
}

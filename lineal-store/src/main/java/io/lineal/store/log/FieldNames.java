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
  private final List<Name> sortedNames = new ArrayList<>();

  private record Name(byte[] bytes, long bit) {}

  List<byte[]> getNames() {
    return names;
  }

  /** Returns the name's index in {@link #sortedNames}. */
  int addName(byte[] name) {
    int index = 0;
    while (index < sortedNames.size()
        && Arrays.compareUnsigned(sortedNames.get(index).bytes(), name) < 0) {
      index++;
    }
    names.add(name);
    sortedNames.add(index, new Name(name, 1L << names.size()));
    return index;
  }

  /** Returns {@code mask} after the fields, or field changes, of the record at {@code offset}. */
  long updateMask(long mask, byte[] record, int offset) {
    long result = mask;
    int index = 0;
    FieldCursor field = new FieldCursor(record, offset + HEADER_BYTES);
    while (result != UNKNOWN && field.next()) {
      int order = -1;
      while (index < sortedNames.size() && (order = compareName(field, index)) > 0) {
        index++;
      }
      if (field.isRemoval()) {
        result &= order == 0 ? ~sortedNames.get(index).bit() : -1;
      } else if (order == 0 || names.size() < MAX_COUNT) {
        index = order == 0 ? index : addName(field.copyName());
        result |= sortedNames.get(index).bit();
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
    for (Name name : sortedNames) {
      nameBytes += (mask & name.bit()) == 0 ? 0 : name.bytes().length;
    }
    byte[] record =
        new byte[HEADER_BYTES + (int) FieldsWriter.computeLength(fieldCount, nameBytes)];
    FieldsWriter writer = new FieldsWriter(record, HEADER_BYTES, fieldCount, nameBytes);
    for (Name name : sortedNames) {
      if ((mask & name.bit()) != 0) {
        writer.add(name.bytes(), Bytes.EMPTY);
      }
    }
    return record;
  }

  private int compareName(FieldCursor field, int index) {
    byte[] name = sortedNames.get(index).bytes();
    return field.compareName(name, 0, name.length);
  }
}

package io.lineal.server.client;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsWriter;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Removes the fields that a read did not name from its reply. */
final class FieldSelector implements Responder {
  private final List<byte[]> sortedNames;
  private final Responder target;

  FieldSelector(List<byte[]> names, Responder target) {
    this.sortedNames = new ArrayList<>(names);
    this.sortedNames.sort(Arrays::compareUnsigned);
    this.target = target;
  }

  @Override
  public void respond(
      long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
    if (recordLength <= RecordFormat.HEADER_BYTES) {
      target.respond(requestId, status, affectedCount, record, recordLength);
    } else {
      byte[] selection = selectFields(record);
      target.respond(requestId, status, affectedCount, selection, selection.length);
    }
  }

  private byte[] selectFields(byte[] record) {
    int fieldCount = 0;
    int nameBytes = 0;
    long valueBytes = 0;
    for (Matches matches = new Matches(record); matches.next(); ) {
      fieldCount++;
      nameBytes += matches.field.getNameLength();
      valueBytes += matches.field.getValueLength();
    }
    int fieldsLength = (int) FieldsWriter.computeLength(fieldCount, nameBytes + valueBytes);
    byte[] selection = new byte[RecordFormat.HEADER_BYTES + fieldsLength];
    System.arraycopy(record, 0, selection, 0, RecordFormat.HEADER_BYTES);
    FieldsWriter writer =
        new FieldsWriter(selection, RecordFormat.HEADER_BYTES, fieldCount, nameBytes);
    for (Matches matches = new Matches(record); matches.next(); ) {
      writer.add(matches.field);
    }
    return selection;
  }

  /** A merge join of the record's fields and the names, which are both sorted. */
  private final class Matches {
    private final FieldCursor field;
    private int nameIndex;

    Matches(byte[] record) {
      field = new FieldCursor(record, RecordFormat.HEADER_BYTES);
    }

    boolean next() {
      boolean hasField = field.next();
      while (hasField && nameIndex < sortedNames.size()) {
        byte[] name = sortedNames.get(nameIndex);
        int order = field.compareName(name, 0, name.length);
        if (order == 0) {
          return true;
        } else if (order < 0) {
          hasField = field.next();
        } else {
          nameIndex++;
        }
      }
      return false;
    }
  }
}

package io.lineal.server.client;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.FieldCursor;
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
      byte[] selection = RecordFormat.selectFields(record, this::isSelected);
      target.respond(requestId, status, affectedCount, selection, selection.length);
    }
  }

  private boolean isSelected(FieldCursor field) {
    int low = 0;
    int high = sortedNames.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      byte[] name = sortedNames.get(middle);
      int order = field.compareName(name, 0, name.length);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }
}

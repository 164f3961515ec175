package io.lineal.server.client;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Removes the fields that a read did not name from its reply. */
final class FieldSelector implements Responder {
  private static final int NAME_OVERHEAD_BYTES = 32;

  /** Up to this size, the overhead that each waiting request is charged covers its names. */
  private static final int MAX_UNCHARGED_BYTES = 256;

  private static final long MAX_WAITING_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** A connection may always have this much, so that another cannot get its reads refused. */
  private static final long CONNECTION_ALLOWANCE_BYTES = 32 << 10;

  /** The names of all unanswered reads of the process, which share one heap. */
  private static final AtomicLong WAITING_BYTES = new AtomicLong();

  private final List<byte[]> sortedNames;
  private final Responder target;
  private final AtomicLong connectionBytes;
  private final int chargedBytes;

  /**
   * Returns null if the names of the unanswered reads take too much memory.
   *
   * @param connectionBytes counts the names of the unanswered reads of the caller's connection
   */
  static @Nullable FieldSelector tryCreate(
      List<byte[]> names, Responder target, AtomicLong connectionBytes) {
    int byteCount = 0;
    for (byte[] name : names) {
      byteCount += NAME_OVERHEAD_BYTES + name.length;
    }
    if (byteCount <= MAX_UNCHARGED_BYTES) {
      return new FieldSelector(names, target, connectionBytes, /* chargedBytes= */ 0);
    }
    if (WAITING_BYTES.get() > MAX_WAITING_BYTES
        && connectionBytes.get() + byteCount > CONNECTION_ALLOWANCE_BYTES) {
      return null;
    }
    WAITING_BYTES.addAndGet(byteCount);
    connectionBytes.addAndGet(byteCount);
    return new FieldSelector(names, target, connectionBytes, byteCount);
  }

  private FieldSelector(
      List<byte[]> names, Responder target, AtomicLong connectionBytes, int chargedBytes) {
    this.connectionBytes = connectionBytes;
    this.chargedBytes = chargedBytes;
    this.sortedNames = new ArrayList<>(names);
    this.sortedNames.sort(Arrays::compareUnsigned);
    this.target = target;
  }

  @Override
  public void respond(
      long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
    if (chargedBytes > 0) {
      WAITING_BYTES.addAndGet(-chargedBytes);
      connectionBytes.addAndGet(-chargedBytes);
    }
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

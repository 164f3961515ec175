package io.lineal.client;

import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.alias.Aliases;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import java.util.ArrayList;
import java.util.List;

/**
 * A request for one page. A routed scan omits tombstones and the entries of aliases, and continues
 * into the next partition; a scan of one node's replica does neither.
 */
final class ScanCall extends ClientCall<RecordPage> {
  private static final int EXPECTED_RECORD_BYTES = 4096;

  private final ScanPosition position;
  private final int limit;
  private final int partitionEndSlot;

  ScanCall(int partitionCount, int node, long timeoutNanos, ScanPosition position, int limit) {
    super(
        Slots.getPartition(position.slot(), partitionCount),
        node,
        timeoutNanos,
        position.afterKey().length);
    this.position = position;
    this.limit = limit;
    this.partitionEndSlot = Slots.getFirstSlot(partition + 1, partitionCount);
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    long maxBytes = Math.min((long) limit * EXPECTED_RECORD_BYTES, Integer.MAX_VALUE);
    return new ScanFrame(requestId, position, (int) maxBytes);
  }

  @Override
  RecordPage createResult(Frame frame) {
    if (!(frame instanceof ScanPageFrame reply)) {
      throw createRefusal(frame);
    }
    List<VersionedRecord> records = new ArrayList<>();
    for (ScanPage.Entry entry : reply.page().entries()) {
      if (records.size() == limit) {
        return new RecordPage(
            records, ScanPosition.after(records.get(limit - 1).getKey()), reply.restricted());
      }
      VersionedRecord record = new VersionedRecord(entry.key(), entry.record());
      if (node != ROUTED || (record.isPresent() && !Aliases.isEntryKey(entry.key()))) {
        records.add(record);
      }
    }
    ScanPosition next = reply.page().next();
    if (next == null && node == ROUTED && partitionEndSlot < Slots.COUNT) {
      next = ScanPosition.atSlot(partitionEndSlot);
    }
    return new RecordPage(records, next, reply.restricted());
  }
}

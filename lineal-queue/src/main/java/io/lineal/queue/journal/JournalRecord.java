package io.lineal.queue.journal;

import java.nio.ByteBuffer;

/**
 * An entry, the fence of a ledger and of all earlier ledgers of its partition, or a partition's
 * trim point, whose payload is the ID of the first entry that is kept.
 */
record JournalRecord(long ledgerId, long entryId, ByteBuffer payload) {
  private static final long FENCE_ENTRY_ID = -1;
  private static final long TRIM_POINT_ENTRY_ID = -2;

  static JournalRecord createTrimPoint(EntryAddress trimPoint) {
    ByteBuffer payload = ByteBuffer.allocate(Long.BYTES).putLong(0, trimPoint.entryId());
    return new JournalRecord(trimPoint.ledgerId(), TRIM_POINT_ENTRY_ID, payload);
  }

  static JournalRecord createFence(long ledgerId) {
    return new JournalRecord(ledgerId, FENCE_ENTRY_ID, ByteBuffer.allocate(0));
  }

  boolean isFence() {
    return entryId == FENCE_ENTRY_ID;
  }

  boolean isEntry() {
    return entryId >= 0;
  }

  EntryAddress getTrimPoint() {
    return new EntryAddress(ledgerId, payload.getLong(0));
  }

  EntryAddress getAddress() {
    return new EntryAddress(ledgerId, entryId);
  }
}

package io.lineal.queue.journal;

import java.nio.ByteBuffer;

/** An entry, or the fence of a ledger and of all earlier ledgers of its partition. */
record JournalRecord(long ledgerId, long entryId, ByteBuffer payload) {
  private static final long FENCE_ENTRY_ID = -1;

  static JournalRecord createFence(long ledgerId) {
    return new JournalRecord(ledgerId, FENCE_ENTRY_ID, ByteBuffer.allocate(0));
  }

  boolean isFence() {
    return entryId == FENCE_ENTRY_ID;
  }

  EntryAddress getAddress() {
    return new EntryAddress(ledgerId, entryId);
  }
}

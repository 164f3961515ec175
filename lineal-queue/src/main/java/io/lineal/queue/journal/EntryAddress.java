package io.lineal.queue.journal;

/** Names an entry. Within a partition, addresses order as log positions do. */
public record EntryAddress(long ledgerId, long entryId) {
  public boolean isBefore(EntryAddress other) {
    return ledgerId < other.ledgerId || (ledgerId == other.ledgerId && entryId < other.entryId);
  }
}

package io.lineal.queue.journal;

/** A ledger holds one epoch of one partition log. Its ID orders by partition, then by epoch. */
public final class LedgerIds {
  private static final int EPOCH_BITS = 40;

  private LedgerIds() {}

  public static long of(int partition, long epoch) {
    return ((long) partition << EPOCH_BITS) | epoch;
  }

  public static long getEpoch(long ledgerId) {
    return ledgerId & ((1L << EPOCH_BITS) - 1);
  }

  public static int getPartition(long ledgerId) {
    return (int) (ledgerId >>> EPOCH_BITS);
  }
}

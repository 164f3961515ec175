package io.lineal.store;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The cache memory that one store has borrowed from the other stores of its process, or lent to
 * them. A standby serves no reads, so it lends to leaders whose caches are full. A loan changes in
 * small steps, because a cache that is suddenly above its limit postpones writes.
 */
final class MemoryLoan {
  /** Leaves a standby the memory of its deltas, and a little for records that it writes back. */
  private static final double MAX_LENT_FRACTION = 0.23;

  private static final int STEPS_PER_SHARE = 1024;
  private static final int MAX_OFFERED_STEP_COUNT = 8;

  /** A promoted standby misses often until it has its memory back, which then takes 1.5 s. */
  private static final int REPAID_STEP_COUNT = 4;

  /** What has been lent and not borrowed. It is negative while a lender waits for repayment. */
  private final AtomicLong offeredBytes;

  private long borrowedBytes;
  private boolean leading;

  MemoryLoan(AtomicLong offeredBytes) {
    this.offeredBytes = offeredBytes;
  }

  /** Returns a negative number for a store that lends. */
  long getBorrowedBytes() {
    return borrowedBytes;
  }

  void setLeading(boolean newLeading) {
    leading = newLeading;
  }

  /** Takes one step, for a store whose own memory for records and deltas is {@code shareBytes}. */
  void adjust(long shareBytes, boolean isCacheFull) {
    long stepBytes = shareBytes / STEPS_PER_SHARE;
    long maxOffer = MAX_OFFERED_STEP_COUNT * stepBytes;
    long offer = offeredBytes.get();
    long minBorrowedBytes = leading ? 0 : (long) (-MAX_LENT_FRACTION * shareBytes);
    if (borrowedBytes < minBorrowedBytes) {
      long claimBytes = Math.min(REPAID_STEP_COUNT * stepBytes, minBorrowedBytes - borrowedBytes);
      borrowBytes(Math.clamp(offer + maxOffer, 0, claimBytes));
    } else if (offer < (leading ? 0 : maxOffer)) {
      long repaidBytes = Math.clamp(-offer, stepBytes, REPAID_STEP_COUNT * stepBytes);
      borrowBytes(-Math.min(repaidBytes, borrowedBytes - minBorrowedBytes));
    } else if (leading && isCacheFull) {
      borrowBytes(Math.min(stepBytes, offer));
    }
  }

  void cancel() {
    borrowBytes(-borrowedBytes);
  }

  private void borrowBytes(long byteCount) {
    borrowedBytes += byteCount;
    offeredBytes.addAndGet(-byteCount);
  }
}

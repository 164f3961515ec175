package io.lineal.queue.journal;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One partition's fence and latest ledger, including records that are not yet durable. It has no
 * lock, so a fence check never waits for the journal. Thread-safe.
 */
public final class FenceState {
  private final AtomicLong fencedLedgerId = new AtomicLong(-1);
  private final AtomicLong latestLedgerId = new AtomicLong(-1);
  private final AtomicLong repeatCount = new AtomicLong();

  /** The writer's own number, on which the nodes agree although a round asks only a majority. */
  private volatile long checkedRound;

  public boolean isFenced(long ledgerId) {
    return ledgerId <= fencedLedgerId.get();
  }

  /** Must precede the acknowledgement of the fence. */
  public void raiseFence(long ledgerId) {
    fencedLedgerId.accumulateAndGet(ledgerId, Math::max);
    // Nodes that have restarted have lower counts, so a higher one would hide their appends.
    repeatCount.set(0);
    checkedRound = 0;
  }

  public void recordEntry(long ledgerId) {
    if (latestLedgerId.getAndAccumulate(ledgerId, Math::max) < ledgerId) {
      checkedRound = 0;
    }
  }

  void recordRepeat() {
    repeatCount.incrementAndGet();
  }

  /** See {@link EntryStore#getRepeatCount}. */
  long getRepeatCount() {
    return repeatCount.get() + checkedRound;
  }

  /** An entry of a later ledger shows that a majority has fenced {@code ledgerId}. */
  public FenceVerdict checkFence(long ledgerId, long round) {
    long latestId = latestLedgerId.get();
    if (isFenced(ledgerId) || ledgerId < latestId) {
      return FenceVerdict.FENCED;
    }
    if (ledgerId > latestId) {
      return FenceVerdict.UNKNOWN_LEDGER;
    }
    checkedRound = round;
    return FenceVerdict.NOT_FENCED;
  }
}

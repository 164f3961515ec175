package io.lineal.core.health;

import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.tick.ReadCounter;
import io.lineal.protocol.ScanPosition;
import java.time.Duration;

/**
 * Tests a disk with a burst of one-record scans. A replica that applies deltas reads so little that
 * its own reads show late, or never, whether the disk can serve a leader.
 */
final class ReadProbe {
  private static final int SCAN_COUNT = 64;
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  // Outlasts the delay in HandoverPolicy, so that one burst is enough for a handover.
  private static final long VALIDITY_NANOS = Duration.ofSeconds(8).toNanos();

  private final RecordStore store;
  private final RunClock clock;
  private final ReadCounter shardReads;
  private final SlotRange slots;
  private final long timeoutNanos;
  private final Runnable onRead;
  private int burstCount;
  private int pendingScanCount;
  private long nextBurstNanos;
  private ReadWait readWait;
  private long passedUntilNanos;
  private boolean required;

  ReadProbe(
      RecordStore store,
      RunClock clock,
      ReadCounter shardReads,
      SlotRange slots,
      long timeoutNanos,
      Runnable onRead) {
    this.store = store;
    this.clock = clock;
    this.shardReads = shardReads;
    this.readWait = ReadWait.start(clock, shardReads);
    this.slots = slots;
    this.timeoutNanos = timeoutNanos;
    this.onRead = onRead;
  }

  /** Returns true from {@link #require}, or a late burst, until a burst has ended in time. */
  boolean isRequired() {
    return required;
  }

  /** Returns true if a burst has recently ended within the timeout. */
  boolean hasPassed() {
    return !required && clock.getNanos() < passedUntilNanos;
  }

  void require() {
    required = true;
    nextBurstNanos = clock.getNanos() + INTERVAL_NANOS;
  }

  void tick() {
    required |= pendingScanCount > 0 && isBurstLate();
    if (required) {
      startBurstIfDue();
    }
  }

  void startBurstIfDue() {
    if (pendingScanCount > 0 || clock.getNanos() < nextBurstNanos) {
      return;
    }
    readWait = ReadWait.start(clock, shardReads);
    pendingScanCount = SCAN_COUNT;
    burstCount++; // Each burst reads other slots, which an earlier one cannot have cached.
    for (int index = 0; index < SCAN_COUNT; index++) {
      int offset = (slots.getSlotCount() * index / SCAN_COUNT + burstCount) % slots.getSlotCount();
      store.scan(
          ScanPosition.atSlot(slots.firstSlot() + offset),
          /* maxBytes= */ 1,
          (_, _) -> true,
          _ -> finishScan());
    }
  }

  private void finishScan() {
    onRead.run();
    if (--pendingScanCount == 0) {
      required = isBurstLate();
      passedUntilNanos = clock.getNanos() + VALIDITY_NANOS;
      nextBurstNanos = clock.getNanos() + INTERVAL_NANOS;
    }
  }

  private boolean isBurstLate() {
    return readWait.isDiskSlow(timeoutNanos);
  }
}

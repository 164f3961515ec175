package io.lineal.core.health;

import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.ScanPosition;
import java.time.Duration;

/**
 * Tests a disk whose reads were slow, with a burst of one-record scans. A standby reads so little
 * that its own reads do not show whether the disk could serve a leader again.
 */
final class ReadProbe {
  private static final int SCAN_COUNT = 64;
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final RecordStore store;
  private final RunClock clock;
  private final SlotRange slots;
  private final long timeoutNanos;
  private final Runnable onRead;
  private int burstCount;
  private int pendingScanCount;
  private long nextBurstNanos;
  private boolean required;

  ReadProbe(
      RecordStore store, RunClock clock, SlotRange slots, long timeoutNanos, Runnable onRead) {
    this.store = store;
    this.clock = clock;
    this.slots = slots;
    this.timeoutNanos = timeoutNanos;
    this.onRead = onRead;
  }

  /** Returns true from {@link #require} until a burst has ended within the timeout. */
  boolean isRequired() {
    return required;
  }

  void require() {
    required = true;
    nextBurstNanos = clock.getNanos() + INTERVAL_NANOS;
  }

  void tick() {
    if (!required || pendingScanCount > 0 || clock.getNanos() < nextBurstNanos) {
      return;
    }
    long startNanos = clock.getNanos();
    pendingScanCount = SCAN_COUNT;
    burstCount++; // Each burst reads other slots, which an earlier one cannot have cached.
    for (int index = 0; index < SCAN_COUNT; index++) {
      int offset = (slots.getSlotCount() * index / SCAN_COUNT + burstCount) % slots.getSlotCount();
      store.scan(
          ScanPosition.atSlot(slots.firstSlot() + offset),
          /* maxBytes= */ 1,
          (_, _) -> true,
          _ -> finishScan(startNanos));
    }
  }

  private void finishScan(long startNanos) {
    onRead.run();
    if (--pendingScanCount == 0) {
      required = clock.getNanosSince(startNanos) >= timeoutNanos;
      nextBurstNanos = clock.getNanos() + INTERVAL_NANOS;
    }
  }
}

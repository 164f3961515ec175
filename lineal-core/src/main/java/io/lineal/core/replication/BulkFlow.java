package io.lineal.core.replication;

import java.util.function.LongSupplier;

/** O4: fits one direction's batches or pages into a {@link CongestionWindow}. */
final class BulkFlow {
  /** Smaller messages are mostly overhead, so they are only for a window below two of these. */
  static final int SMALL_MESSAGE_BYTES = 2 << 10;

  private static final int MESSAGES_PER_WINDOW = 4;

  private final LongSupplier clockNanos;
  private final CongestionWindow window;
  private long lastMessageBytes;
  private long lastMessageNanos;

  BulkFlow(LongSupplier clockNanos, CongestionWindow window) {
    this.clockNanos = clockNanos;
    this.window = window;
  }

  /** Returns the size at which a message should end. */
  int getMessageBytes() {
    long windowBytes = window.getBytes();
    return (int)
        Math.max(windowBytes / MESSAGES_PER_WINDOW, Math.min(windowBytes / 2, SMALL_MESSAGE_BYTES));
  }

  /** Returns true if a message like the last one may join {@code inFlightBytes}. */
  boolean requestCapacity(long inFlightBytes) {
    if (isPaused()) {
      window.markPaused();
      return false;
    }
    if (inFlightBytes > 0 && inFlightBytes + lastMessageBytes > window.getBytes()) {
      window.markFull();
      return false;
    }
    return true;
  }

  /** Returns true from the load at which the window grows. */
  boolean isHalfUsed(long inFlightBytes) {
    return inFlightBytes >= window.getBytes() / 2;
  }

  void recordMessage(long byteCount, long inFlightBytes) {
    lastMessageBytes = byteCount;
    lastMessageNanos = clockNanos.getAsLong();
    if (isHalfUsed(inFlightBytes + byteCount)) {
      window.markUsed();
    }
  }

  /**
   * Returns true during the pause after an oversized message. A record is never split, so a message
   * of n times the window is followed by a pause of n round trips.
   */
  private boolean isPaused() {
    return lastMessageBytes > window.getBytes()
        && clockNanos.getAsLong() - lastMessageNanos
            < window.getCycleNanos() * lastMessageBytes / window.getBytes();
  }
}

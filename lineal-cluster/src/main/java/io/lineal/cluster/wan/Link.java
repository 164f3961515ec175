package io.lineal.cluster.wan;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** One direction between two sites. Any thread may change it; one relay loop transmits on it. */
final class Link {
  /** On a capped link, connections take turns of this length, so none starves another. */
  static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

  private static final long NANOS_PER_SECOND = Duration.ofSeconds(1).toNanos();
  private static final int MIN_TURN_BYTES = 1500;
  private static final int MAX_TURN_BYTES = 1 << 20;

  private final int from;
  private final int to;
  private final AtomicLong forwardedBytes = new AtomicLong();
  private volatile long delayNanos;
  private volatile long bytesPerSecond;
  private volatile boolean cut;
  private long busyUntilNanos = System.nanoTime();

  Link(int from, int to, Duration delay) {
    this.from = from;
    this.to = to;
    this.delayNanos = delay.toNanos();
  }

  boolean isCut() {
    return cut;
  }

  long getDelayNanos() {
    return delayNanos;
  }

  /** Returns the most that one connection may submit at once. */
  int getTurnBytes() {
    long rate = bytesPerSecond;
    return rate == 0
        ? MAX_TURN_BYTES
        : Math.clamp(rate / (NANOS_PER_SECOND / TURN_NANOS), MIN_TURN_BYTES, MAX_TURN_BYTES);
  }

  /** Queues {@code byteCount} behind earlier bytes, and returns when the last one is sent. */
  long reserveBandwidth(int byteCount, long nowNanos) {
    long rate = bytesPerSecond;
    busyUntilNanos =
        rate == 0
            ? nowNanos
            : Math.max(busyUntilNanos, nowNanos) + byteCount * NANOS_PER_SECOND / rate;
    return busyUntilNanos;
  }

  void addForwardedBytes(long byteCount) {
    forwardedBytes.addAndGet(byteCount);
  }

  void applyIfMatching(LinkChange change) {
    if (!change.matchesLink(from, to)) {
      return;
    }
    if (change.delayMicros() != null) {
      delayNanos = change.delayMicros() * 1000;
    }
    if (change.bytesPerSecond() != null) {
      bytesPerSecond = change.bytesPerSecond();
    }
    if (change.cut() != null) {
      cut = change.cut();
    }
  }

  LinkStatus getStatus() {
    return new LinkStatus(from, to, delayNanos / 1000, bytesPerSecond, cut, forwardedBytes.get());
  }
}

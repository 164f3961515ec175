package io.lineal.core.catchup;

import io.lineal.core.spi.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * X6: spaces out catch-up traffic. Sent in a burst, it would queue ahead of the replies to clients
 * in the node's network interface (journal/catch-up.md).
 */
public final class RateLimiter {
  // Makes up for late timers, so that a busy thread still reaches the rate.
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private long dueNanos;

  public RateLimiter(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
    this.dueNanos = scheduler.getNanos();
  }

  /** Counts {@code byteCount} bytes, and runs {@code next} once the rate allows more. */
  public void runAfterBytes(long byteCount, Runnable next) {
    long nowNanos = scheduler.getNanos();
    long delayNanos = Math.max(dueNanos - nowNanos, -MAX_CREDIT_NANOS);
    dueNanos = nowNanos + delayNanos + byteCount * TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
    if (delayNanos <= 0) {
      next.run();
    } else {
      scheduler.schedule(delayNanos, next);
    }
  }
}

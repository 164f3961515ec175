package io.lineal.verify;

import java.util.concurrent.TimeUnit;

/** Limits the keys that all threads together compare per second. Idle time earns no credit. */
public final class Throttle {
  private static final double STEPS_PER_SECOND = 16;

  private final double nanosPerKey;
  private long nextNanos = System.nanoTime();

  public Throttle(double keysPerSecond) {
    nanosPerKey = TimeUnit.SECONDS.toNanos(1) / keysPerSecond;
  }

  public static Throttle createUnlimited() {
    return new Throttle(Double.POSITIVE_INFINITY);
  }

  /** Returns how many keys a replica may read at once: those of a sixteenth of a second. */
  int getKeysPerStep() {
    return Math.max(1, (int) (TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND / nanosPerKey));
  }

  void waitForKeys(int keyCount) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reserveKeys(keyCount, System.nanoTime()));
  }

  /** Returns how long the caller must wait. */
  synchronized long reserveKeys(int keyCount, long nowNanos) {
    long delayNanos = Math.max(nextNanos - nowNanos, 0);
    nextNanos = nowNanos + delayNanos + (long) (keyCount * nanosPerKey);
    return delayNanos;
  }
}

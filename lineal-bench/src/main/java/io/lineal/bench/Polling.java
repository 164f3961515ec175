package io.lineal.bench;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Bounded waits for a condition. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /** Returns true as soon as {@code condition} holds, or false after {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }
}

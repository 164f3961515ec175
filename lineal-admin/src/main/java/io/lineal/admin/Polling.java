package io.lineal.admin;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Bounded waits for state that other processes change. */
public final class Polling {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(500);

  public interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns false if {@code timeout} passes first. The interval grows with the time waited. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    return waitUntil(timeout, MAX_INTERVAL, condition);
  }

  /** The same, for a caller that must notice the change within {@code maxInterval}. */
  public static boolean waitUntil(Duration timeout, Duration maxInterval, Condition condition)
      throws IOException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(
            Duration.ofNanos(
                Math.clamp(elapsedNanos / 10, MIN_INTERVAL.toNanos(), maxInterval.toNanos())));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the cluster");
      }
    }
    return true;
  }
}

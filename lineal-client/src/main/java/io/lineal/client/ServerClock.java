package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * T2: a lower bound on a server's deadline clock. The server took each reading before the client
 * received it, and its clock has since run at most 1% slower than the client's monotonic clock.
 *
 * <p>Two readings that are too far apart also reveal a pause that stopped all the client's clocks.
 */
final class ServerClock {
  private static final int DRIFT_DIVISOR = 100;
  private static final long MIN_JUMP_NANOS = MILLISECONDS.toNanos(20);

  /** The server read its clock between {@code requestedNanos} and {@code receivedNanos}. */
  record Reading(long serverNanos, long requestedNanos, long receivedNanos) {}

  private Reading tightest;
  private Reading latest;
  private @Nullable Reading latestJump;

  /**
   * {@code previous} is the clock of an earlier connection, if any. Its {@code tightest} reading is
   * not kept, because the server may have restarted since.
   */
  ServerClock(Reading first, @Nullable ServerClock previous) {
    tightest = first;
    latest = previous == null ? first : previous.latest;
    latestJump = previous == null ? null : previous.latestJump;
    addReading(first);
  }

  /** Keeps the reading that gives the tighter bound, so a delayed one does not shorten timeouts. */
  void addReading(Reading reading) {
    long maxElapsedNanos = reading.receivedNanos - latest.requestedNanos;
    if (reading.serverNanos - latest.serverNanos
        > maxElapsedNanos + maxElapsedNanos / DRIFT_DIVISOR + MIN_JUMP_NANOS) {
      latestJump = reading;
    }
    latest = reading;
    if (reading.serverNanos - toServerNanos(reading.receivedNanos) > 0) {
      tightest = reading;
    }
  }

  /** Returns true if a reading after {@code nanos} showed time that the client did not count. */
  boolean hasJumpedSince(long nanos) {
    return latestJump != null && latestJump.receivedNanos - nanos >= 0;
  }

  /** Returns a time that the server's clock has reached when the client's reads {@code nanos}. */
  long toServerNanos(long nanos) {
    long elapsedNanos = nanos - tightest.receivedNanos;
    return tightest.serverNanos + elapsedNanos - Math.abs(elapsedNanos) / DRIFT_DIVISOR;
  }
}

package io.lineal.client;

/**
 * T2: a lower bound on a server's monotonic clock. The server took each reading before the client
 * received it, and its clock has since run at most 1% slower than the client's.
 */
final class ServerClock {
  private static final int DRIFT_DIVISOR = 100;

  private long serverNanos;
  private long receivedNanos;

  ServerClock(long serverNanos, long receivedNanos) {
    this.serverNanos = serverNanos;
    this.receivedNanos = receivedNanos;
  }

  /** Keeps the reading that gives the tighter bound, so a delayed one does not shorten timeouts. */
  void addReading(long newServerNanos, long newReceivedNanos) {
    if (newServerNanos - toServerNanos(newReceivedNanos) > 0) {
      serverNanos = newServerNanos;
      receivedNanos = newReceivedNanos;
    }
  }

  /** Returns a time that the server's clock has reached when the client's reads {@code nanos}. */
  long toServerNanos(long nanos) {
    long elapsedNanos = nanos - receivedNanos;
    return serverNanos + elapsedNanos - Math.abs(elapsedNanos) / DRIFT_DIVISOR;
  }
}

package io.lineal.store;

/** Spreads the batches of a flush evenly over the time until its deadline. */
record FlushPacer(long deadlineNanos) {
  /** A floor of 1 MB/s on the rate, so that a flush of few records ends early. */
  private static final long MAX_NANOS_PER_BYTE = 1000;

  /** Returns when the batch after this one is due. */
  long computeDueNanos(long nowNanos, long batchBytes, double laterBytes) {
    double share = batchBytes / (batchBytes + laterBytes);
    long intervalNanos = (long) (share * (deadlineNanos - nowNanos));
    return nowNanos + Math.min(intervalNanos, batchBytes * MAX_NANOS_PER_BYTE);
  }
}

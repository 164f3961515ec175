package io.lineal.bench.fault;

import java.time.Duration;

/** A period on the clock of {@link System#nanoTime}. */
record Interval(long startNanos, long endNanos) {
  static Interval endNow(long startNanos) {
    return new Interval(startNanos, System.nanoTime());
  }

  Interval skipStart(Duration duration) {
    return new Interval(startNanos + duration.toNanos(), endNanos);
  }

  boolean contains(long nanos) {
    return nanos - startNanos >= 0 && endNanos - nanos > 0;
  }

  double getMillis() {
    return (endNanos - startNanos) / 1e6;
  }
}

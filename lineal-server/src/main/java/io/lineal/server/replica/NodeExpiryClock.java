package io.lineal.server.replica;

import io.lineal.core.message.ClockReading;
import io.lineal.core.partition.ExpiryClock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The expiry clock of a node's replicas, for its other threads. */
public final class NodeExpiryClock {
  /** The last trusted time minus the monotonic clock, which no step of the wall clock changes. */
  private volatile @Nullable Long offsetMillis;

  void publishTime(long trustedMillis) {
    if (trustedMillis != ClockReading.UNKNOWN) {
      offsetMillis = trustedMillis - getMonotonicMillis();
    }
  }

  /** Returns the wall clock, unless the replicas ignore it. */
  public long getMillis() {
    long wallMillis = System.currentTimeMillis();
    Long offset = offsetMillis;
    long expiryMillis = offset == null ? wallMillis : getMonotonicMillis() + offset;
    return Math.abs(expiryMillis - wallMillis) <= ExpiryClock.TOLERANCE_MILLIS
        ? wallMillis
        : expiryMillis;
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}

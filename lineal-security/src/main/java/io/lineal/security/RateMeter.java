package io.lineal.security;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the reads or the writes of one identity at one node, and limits their rate with a token
 * bucket that holds one second's worth. Thread-safe.
 */
public final class RateMeter {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final String identityName;
  private final String kind;
  private final LongAdder admittedCount = new LongAdder();
  private final LongAdder refusedCount = new LongAdder();

  /** When the bucket was, or will stop being, empty. */
  private final AtomicLong emptyNanos;

  private volatile int maxRate = Quota.UNLIMITED;
  private volatile String refusalCause = "";

  RateMeter(String identityName, String kind, long nowNanos) {
    this.identityName = identityName;
    this.kind = kind;
    this.emptyNanos = new AtomicLong(nowNanos - SECOND_NANOS);
  }

  void setMaxRate(int perSecond) {
    refusalCause =
        "identity %s exceeds its limit of %s %ss per second at this node"
            .formatted(identityName, perSecond, kind);
    maxRate = perSecond;
  }

  /** Returns false if the request must be refused. {@code nowNanos} is on the deadline clock. */
  public boolean tryAdmitRequest(long nowNanos) {
    if (!hasCapacity(nowNanos)) {
      refusedCount.increment();
      return false;
    }
    chargeRequests(1, nowNanos);
    return true;
  }

  public boolean hasCapacity(long nowNanos) {
    int rate = maxRate;
    return rate == Quota.UNLIMITED || nowNanos - emptyNanos.get() >= SECOND_NANOS / rate;
  }

  /** Counts what has been served, such as the records of a page. Later requests pay any debt. */
  public void chargeRequests(int count, long nowNanos) {
    admittedCount.add(count);
    int rate = maxRate;
    if (rate == Quota.UNLIMITED) {
      return;
    }
    long costNanos = SECOND_NANOS * count / rate;
    long previousNanos;
    do {
      previousNanos = emptyNanos.get();
    } while (!emptyNanos.compareAndSet(
        previousNanos, nowNanos - Math.min(nowNanos - previousNanos, SECOND_NANOS) + costNanos));
  }

  public String getRefusalCause() {
    return refusalCause;
  }

  public String getIdentityName() {
    return identityName;
  }

  /** Returns {@code read} or {@code write}. */
  public String getKind() {
    return kind;
  }

  public long getAdmittedCount() {
    return admittedCount.sum();
  }

  public long getRefusedCount() {
    return refusedCount.sum();
  }
}

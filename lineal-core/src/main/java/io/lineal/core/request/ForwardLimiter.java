package io.lineal.core.request;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * O7: measures and bounds the queue of forwarded requests to one site. Without a bound, those
 * beyond the master's rate wait until their deadline, and end with an unknown outcome
 * (journal/forwarded-overload.md).
 *
 * <p>Probes travel in order with the requests and replies, and statuses on another connection. The
 * difference of their round trips is therefore the queue's delay, whatever the network, a commit or
 * a pause takes. Nothing is refused until that delay is excessive, so a short burst is admitted
 * whole.
 */
final class ForwardLimiter {
  /** Enough to keep the master busy while further requests are refused. */
  private static final int MIN_WINDOW_COUNT = 128;

  /** Fewer requests start no probe, so that light traffic causes few further messages. */
  private static final int MIN_PROBED_COUNT = 64;

  private static final long MAX_QUEUE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long LIMIT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long STALL_NANOS = Duration.ofMillis(400).toNanos();
  private static final int WRITE_WINDOW_GAIN = 4;
  private static final double RATE_SMOOTHING = 0.2;

  private record Probe(long requestCount, long sentNanos) {}

  private final ArrayDeque<Probe> pendingProbes = new ArrayDeque<>();
  private long leaderEpoch;
  private long sentCount;

  /** The requests before the last answered probe. They have left the queue, or are lost. */
  private long drainedCount;

  private long drainNanos;
  private long tickNanos;
  private long tickDrainedCount;
  private double requestsPerNano;
  private long windowCount;
  private long limitEndNanos;
  private long lastStatusNanos;
  private long silenceEndNanos;
  private boolean wasLate;

  ForwardLimiter(long nowNanos) {
    this.tickNanos = nowNanos;
    this.lastStatusNanos = nowNanos;
    this.silenceEndNanos = nowNanos;
    reset(nowNanos);
  }

  /** Resets this if the site has a new leader, whose connection has a queue of its own. */
  void followLeader(long epoch, long nowNanos) {
    if (epoch != leaderEpoch) {
      leaderEpoch = epoch;
      reset(nowNanos);
    }
  }

  /** Counts every request so far as drained, and ends the limit. */
  void reset(long nowNanos) {
    pendingProbes.clear();
    drainedCount = sentCount;
    tickDrainedCount = sentCount;
    drainNanos = nowNanos - STALL_NANOS;
    limitEndNanos = nowNanos;
    wasLate = false;
  }

  /** Returns false if a new request must be refused. */
  boolean hasCapacity(long nowNanos) {
    return !isLimited(nowNanos) || sentCount - drainedCount < windowCount;
  }

  /**
   * Returns false if a new write must wait here, where it can still be refused. A burst would
   * otherwise be sent whole before any probe has measured the master's rate. The limit is twice the
   * minimum window at first, and then grows with the rate at which the queue drains.
   */
  boolean maySendWrite() {
    return sentCount - drainedCount
        < 2L * MIN_WINDOW_COUNT + WRITE_WINDOW_GAIN * Math.max(windowCount - MIN_WINDOW_COUNT, 0);
  }

  private boolean isLimited(long nowNanos) {
    return nowNanos - limitEndNanos < 0;
  }

  /** Counts an attempt that is sent, and returns its number for {@link #isQueued}. */
  long recordAttempt() {
    return ++sentCount;
  }

  /** Returns true if the queue advances, and has not reached {@code attemptNumber} yet. */
  boolean isQueued(long attemptNumber, long nowNanos) {
    return attemptNumber > drainedCount && nowNanos - drainNanos < STALL_NANOS;
  }

  /** Returns the request count for a probe that the caller must send now, or 0 for no probe. */
  long startProbe(long nowNanos) {
    if (pendingProbes.isEmpty() && sentCount - drainedCount < MIN_PROBED_COUNT) {
      return 0;
    }
    // Without new requests, the last probe is repeated, because it may be lost.
    if (pendingProbes.isEmpty() || pendingProbes.getLast().requestCount() < sentCount) {
      pendingProbes.add(new Probe(sentCount, nowNanos));
    }
    return sentCount;
  }

  void handleProbeReply(long requestCount, long nowNanos) {
    while (!pendingProbes.isEmpty() && pendingProbes.getFirst().requestCount() <= requestCount) {
      drainedCount = pendingProbes.removeFirst().requestCount();
      drainNanos = nowNanos;
    }
  }

  /**
   * Sets the window to the requests that drain within the tolerated delay (Little's law). A probe's
   * age ends at {@code statusNanos}, when the site's last status arrived, so the requests for a
   * silent leader wait for its successor. It starts anew after a silence, which is no queue delay.
   */
  void tick(long nowNanos, long statusNanos, long statusRoundTripNanos) {
    double rate = (double) (drainedCount - tickDrainedCount) / Math.max(nowNanos - tickNanos, 1);
    requestsPerNano += RATE_SMOOTHING * (rate - requestsPerNano);
    tickNanos = nowNanos;
    tickDrainedCount = drainedCount;

    long maxDelayNanos = statusRoundTripNanos + MAX_QUEUE_NANOS;
    windowCount = Math.max((long) (requestsPerNano * maxDelayNanos), MIN_WINDOW_COUNT);
    // The window keeps the delay below MAX_QUEUE_NANOS, so half of it prolongs the limit. Refusals
    // must not: a client that sends in bursts would be held at the rate that the window allows.
    long lateNanos = maxDelayNanos - (isLimited(nowNanos) ? MAX_QUEUE_NANOS / 2 : 0);
    if (statusNanos - lastStatusNanos > STALL_NANOS) {
      silenceEndNanos = statusNanos;
    }
    lastStatusNanos = statusNanos;
    boolean isLate =
        !pendingProbes.isEmpty()
            && statusNanos - pendingProbes.getFirst().sentNanos() > lateNanos
            && statusNanos - silenceEndNanos > lateNanos;
    // After a pause, a status can precede the reply to a probe, but not by a whole tick.
    if (isLate && wasLate) {
      limitEndNanos = nowNanos + LIMIT_NANOS;
    }
    wasLate = isLate;
  }
}

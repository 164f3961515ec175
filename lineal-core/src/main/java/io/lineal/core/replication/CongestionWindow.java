package io.lineal.core.replication;

import io.lineal.core.MemoryLimits;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * O4: limits the bulk bytes in flight between two leaders, so that they build no queue ahead of
 * requests and statuses. TCP would fill any buffer on the path.
 *
 * <p>The window grows while it is used, and shrinks when the round trip exceeds its minimum by
 * {@link #MAX_QUEUE_NANOS}. All partitions on a link see that delay, so they empty the queue
 * together. A delay that two reductions leave unchanged has another cause, and is tolerated from
 * then on (journal/catch-up-pacing.md).
 *
 * <p>Until the first congestion, the window is in slow start: it grows once per round trip, by as
 * much as the delay of a probe behind a full window allows.
 */
final class CongestionWindow {
  private static final long MAX_QUEUE_NANOS = Duration.ofMillis(80).toNanos();

  /** Each decision uses the lowest sample of an interval, which hides short pauses of a thread. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(140).toNanos();

  /** Acknowledgements travel in statuses, so the window also has to cover their period. */
  private static final long ACKNOWLEDGEMENT_NANOS = Duration.ofMillis(50).toNanos();

  private static final long MAX_DRAIN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NO_SAMPLE = Long.MAX_VALUE;

  // These two are for all partitions together, which usually share the link. A floor for each
  // partition would let hundreds of them overload it (journal/replay-and-credits.md).
  private static final int INITIAL_LINK_BYTES = 512 << 10;
  private static final int MIN_LINK_BYTES = 32 << 10;

  /** A probe follows a burst by up to one status period, so it can underestimate the queue. */
  private static final double MAX_SLOW_START_GROWTH = 4;

  private static final double FAST_GROWTH = 1.4;
  private static final double SLOW_GROWTH = 1.1;
  private static final int SLOW_INTERVAL_COUNT = 10;
  private static final double DRAIN_FACTOR = 0.9;
  private static final double MIN_FIRST_REDUCTION = 0.5;
  private static final int MAX_INEFFECTIVE_REDUCTIONS = 2;
  private static final double TOLERANCE_DECAY = 0.1;

  private final LongSupplier clockNanos;
  private final long initialBytes;
  private final long minBytes;
  private long windowBytes;
  private boolean used;
  private boolean paused;
  private boolean inSlowStart;

  /** Whether, and since when, a flow has waited for the window at its current size. */
  private boolean full;

  private long fullNanos;

  /** True from a slow-start step until the larger window is full. */
  private boolean filling;

  private long intervalStartNanos;
  private long intervalRoundTripNanos = NO_SAMPLE;
  private long intervalPageBytes;
  private long firstProbeNanos;
  private long minRoundTripNanos = NO_SAMPLE;
  private long toleranceNanos;
  private long congestedRoundTripNanos = NO_SAMPLE;
  private int ineffectiveReductionCount;
  private int remainingSlowIntervals;

  CongestionWindow(LongSupplier clockNanos, int partitionCount) {
    this.clockNanos = clockNanos;
    this.minBytes = MIN_LINK_BYTES / partitionCount;
    this.initialBytes = Math.max(INITIAL_LINK_BYTES / partitionCount, BulkFlow.SMALL_MESSAGE_BYTES);
    reset();
    windowBytes = initialBytes; // A new leader usually continues live streams.
  }

  /** Starts small again, as after a cut, when a backlog waits and the route may be another one. */
  void reset() {
    setBytes(Math.max(initialBytes / 4, minBytes));
    inSlowStart = true;

    startInterval();
    firstProbeNanos = intervalStartNanos;
    congestedRoundTripNanos = NO_SAMPLE;
    remainingSlowIntervals = 0;
  }

  long getBytes() {
    return windowBytes;
  }

  /** Returns the time in which one window is acknowledged if nothing queues, or 0 if unknown. */
  long getCycleNanos() {
    return minRoundTripNanos == NO_SAMPLE ? 0 : minRoundTripNanos + ACKNOWLEDGEMENT_NANOS;
  }

  /**
   * Allows the window to grow in this interval. Only a window that a flow has nearly filled has
   * shown that the link can carry it.
   */
  void markUsed() {
    used = true;
  }

  /** Records that a flow has more to send than the window allows. */
  void markFull() {
    // A window that only lost or earlier messages occupy has not been tested.
    if (!used || full) {
      return;
    }
    full = true;
    fullNanos = clockNanos.getAsLong();
    if (filling) {
      // Probes that were sent ahead of the step's burst would justify further growth.
      filling = false;
      firstProbeNanos = fullNanos;
      intervalRoundTripNanos = NO_SAMPLE;
    }
  }

  /**
   * Doubles the current interval, because a flow pauses after a record larger than the window. Such
   * a record delays probes by itself, so only a longer delay shows that the window is too large.
   */
  void markPaused() {
    used = true;
    paused = true;
  }

  /** Counts a page for the other leader, whose own window has admitted it. */
  void recordServedPage(int byteCount) {
    intervalPageBytes += byteCount;
  }

  /** Ignores a probe that is older than the effect of the last reduction or slow-start step. */
  void addSample(long sentNanos, long roundTripNanos) {
    if (roundTripNanos < 0 || sentNanos - firstProbeNanos < 0) {
      return;
    }
    intervalRoundTripNanos = Math.min(intervalRoundTripNanos, roundTripNanos);
    if (inSlowStart && full && sentNanos - fullNanos >= 0) {
      full = false;
      growInSlowStart(roundTripNanos);
    }
  }

  /** The queue behind a full window is proportional to its size, so it limits the next step. */
  private void growInSlowStart(long roundTripNanos) {
    long queueNanos = Math.max(roundTripNanos - minRoundTripNanos, 1);
    if (minRoundTripNanos != NO_SAMPLE && queueNanos < MAX_QUEUE_NANOS / 2) {
      grow(Math.min((double) MAX_QUEUE_NANOS / queueNanos, MAX_SLOW_START_GROWTH));
      startInterval();
      filling = true;
    }
  }

  void tick() {
    long nowNanos = clockNanos.getAsLong();
    if (intervalRoundTripNanos == NO_SAMPLE) {
      intervalStartNanos = nowNanos;
      intervalPageBytes = 0;
    } else if (nowNanos - intervalStartNanos >= (paused ? 2 : 1) * INTERVAL_NANOS) {
      adjustWindow(intervalRoundTripNanos);
      startInterval();
    }
  }

  private void startInterval() {
    intervalStartNanos = clockNanos.getAsLong();
    intervalRoundTripNanos = NO_SAMPLE;
    intervalPageBytes = 0;
    used = false;
    paused = false;
  }

  private void adjustWindow(long roundTripNanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);

    long queueNanos = roundTripNanos - minRoundTripNanos - toleranceNanos;
    if (queueNanos > MAX_QUEUE_NANOS) {
      handleCongestion(roundTripNanos, queueNanos);
      return;
    }
    congestedRoundTripNanos = NO_SAMPLE;
    toleranceNanos += (long) (Math.min(queueNanos, 0) * TOLERANCE_DECAY);
    boolean isFast = remainingSlowIntervals == 0 && queueNanos < MAX_QUEUE_NANOS / 2;
    remainingSlowIntervals = Math.max(remainingSlowIntervals - 1, 0);
    if (used) {
      grow(isFast ? FAST_GROWTH : SLOW_GROWTH);
    }
    if (inSlowStart && isFast) {
      raiseToPageRate();
    }
  }

  /** Pages test the same link, so the replay after a copy needs no second slow start. */
  private void raiseToPageRate() {
    long elapsedNanos = clockNanos.getAsLong() - intervalStartNanos;
    long cycleBytes = intervalPageBytes * Math.min(getCycleNanos(), elapsedNanos) / elapsedNanos;
    if (cycleBytes > windowBytes) {
      setBytes(Math.min(cycleBytes, MemoryLimits.MAX_STREAM_BYTES));
    }
  }

  private void grow(double factor) {
    // The constant term makes the windows of the partitions converge.
    setBytes(Math.min((long) (windowBytes * factor) + minBytes / 2, MemoryLimits.MAX_STREAM_BYTES));
  }

  private void setBytes(long byteCount) {
    windowBytes = byteCount;
    full = false;
  }

  private void handleCongestion(long roundTripNanos, long queueNanos) {
    inSlowStart = false;
    filling = false;
    boolean isFirst = congestedRoundTripNanos == NO_SAMPLE;
    boolean hasFallen = roundTripNanos < congestedRoundTripNanos * DRAIN_FACTOR;
    ineffectiveReductionCount = hasFallen ? 0 : ineffectiveReductionCount + 1;
    if (ineffectiveReductionCount == MAX_INEFFECTIVE_REDUCTIONS) {
      toleranceNanos = Math.min(roundTripNanos, congestedRoundTripNanos) - minRoundTripNanos;
      congestedRoundTripNanos = NO_SAMPLE;
      remainingSlowIntervals = 0;
      return;
    }
    double factor = DRAIN_FACTOR * getCycleNanos() / (roundTripNanos + ACKNOWLEDGEMENT_NANOS);
    long reducedBytes =
        (long) (windowBytes * (isFirst ? Math.max(factor, MIN_FIRST_REDUCTION) : factor));
    windowBytes = Math.max(reducedBytes, used ? minBytes : Math.min(windowBytes, initialBytes));
    congestedRoundTripNanos = roundTripNanos;
    remainingSlowIntervals = SLOW_INTERVAL_COUNT;
    firstProbeNanos = clockNanos.getAsLong() + Math.min(queueNanos, MAX_DRAIN_NANOS);
  }
}

package io.lineal.frontend.redis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/**
 * O10: bounds the running writes of all pipelines on one event loop, and starts the oldest waiting
 * pipeline first. Otherwise every pipeline would advance at once, and most writes would reach their
 * timeout while they run (journal/admission.md). Confined to the event loop.
 */
final class PipelineWindow {
  static final int MAX_RUNNING_COUNT = 4096;

  /** A pipeline up to this length is interactive, and never waits. */
  static final int MAX_EXEMPT_COUNT = 16;

  /** A write starts only with this much of its timeout left, and more if writes are slow. */
  private static final long MIN_MARGIN_NANOS = Duration.ofMillis(150).toNanos();

  private static final long MAX_MARGIN_NANOS = Duration.ofMillis(600).toNanos();
  private static final int TURNOVERS_PER_MARGIN = 3;

  private static final int MAX_PERMIT_COUNT = 256;
  private static final long CHECK_INTERVAL_MILLIS = 50;

  private final EventExecutor eventLoop;
  private final LongSupplier clock;
  private final long timeoutNanos;
  private final PriorityQueue<Pipeline> waiters =
      new PriorityQueue<>((first, second) -> Long.signum(first.startNanos - second.startNanos));
  private int freeCount = MAX_RUNNING_COUNT;
  private boolean checkScheduled;

  /** The time in which a whole window of writes finishes is their latency while it is full. */
  private long turnoverNanos = MAX_MARGIN_NANOS;

  private long turnoverStartNanos;
  private int finishedCount;

  PipelineWindow(EventExecutor eventLoop, LongSupplier clock, Duration timeout) {
    this.timeoutNanos = timeout.toNanos();
    this.turnoverStartNanos = clock.getAsLong();
    this.eventLoop = eventLoop;
    this.clock = clock;
  }

  /** Must follow each {@link Pipeline#tryStartWrite} that has returned true. */
  void finishWrite() {
    freeCount++;
    if (++finishedCount == MAX_RUNNING_COUNT) {
      long nowNanos = clock.getAsLong();
      finishedCount = 0;
      turnoverNanos = nowNanos - turnoverStartNanos;
      turnoverStartNanos = nowNanos;
    }
    if (freeCount > 0) {
      resumeWaiters();
    }
  }

  private void resumeWaiters() {
    while (!waiters.isEmpty() && (freeCount > 0 || waiters.element().isStale())) {
      Pipeline pipeline = waiters.remove();
      pipeline.waiting = false;
      if (pipeline.isStale()) {
        pipeline.refusing = true;
      } else {
        pipeline.takePermits();
      }
      pipeline.onResume.run();
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled && !waiters.isEmpty()) {
      checkScheduled = true;
      var _ = eventLoop.schedule(this::checkWaiters, CHECK_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private void checkWaiters() {
    checkScheduled = false;
    resumeWaiters();
    scheduleCheck();
  }

  /** The writes of one connection. */
  final class Pipeline {
    private final Runnable onResume;
    private int permitCount;
    private int requestedCount;
    private long startNanos;
    private boolean expires;
    private boolean waiting;
    private boolean refusing;

    /** {@code onResume} must not call back into the window. */
    Pipeline(Runnable onResume) {
      this.onResume = onResume;
    }

    /**
     * Returns true if the next write can be started or refused now. Otherwise {@code onResume} runs
     * when it can.
     *
     * @param waitingCount the number of commands that have not started, including this write
     * @param runningCount the number of commands that have started, and whose reply is unsent
     * @param writeExpires false if the write may wait for any time
     */
    boolean prepareWrite(
        int waitingCount, int runningCount, long writeStartNanos, boolean writeExpires) {
      if (permitCount > 0 || waiting) {
        return !waiting;
      }
      refusing = refusing && (writeStartNanos == startNanos || isTooOld(writeStartNanos));
      startNanos = writeStartNanos;
      expires = writeExpires;
      requestedCount = Math.min(waitingCount, MAX_PERMIT_COUNT);
      if (refusing) {
        return true;
      }
      if (waitingCount + runningCount <= MAX_EXEMPT_COUNT || (freeCount > 0 && waiters.isEmpty())) {
        takePermits();
        return true;
      }
      waiting = true;
      waiters.add(this);
      scheduleCheck();
      return false;
    }

    /** Returns false if the write for which {@link #prepareWrite} was true must be refused. */
    boolean tryStartWrite() {
      if (permitCount == 0) {
        return false;
      }
      permitCount--;
      return true;
    }

    /** Must be called whenever the connection cannot start a further command. */
    void releasePermits() {
      refusing = false;
      if (permitCount > 0) {
        freeCount += permitCount;
        permitCount = 0;
        resumeWaiters();
      }
    }

    private void takePermits() {
      permitCount = requestedCount;
      freeCount -= requestedCount;
    }

    private boolean isStale() {
      return expires && isTooOld(startNanos);
    }

    private boolean isTooOld(long nanos) {
      long nowNanos = clock.getAsLong();
      long latencyNanos = Math.max(turnoverNanos, nowNanos - turnoverStartNanos);
      return nowNanos - nanos
          > timeoutNanos
              - Math.clamp(TURNOVERS_PER_MARGIN * latencyNanos, MIN_MARGIN_NANOS, MAX_MARGIN_NANOS);
    }
  }
}

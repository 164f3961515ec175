package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * O9: measures how long a request would wait before the server reads it from one connection, and
 * refuses calls while that is too long. Such a refusal costs the server nothing, so no retry adds
 * to its load (journal/admission.md).
 *
 * <p>The server reads in order, so a pong shows that it has read every earlier request. A burst is
 * admitted whole. Only after a first refusal is the queue kept short.
 */
final class QueueThrottle {
  /** A sustained backlog may use this fraction of a timeout, before the first refusal. */
  private static final int TIMEOUT_PER_BACKLOG = 8;

  /** The same for the delay that is predicted from the server's rate. */
  private static final int TIMEOUT_PER_BURST_DELAY = 4;

  /** Afterwards, refusals begin at this fraction, and are certain at twice the delay. */
  private static final int TIMEOUT_PER_TARGET_DELAY = 100;

  /** One pause of either process can look like a shorter backlog. */
  private static final long MIN_BACKLOG_NANOS = MILLISECONDS.toNanos(150);

  private static final long MIN_TARGET_NANOS = MILLISECONDS.toNanos(10);

  /** An overload ends after this time without a queue of {@link #MIN_TARGET_NANOS}. */
  private static final long OVERLOAD_HOLD_NANOS = MILLISECONDS.toNanos(500);

  private static final long OVERLOAD_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long RATE_HORIZON_NANOS = MILLISECONDS.toNanos(200);
  private static final int REQUESTS_PER_PING = 1024;

  /** Keeps the server busy, and so the rate measurable, however low that is. */
  private static final int MIN_UNREAD_COUNT = 8;

  /** {@code requestCount} requests were sent before it. */
  private record Ping(long sentNanos, long requestCount, boolean isProbe) {}

  private final LongSupplier clock;
  private final Deque<Ping> pings = new ArrayDeque<>();
  private long sentCount;
  private long readCount;
  private long pingedCount;
  private long pingNanos;
  private long pongNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long queueNanos;

  /** The pauses of the server since the last pong, which say nothing about its rate. */
  private long silentNanos;

  /** Decaying sums, whose ratio is the server's time for one request. */
  private double busyNanos;

  private double servedCount;

  // Any thread reads these.
  private volatile long predictedDelayNanos;
  private volatile boolean overloaded;

  QueueThrottle(LongSupplier clock) {
    this.clock = clock;
  }

  /** Forgets the socket that has closed. */
  void reset() {
    pings.clear();
    readCount = sentCount;
    pingedCount = sentCount;
    minRoundTripNanos = Long.MAX_VALUE;
    silentNanos = 0;
    busyNanos = 0;
    servedCount = 0;
    predictedDelayNanos = 0;
    overloaded = false;
  }

  void countRequest() {
    sentCount++;
    // A prediction after each request would favour those that come first in every batch.
    if (overloaded
        && (double) (sentCount - pingedCount) * busyNanos > MIN_TARGET_NANOS * servedCount) {
      predictDelay();
    }
  }

  /** Returns true if a ping should follow the requests so far. */
  boolean needsPing() {
    return sentCount - pingedCount >= REQUESTS_PER_PING
        || (overloaded
            && sentCount > pingedCount
            && clock.getAsLong() - pingNanos >= OVERLOAD_PING_INTERVAL_NANOS);
  }

  /** {@code isProbe} is returned by the matching {@link #recordPong}. */
  void recordPing(long nowNanos, boolean isProbe) {
    pings.add(new Ping(nowNanos, sentCount, isProbe));
    pingedCount = sentCount;
    pingNanos = nowNanos;
    predictDelay();
  }

  boolean recordPong(long nowNanos) {
    Ping ping = pings.poll();
    if (ping == null) {
      return false;
    }
    long roundTripNanos = nowNanos - ping.sentNanos();
    long elapsedNanos =
        busyNanos == 0 ? roundTripNanos : Math.min(roundTripNanos, nowNanos - pongNanos);
    long gapNanos = Math.max(elapsedNanos - silentNanos, 0);
    silentNanos = 0;
    double weight = (double) RATE_HORIZON_NANOS / (double) (RATE_HORIZON_NANOS + gapNanos);
    busyNanos = busyNanos * weight + (double) gapNanos;
    servedCount = servedCount * weight + (double) (ping.requestCount() - readCount);
    readCount = ping.requestCount();
    pongNanos = nowNanos;
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    if (roundTripNanos - minRoundTripNanos >= MIN_TARGET_NANOS) {
      queueNanos = nowNanos;
    }
    predictDelay();
    return ping.isProbe();
  }

  /**
   * Ends an overload whose queue has gone, or whose server is silent.
   *
   * @param received true if any bytes have arrived since the last check
   */
  void checkOverload(long nowNanos, boolean received) {
    Ping oldest = pings.peek();
    if (oldest != null && !received) {
      silentNanos += MILLISECONDS.toNanos(Connection.CHECK_INTERVAL_MILLIS);
    } else if (oldest != null
        && nowNanos - oldest.sentNanos() - minRoundTripNanos >= MIN_TARGET_NANOS) {
      queueNanos = nowNanos;
    }
    if (overloaded && nowNanos - queueNanos > OVERLOAD_HOLD_NANOS) {
      overloaded = false;
    }
  }

  /** Returns the delay of a new request during an overload, and otherwise 0. For any thread. */
  long getOverloadDelayNanos() {
    return overloaded ? predictedDelayNanos : 0;
  }

  /**
   * Returns true if a call must be refused. That is random, so that every kind of call gets the
   * same share, in whatever order they arrive. For any thread.
   *
   * @param backlogNanos see {@link Connection#getBacklogNanos}
   */
  boolean refusesCall(long backlogNanos, long deadlineNanos) {
    if (!overloaded && backlogNanos < MIN_BACKLOG_NANOS) {
      return false;
    }
    long timeoutNanos = deadlineNanos - clock.getAsLong();
    long delayNanos = predictedDelayNanos;
    if (backlogNanos >= MIN_BACKLOG_NANOS
        && (backlogNanos * TIMEOUT_PER_BACKLOG > timeoutNanos
            || delayNanos > timeoutNanos / TIMEOUT_PER_BURST_DELAY)) {
      overloaded = true;
      return true;
    }
    long targetNanos = Math.max(timeoutNanos / TIMEOUT_PER_TARGET_DELAY, MIN_TARGET_NANOS);
    return overloaded
        && delayNanos - targetNanos > ThreadLocalRandom.current().nextLong(targetNanos);
  }

  private void predictDelay() {
    long unreadCount = sentCount - readCount - MIN_UNREAD_COUNT;
    predictedDelayNanos =
        servedCount < 1 || unreadCount <= 0
            ? 0
            : Math.max((long) (unreadCount * busyNanos / servedCount) - minRoundTripNanos, 0);
  }
}

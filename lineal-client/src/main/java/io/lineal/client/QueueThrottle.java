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
 * <p>The server reads in order, so a pong shows that it has read every earlier request. A burst or
 * a pause only delays calls, up to 40% of their timeout. The queue is kept short only while the
 * {@link OverloadDetector} finds an overload.
 */
final class QueueThrottle {
  /** Without an overload, only a delay beyond this fraction of a call's timeout refuses it. */
  private static final double TIMEOUT_PER_BURST_DELAY = 2.5;

  /** In an overload, refusals begin at this fraction, and are certain at twice the delay. */
  private static final int TIMEOUT_PER_TARGET_DELAY = 100;

  /** One pause of either process can look like a shorter backlog. */
  private static final long MIN_BACKLOG_NANOS = MILLISECONDS.toNanos(150);

  /** In an overload, the prediction is updated after requests that take this long. */
  private static final long PREDICTION_STEP_NANOS = MILLISECONDS.toNanos(10);

  private static final long OVERLOAD_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long RATE_HORIZON_NANOS = MILLISECONDS.toNanos(200);
  private static final int REQUESTS_PER_PING = 1024;

  /** Keeps the server busy, and so the rate measurable, however low that is. */
  private static final int MIN_UNREAD_COUNT = 8;

  /** {@code requestCount} requests were sent before it, and {@code unreadCount} not yet read. */
  private record Ping(long sentNanos, long requestCount, long unreadCount, boolean isProbe) {}

  private final LongSupplier clock;
  private final Deque<Ping> pings = new ArrayDeque<>();
  private final OverloadDetector detector = new OverloadDetector();
  private long sentCount;
  private long readCount;
  private long pingedCount;

  /** The calls that wait for room in the output. They are all sent once it has some. */
  private long unsentCount;

  private long pingNanos;
  private long pongNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;

  /** The pauses of the server since the last pong, which say nothing about its rate. */
  private long silentNanos;

  /** Decaying sums, whose ratio is the server's time for one request. */
  private double busyNanos;

  private double servedCount;

  /** A lower bound on that time while replies arrive, but the next pong is late. Otherwise 0. */
  private double minRequestNanos;

  // Any thread reads this.
  private volatile long predictedDelayNanos;

  QueueThrottle(LongSupplier clock) {
    this.clock = clock;
  }

  /** Forgets the socket that has closed. */
  void reset() {
    pings.clear();
    readCount = sentCount;
    pingedCount = sentCount;
    unsentCount = 0;
    minRoundTripNanos = Long.MAX_VALUE;
    silentNanos = 0;
    busyNanos = 0;
    servedCount = 0;
    minRequestNanos = 0;
    predictedDelayNanos = 0;
    detector.reset();
  }

  void countUnsentRequest() {
    unsentCount++;
    predictDelay();
  }

  /** Runs when the output has room. The waiting calls may have expired, so that none is sent. */
  void clearUnsentRequests() {
    unsentCount = 0;
    predictDelay();
  }

  void countRequest() {
    sentCount++;
    // A prediction after each request would favour those that come first in every batch.
    if (detector.isOverloaded()
        && (double) (sentCount - pingedCount) * busyNanos > PREDICTION_STEP_NANOS * servedCount) {
      predictDelay();
    }
  }

  /** Returns true if a ping should follow the requests so far. */
  boolean needsPing() {
    return sentCount - pingedCount >= REQUESTS_PER_PING
        || (detector.isOverloaded()
            && sentCount > pingedCount
            && clock.getAsLong() - pingNanos >= OVERLOAD_PING_INTERVAL_NANOS);
  }

  /** {@code isProbe} is returned by the matching {@link #recordPong}. */
  void recordPing(long nowNanos, boolean isProbe) {
    pings.add(new Ping(nowNanos, sentCount, sentCount - readCount, isProbe));
    pingedCount = sentCount;
    pingNanos = nowNanos;
    detector.recordPing(computeDelayNanos(nowNanos), sentCount, readCount);
    predictDelay();
  }

  boolean recordPong(long nowNanos) {
    Ping ping = pings.poll();
    if (ping == null) {
      return false;
    }
    long roundTripNanos = nowNanos - ping.sentNanos();
    long gapNanos = computeGapNanos(ping, nowNanos);
    silentNanos = 0;
    double weight = computeWeight(gapNanos);
    busyNanos = busyNanos * weight + (double) gapNanos;
    servedCount = servedCount * weight + (double) (ping.requestCount() - readCount);
    readCount = ping.requestCount();
    pongNanos = nowNanos;
    minRequestNanos = 0;
    boolean hadQueue = ping.unreadCount() > MIN_UNREAD_COUNT;
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    detector.recordPong(roundTripNanos - minRoundTripNanos, hadQueue);
    predictDelay();
    return ping.isProbe();
  }

  /**
   * Runs at each check of the connection.
   *
   * @param received true if any bytes have arrived since the last check
   */
  void checkOverload(long nowNanos, boolean received) {
    Ping oldest = pings.peek();
    boolean isSilent = oldest != null && !received;
    if (isSilent) {
      silentNanos += MILLISECONDS.toNanos(Connection.CHECK_INTERVAL_MILLIS);
    }
    long gapNanos = oldest == null ? 0 : computeGapNanos(oldest, nowNanos);
    if (oldest != null && gapNanos >= MIN_BACKLOG_NANOS) {
      double weight = computeWeight(gapNanos);
      double count = servedCount * weight + (double) (oldest.requestCount() - readCount);
      minRequestNanos = (busyNanos * weight + (double) gapNanos) / Math.max(count, 1);
      predictDelay();
    }
    detector.check(computeDelayNanos(nowNanos), isSilent, sentCount, readCount);
  }

  /** Returns the age of the oldest unanswered ping, beyond the shortest round trip. */
  private long computeDelayNanos(long nowNanos) {
    Ping oldest = pings.peek();
    return oldest == null ? 0 : nowNanos - oldest.sentNanos() - getBaseNanos();
  }

  /** For any thread. */
  boolean isOverloaded() {
    return detector.isOverloaded();
  }

  /** Returns the time that a new request would wait. For any thread. */
  long getPredictedDelayNanos() {
    return predictedDelayNanos;
  }

  /** Counts a call for this connection that another limit has refused. For any thread. */
  void countRefusal() {
    detector.countRefusal();
  }

  /**
   * Returns true if a call must be refused. That is random, so that every kind of call gets the
   * same share, in whatever order they arrive. For any thread.
   *
   * @param backlogNanos see {@link Connection#getBacklogNanos}
   */
  boolean refusesCall(long backlogNanos, long deadlineNanos) {
    boolean refuses =
        (detector.isOverloaded() || backlogNanos >= MIN_BACKLOG_NANOS)
            && isTooLate(backlogNanos, deadlineNanos - clock.getAsLong());
    if (refuses) {
      detector.countRefusal();
    }
    return refuses;
  }

  private boolean isTooLate(long backlogNanos, long timeoutNanos) {
    long delayNanos = predictedDelayNanos;
    if (backlogNanos >= MIN_BACKLOG_NANOS
        && (backlogNanos > timeoutNanos
            || (double) delayNanos > (double) timeoutNanos / TIMEOUT_PER_BURST_DELAY)) {
      return true;
    }
    long targetNanos =
        Math.max(timeoutNanos / TIMEOUT_PER_TARGET_DELAY, OverloadDetector.MIN_TARGET_NANOS);
    return detector.isOverloaded()
        && delayNanos - targetNanos - detector.getTargetExtensionNanos()
            > ThreadLocalRandom.current().nextLong(targetNanos);
  }

  /**
   * Returns the time that the server has spent on the requests between the last pong and {@code
   * ping}.
   */
  private long computeGapNanos(Ping ping, long nowNanos) {
    long ageNanos = nowNanos - ping.sentNanos();
    long elapsedNanos = busyNanos == 0 ? ageNanos : Math.min(ageNanos, nowNanos - pongNanos);
    return Math.max(elapsedNanos - silentNanos, 0);
  }

  private static double computeWeight(long gapNanos) {
    return (double) RATE_HORIZON_NANOS / (double) (RATE_HORIZON_NANOS + gapNanos);
  }

  private void predictDelay() {
    long unreadCount = unsentCount + sentCount - readCount - MIN_UNREAD_COUNT;
    double requestNanos = Math.max(servedCount < 1 ? 0 : busyNanos / servedCount, minRequestNanos);
    predictedDelayNanos =
        Math.max((long) ((double) Math.max(unreadCount, 0) * requestNanos) - getBaseNanos(), 0);
  }

  private long getBaseNanos() {
    return minRoundTripNanos == Long.MAX_VALUE ? 0 : minRoundTripNanos;
  }
}

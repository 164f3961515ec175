package io.lineal.simulator;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run in time order, and in submission order at equal times. */
final class EventLoop {
  static final long MICROSECOND = 1_000;
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000_000_000;

  private static final long MAX_EVENT_COUNT = 5_000_000;
  private static final long POLL_INTERVAL = 20 * MILLISECOND;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nanos;
  private long eventCount;

  long getNanos() {
    return nanos;
  }

  long getEventCount() {
    return eventCount;
  }

  void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nanos + Math.max(delayNanos, 0), eventCount++, task));
  }

  void runFor(long durationNanos) {
    long endNanos = nanos + durationNanos;
    while (!events.isEmpty() && events.element().nanos <= endNanos) {
      if (eventCount > MAX_EVENT_COUNT) {
        throw new Violation("livelock", "more than %d events", MAX_EVENT_COUNT);
      }
      Event event = events.remove();
      nanos = event.nanos;
      event.task.run();
    }
    nanos = endNanos;
  }

  /** Returns false if {@code condition} is still false after {@code timeoutNanos}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long endNanos = nanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (nanos >= endNanos) {
        return false;
      }
      runFor(POLL_INTERVAL);
    }
    return true;
  }

  private record Event(long nanos, long index, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(nanos, other.nanos);
      return order != 0 ? order : Long.compare(index, other.index);
    }
  }
}

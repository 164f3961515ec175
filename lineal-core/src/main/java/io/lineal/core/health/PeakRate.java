package io.lineal.core.health;

import java.time.Duration;
import java.util.Arrays;

/** The highest rate of events in any quarter of a second, over the last 4 s. */
final class PeakRate {
  private static final int WINDOWS_PER_SECOND = 4;
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos() / WINDOWS_PER_SECOND;

  private final RunClock clock;
  private final int[] eventCounts = new int[4 * WINDOWS_PER_SECOND];
  private int windowIndex;
  private long windowStartNanos;

  PeakRate(RunClock clock) {
    this.clock = clock;
  }

  void countEvent() {
    eventCounts[windowIndex]++;
  }

  void tick() {
    if (clock.getNanosSince(windowStartNanos) >= WINDOW_NANOS) {
      windowStartNanos = clock.getNanos();
      windowIndex = (windowIndex + 1) % eventCounts.length;
      eventCounts[windowIndex] = 0;
    }
  }

  int computeEventsPerSecond() {
    return Arrays.stream(eventCounts).max().orElseThrow() * WINDOWS_PER_SECOND;
  }
}

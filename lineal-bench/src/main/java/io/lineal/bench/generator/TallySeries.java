package io.lineal.bench.generator;

import java.util.ArrayList;
import java.util.List;

/** One thread's tallies for the seconds that have not been collected yet. Not thread-safe. */
final class TallySeries {
  private final int warmupSeconds;
  private final List<Tally> tallies = new ArrayList<>();
  private final Tally lateWarmupTally = new Tally();
  private int firstSecond;

  TallySeries(int warmupSeconds) {
    this.warmupSeconds = warmupSeconds;
  }

  /**
   * Returns the tally for a request that was scheduled at {@code elapsedNanos}. If that second has
   * been collected, a measured request counts in the next second that will be.
   */
  Tally getTally(long elapsedNanos) {
    int second = (int) (elapsedNanos / 1_000_000_000);
    if (second < firstSecond && second < warmupSeconds) {
      return lateWarmupTally;
    }
    int index = Math.max(0, second - firstSecond);
    while (tallies.size() <= index) {
      tallies.add(new Tally());
    }
    return tallies.get(index);
  }

  /** Removes and returns the tallies of all seconds before {@code endSecond}. */
  List<Tally> removeTallies(int endSecond) {
    List<Tally> prefix = tallies.subList(0, Math.min(endSecond - firstSecond, tallies.size()));
    List<Tally> removed = List.copyOf(prefix);
    prefix.clear();
    firstSecond = endSecond;
    return removed;
  }
}

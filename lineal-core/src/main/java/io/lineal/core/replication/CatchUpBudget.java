package io.lineal.core.replication;

import java.time.Duration;

/**
 * X7: congestion control for a leader's catch-up, in turns of import per tick. Pages are requested
 * and batches acknowledged as they are imported, so this paces the senders too. Without it they
 * fill the queue of the slowest link, and requests between the sites wait in that queue.
 */
final class CatchUpBudget {
  static final long MAX_DELAY_NANOS = Duration.ofMillis(20).toNanos();
  static final int MIN_TURN_COUNT = 4;
  static final int INITIAL_TURN_COUNT = 24;

  private static final double INCREASE_FACTOR = 1.04;
  private static final double DECREASE_FACTOR = 0.8;

  // The effect of a decrease shows only after a round trip.
  private static final int TICKS_BETWEEN_DECREASES = 4;

  private double maxTurnCount = INITIAL_TURN_COUNT;
  private int turnCount;
  private int ticksUntilDecrease;

  boolean isAvailable() {
    return turnCount < maxTurnCount;
  }

  void countTurn() {
    turnCount++;
  }

  /** Starts a tick, given the longest queueing delay from a site that this one is behind. */
  void startTick(long delayNanos) {
    ticksUntilDecrease = Math.max(ticksUntilDecrease - 1, 0);
    if (delayNanos <= MAX_DELAY_NANOS) {
      // An unused budget must not grow, and the next catch-up must not inherit an extreme one.
      boolean increases = !isAvailable() || maxTurnCount < INITIAL_TURN_COUNT;
      maxTurnCount =
          increases
              ? maxTurnCount * INCREASE_FACTOR
              : Math.max(maxTurnCount / INCREASE_FACTOR, INITIAL_TURN_COUNT);
    } else if (ticksUntilDecrease == 0) {
      maxTurnCount = Math.max(maxTurnCount * DECREASE_FACTOR, MIN_TURN_COUNT);
      ticksUntilDecrease = TICKS_BETWEEN_DECREASES;
    }
    turnCount = 0;
  }
}

package io.lineal.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpBudgetTest {
  private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
  private static final int SETTLING_TICK_COUNT = 200;
  private static final int MEASURED_TICK_COUNT = 1000;
  private static final int ROUND_TRIP_TICK_COUNT = 2;

  private final CatchUpBudget budget = new CatchUpBudget();

  @ParameterizedTest
  @ValueSource(ints = {8, 24, 100})
  void fillsFirstInFirstOutLinkAndKeepsItsQueueShort(int linkTurnCount) {
    Queue<Long> delays = new ArrayDeque<>(Collections.nCopies(ROUND_TRIP_TICK_COUNT, 0L));
    int queuedCount = 0;
    int deliveredCount = 0;
    long maxDelayNanos = 0;
    for (int tick = -SETTLING_TICK_COUNT; tick < MEASURED_TICK_COUNT; tick++) {
      queuedCount += runTick(delays.remove());
      int sentCount = Math.min(queuedCount, linkTurnCount);
      queuedCount -= sentCount;
      long delayNanos = queuedCount * TICK_NANOS / linkTurnCount;
      delays.add(delayNanos);
      if (tick >= 0) {
        deliveredCount += sentCount;
        maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
      }
    }

    assertThat((double) deliveredCount / MEASURED_TICK_COUNT / linkTurnCount).isGreaterThan(0.8);
    assertThat(maxDelayNanos).isLessThan(3 * CatchUpBudget.MAX_DELAY_NANOS);
  }

  @Test
  void keepsMinimumUnderPermanentDelay() {
    for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
      runTick(Long.MAX_VALUE);
    }

    assertThat(runTick(Long.MAX_VALUE)).isEqualTo(CatchUpBudget.MIN_TURN_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void returnsToInitialValueWhileUnused(long earlierDelayNanos) {
    for (int tick = 0; tick < SETTLING_TICK_COUNT / 2; tick++) {
      runTick(earlierDelayNanos);
    }
    for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
      budget.startTick(0);
    }

    assertThat(runTick(0)).isEqualTo(CatchUpBudget.INITIAL_TURN_COUNT);
  }

  /** Uses the whole budget of one tick, and returns its turns. */
  private int runTick(long delayNanos) {
    budget.startTick(delayNanos);
    int turnCount = 0;
    for (; budget.isAvailable(); turnCount++) {
      budget.countTurn();
    }
    return turnCount;
  }
}

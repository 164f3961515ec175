package io.lineal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class DeadlineClockTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;

  private long monotonicNanos = Long.MAX_VALUE - SECOND;
  private long wallNanos = 1_800_000_000 * SECOND;
  private long preemptionNanos;
  private final DeadlineClock clock = new DeadlineClock(() -> monotonicNanos, this::readWallMillis);

  @Test
  void countsSuspensionAfterBackwardStep() {
    long startNanos = clock.getNanos();
    wallNanos -= 3600 * SECOND;
    assertThat(clock.getNanos()).isEqualTo(startNanos);
    assertThat(clock.hasJumpedRecently()).isFalse();

    wallNanos += 67 * SECOND;

    assertThat(clock.getNanos() - startNanos).isBetween(67 * SECOND, 68 * SECOND);
    assertThat(clock.hasJumpedRecently()).isTrue();
    advanceClocks(4 * SECOND);
    assertThat(clock.hasJumpedRecently()).isFalse();
  }

  @Test
  void preemptionAndWallClockRoundingAreNoJump() {
    long offsetNanos = clock.getOffsetNanos();
    Random random = new Random(1);
    for (int step = 0; step < 10_000; step++) {
      advanceClocks(random.nextLong(3 * MILLISECOND));
      preemptionNanos = random.nextBoolean() ? 0 : random.nextLong(20 * MILLISECOND);
      assertThat(clock.getOffsetNanos()).isEqualTo(offsetNanos);
    }
  }

  @Test
  void shortPausesAddUp() {
    long startNanos = clock.getNanos();
    long startWallNanos = wallNanos;
    Random random = new Random(2);
    for (int step = 0; step < 10_000; step++) {
      advanceClocks(random.nextLong(MILLISECOND));
      wallNanos += random.nextLong(MILLISECOND);
      assertThat(clock.getNanos() - startNanos)
          .isGreaterThanOrEqualTo(wallNanos - startWallNanos - DeadlineClock.RESOLUTION_NANOS);
    }
  }

  private void advanceClocks(long nanos) {
    monotonicNanos += nanos;
    wallNanos += nanos;
  }

  private long readWallMillis() {
    advanceClocks(preemptionNanos);
    preemptionNanos = 0;
    return wallNanos / MILLISECOND;
  }
}

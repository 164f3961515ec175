package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BacklogBoundTest {
  @Test
  void byteIsYoungerThanAMarkOnlyIfTheBufferCouldNotHoldItThen() {
    BacklogBound bound = new BacklogBound();
    bound.addMark(SECONDS.toNanos(1), () -> 1000);
    bound.countBytes(500);
    bound.addMark(SECONDS.toNanos(2), () -> 1000);

    bound.countBytes(499);
    assertThat(bound.raiseEarliestTime(0)).isZero();
    bound.countBytes(1);
    assertThat(bound.raiseEarliestTime(0)).isEqualTo(SECONDS.toNanos(1));
    bound.countBytes(500);
    assertThat(bound.raiseEarliestTime(SECONDS.toNanos(3))).isEqualTo(SECONDS.toNanos(3));
  }
}

package io.lineal.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CycleLengthTest {
  private static final long MICROSECOND = 1000;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final CycleLength length = new CycleLength(Duration.ofNanos(800 * MICROSECOND));

  @ParameterizedTest
  @CsvSource({
    "200, true, 800, 2000",
    "900, true, 800, 2000",
    "1600, false, 800, 2000",
    "2400, false, 800, 2000",
    "4800, false, 1600, 4000",
    "100000, false, 3200, 8000"
  })
  void followsTheRoundTrip(
      long roundTripMicros, boolean awaitsReplies, long cycleMicros, long delayedFlushMicros) {
    length.recordRoundTrip(roundTripMicros * MICROSECOND, 0);

    assertThat(length.startCycle(SECOND / 2)).isEqualTo(cycleMicros * MICROSECOND);
    assertThat(length.shouldAwaitReplies()).isEqualTo(awaitsReplies);
    assertThat(length.getDelayedFlushNanos()).isEqualTo(delayedFlushMicros * MICROSECOND);
  }

  @Test
  void returnsToTheConfiguredLengthWithoutMeasurements() {
    length.recordRoundTrip(9000 * MICROSECOND, 0);

    assertThat(length.startCycle(2 * SECOND)).isEqualTo(800 * MICROSECOND);
    assertThat(length.shouldAwaitReplies()).isTrue();
  }
}

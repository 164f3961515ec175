package io.lineal.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.ClockReading;
import io.lineal.core.spi.Scheduler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** E4: a replica resumes from a suspension while its site is cut off and has wrong wall clocks. */
class ExpiryClockSuspensionTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long ERROR_MILLIS = Duration.ofDays(365).toMillis();

  private long wallMillis = START_MILLIS;

  @Test
  void timeToLiveStartsAtTheAdoptedTime() {
    ExpiryClock clock = new ExpiryClock(createSuspendedScheduler());
    clock.setHasOtherSites(true);
    clock.addReading(
        /* isLocal= */ false,
        /* peer= */ 1,
        new ClockReading(START_MILLIS, START_MILLIS, ClockReading.UNKNOWN),
        /* requestNanos= */ 0);
    long resumptionMillis = START_MILLIS + Duration.ofHours(1).toMillis();
    wallMillis = resumptionMillis + ERROR_MILLIS;

    clock.addReading(
        /* isLocal= */ true,
        /* peer= */ 2,
        new ClockReading(wallMillis, resumptionMillis, ClockReading.UNKNOWN),
        /* requestNanos= */ 0);

    assertThat(clock.getLatestMillis()).isEqualTo(resumptionMillis);
  }

  /** Returns a scheduler whose monotonic clock stays at 0. */
  private Scheduler createSuspendedScheduler() {
    return (Scheduler)
        Proxy.newProxyInstance(
            Scheduler.class.getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getNanos" -> 0L;
                  case "isWallClockAwaitingSync" -> false;
                  default -> wallMillis;
                });
  }
}

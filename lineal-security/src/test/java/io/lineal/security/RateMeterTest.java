package io.lineal.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateMeterTest {
  private static final long SECOND = 1_000_000_000;

  private final RateMeter meter = new RateMeter("service", "read", 0);

  @Test
  void admitsTheRateAndABurstOfOneSecond() {
    meter.setMaxRate(100);
    assertThat(countAdmitted(0)).isEqualTo(100);
    assertThat(countAdmitted(SECOND / 10)).isEqualTo(10);
    assertThat(countAdmitted(60 * SECOND)).isEqualTo(100);
    assertThat(meter.getAdmittedCount()).isEqualTo(210);
    assertThat(meter.getRefusedCount()).isEqualTo(3000 - 210);
  }

  @Test
  void laterRequestsPayForALargePage() {
    meter.setMaxRate(100);
    meter.chargeRequests(300, 0);
    assertThat(countAdmitted(2 * SECOND)).isZero();
    assertThat(countAdmitted(3 * SECOND)).isEqualTo(100);
  }

  @Test
  void onlyCountsWithoutALimit() {
    assertThat(countAdmitted(0)).isEqualTo(1000);
    assertThat(meter.getAdmittedCount()).isEqualTo(1000);
  }

  private long countAdmitted(long nowNanos) {
    return IntStream.range(0, 1000).filter(_ -> meter.tryAdmitRequest(nowNanos)).count();
  }
}

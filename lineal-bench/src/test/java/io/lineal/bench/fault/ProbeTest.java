package io.lineal.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProbeTest {
  private final Probe probe = new Probe();

  @Test
  void failedRequestsDoNotEndAGap() {
    addSample(0, 10, true);
    addSample(20, 300, false);
    addSample(310, 610, true);

    assertThat(probe.computeLongestGapMillis(createInterval(0, 700))).isEqualTo(600);
  }

  @Test
  void aGapStartsAtTheLastSuccessBeforeThePeriod() {
    addSample(0, 10, true);
    addSample(20, 900, true);
    addSample(910, 950, true);
    addSample(960, 1200, true);

    assertThat(probe.computeLongestGapMillis(createInterval(1000, 1300))).isEqualTo(250);
  }

  @Test
  void aGapThatOutlastsThePeriodCountsUpToItsEnd() {
    addSample(0, 10, true);
    addSample(20, 5000, true);

    assertThat(probe.computeLongestGapMillis(createInterval(0, 2010))).isEqualTo(2000);
  }

  private void addSample(long startMillis, long endMillis, boolean succeeded) {
    probe.addSample(new Probe.Sample(createInterval(startMillis, endMillis), succeeded));
  }

  private static Interval createInterval(long startMillis, long endMillis) {
    return new Interval(startMillis * 1_000_000, endMillis * 1_000_000);
  }
}

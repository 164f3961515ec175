package io.lineal.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DemoSummaryTest {
  @Test
  void listsEveryMissedLimit() {
    List<String> missedLimits =
        List.of("local_read p99: 7.0 ms > 5 ms", "errors: 3 of 1000 operations > 0.01%");

    assertThat(DemoSummary.formatLimits(missedLimits, 6))
        .contains("missed", "6 cores")
        .contains(missedLimits)
        .doesNotContain("FAILED", "met every limit");
  }

  @Test
  void reportsARunWithinAllLimits() {
    assertThat(DemoSummary.formatLimits(List.of(), 32))
        .contains("met every limit")
        .doesNotContain("missed");
  }
}

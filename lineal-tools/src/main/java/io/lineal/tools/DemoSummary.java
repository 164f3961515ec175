package io.lineal.tools;

import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.report.Report;
import java.util.List;
import java.util.Locale;

/** Summarizes the demo's benchmark in a few lines. The report must have no violation. */
final class DemoSummary {
  private DemoSummary() {}

  static String format(Report report, int coreCount) {
    return String.format(
            Locale.ROOT,
            "%nEvery answer was correct. %,.0f operations/s succeeded, and"
                + " %,d requests failed.%nThe p99 was %.1f ms for local reads, and %.1f ms for"
                + " fsynced writes.%n",
            report.goodOpsPerSecond(),
            report.getCount(Counter.ERRORS),
            getP99Millis(report, LatencyClass.LOCAL_READ),
            getP99Millis(report, LatencyClass.AT_MASTER))
        + formatLimits(report.failedLimits(), coreCount);
  }

  static String formatLimits(List<String> missedLimits, int coreCount) {
    if (missedLimits.isEmpty()) {
      return "The run met every limit of the benchmark.%n".formatted();
    }
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "The run missed these limits of the benchmark, with all five sites on %d cores:%n",
                coreCount));
    missedLimits.forEach(limit -> text.append("  %s%n".formatted(limit)));
    return text.toString();
  }

  private static double getP99Millis(Report report, LatencyClass latencyClass) {
    Report.Latency latency = report.latencyMs().get(latencyClass.getKey());
    return latency == null ? Double.NaN : latency.p99();
  }
}

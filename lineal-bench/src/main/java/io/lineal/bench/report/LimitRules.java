package io.lineal.bench.report;

import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The limits that a passing run meets. Each method returns descriptions of those that failed. */
final class LimitRules {
  private static final long OPERATIONS_PER_ALLOWED_ERROR = 10_000;
  private static final int MIN_PASSING_WINDOW_PERCENT = 95;

  private LimitRules() {}

  /** Applies the limits that hold both for a window and for the whole run. */
  static List<String> checkPeriod(Tally tally) {
    List<String> failures = new ArrayList<>();
    for (LatencyClass latencyClass : LatencyClass.values()) {
      if (latencyClass != LatencyClass.SEND_DELAY) {
        checkPercentile(tally, latencyClass, "p99", 99, latencyClass.getP99LimitMillis(), failures);
        checkPercentile(
            tally, latencyClass, "p99.9", 99.9, latencyClass.getP999LimitMillis(), failures);
        checkPercentile(
            tally, latencyClass, "max", 100, latencyClass.getMaxLimitMillis(), failures);
      }
    }
    long errorCount = tally.getCount(Counter.ERRORS);
    long operationCount = errorCount + tally.getCount(Counter.GOOD_OPERATIONS);
    if (errorCount * OPERATIONS_PER_ALLOWED_ERROR > operationCount) {
      failures.add(
          String.format(
              Locale.ROOT, "errors: %d of %d operations > 0.01%%", errorCount, operationCount));
    }
    return failures;
  }

  static List<String> checkRun(Tally total, List<Window> windows) {
    List<String> failures = checkPeriod(total);
    long passingCount = windows.stream().filter(window -> window.failedLimits().isEmpty()).count();
    if (100 * passingCount < (long) MIN_PASSING_WINDOW_PERCENT * windows.size()) {
      failures.add(
          String.format(
              Locale.ROOT,
              "windows: %d of %d met every limit < %d%%",
              passingCount,
              windows.size(),
              MIN_PASSING_WINDOW_PERCENT));
    }
    double sendDelayMillis = total.getPercentileMillis(LatencyClass.SEND_DELAY, 99);
    long unsentCount = total.getCount(Counter.UNSENT_REQUESTS);
    if (unsentCount > 0 || sendDelayMillis > LatencyClass.SEND_DELAY.getP99LimitMillis()) {
      failures.add(
          String.format(
              Locale.ROOT,
              "the generator fell behind: send delay p99 %.1f ms, %d requests not sent",
              sendDelayMillis,
              unsentCount));
    }
    if (total.getCount(Counter.LATE_MOVES) > 0) {
      failures.add(
          String.format(
              Locale.ROOT,
              "mastership: %d times a record did not follow four consecutive writes from one site",
              total.getCount(Counter.LATE_MOVES)));
    }
    if (total.getCount(Counter.PREMATURE_MOVES) > 0) {
      failures.add(
          String.format(
              Locale.ROOT,
              "mastership: %d times a single remote write moved a record",
              total.getCount(Counter.PREMATURE_MOVES)));
    }
    return failures;
  }

  private static void checkPercentile(
      Tally tally,
      LatencyClass latencyClass,
      String name,
      double percentile,
      double limitMillis,
      List<String> failures) {
    double millis = tally.getPercentileMillis(latencyClass, percentile);
    if (millis > limitMillis) {
      failures.add(
          String.format(
              Locale.ROOT,
              "%s %s: %.1f ms > %.0f ms",
              latencyClass.getKey(),
              name,
              millis,
              limitMillis));
    }
  }
}

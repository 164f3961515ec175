package io.lineal.bench.report;

import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.report.Report.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Whether lag, memory and disk use had stopped growing: the last third of the run against the third
 * before it. Memory and disk use are sawtooths, so their peaks are compared.
 *
 * @param judged false if the run was too short for checkpoints and trimming to reach a steady state
 * @param lagIncreaseMs the change in the median of the windows' p99 lag
 * @param memoryGrowth the relative change, which is 0 if it was not measured
 * @param allowedGrowth the limit on memory and disk growth, which allows for inserted keys
 */
public record Flatness(
    boolean judged,
    double lagIncreaseMs,
    double memoryGrowth,
    double diskGrowth,
    double allowedGrowth) {

  static final int MIN_JUDGED_SECONDS = 360;

  private static final double MAX_LAG_INCREASE_MILLIS = 25;
  private static final double MAX_GROWTH = 0.10;

  /** Compares {@code windows}, during which the record count grew by {@code recordGrowth}. */
  static Flatness compareWindows(List<Window> windows, int durationSeconds, double recordGrowth) {
    int count = windows.size();
    int third = count / 3;
    List<Window> earlier = windows.subList(count - 2 * third, count - third);
    List<Window> later = windows.subList(count - third, count);
    return new Flatness(
        durationSeconds >= MIN_JUDGED_SECONDS,
        computeMedianLag(later) - computeMedianLag(earlier),
        computeGrowth(earlier, later, Window::residentBytes),
        computeGrowth(earlier, later, Window::diskBytes),
        MAX_GROWTH + recordGrowth / 3);
  }

  List<String> findFailedLimits() {
    List<String> failures = new ArrayList<>();
    if (judged && lagIncreaseMs > MAX_LAG_INCREASE_MILLIS) {
      failures.add(
          String.format(Locale.ROOT, "lag is not flat: p99 rose by %.0f ms", lagIncreaseMs));
    }
    if (judged && memoryGrowth > allowedGrowth) {
      failures.add(
          String.format(Locale.ROOT, "memory is not flat: it grew by %.0f%%", 100 * memoryGrowth));
    }
    if (judged && diskGrowth > allowedGrowth) {
      failures.add(
          String.format(Locale.ROOT, "disk use is not flat: it grew by %.0f%%", 100 * diskGrowth));
    }
    return failures;
  }

  private static double computeMedianLag(List<Window> windows) {
    ToDoubleFunction<Window> lag =
        window -> window.p99Ms().getOrDefault(LatencyClass.LAG.getKey(), 0.0);
    return windows.stream()
        .mapToDouble(lag)
        .sorted()
        .skip(windows.size() / 2)
        .findFirst()
        .orElse(0);
  }

  private static double computeGrowth(
      List<Window> earlier, List<Window> later, Function<Window, @Nullable Long> bytes) {
    long earlierPeak = findPeak(earlier, bytes);
    return earlierPeak == 0 ? 0 : (double) findPeak(later, bytes) / earlierPeak - 1;
  }

  private static long findPeak(List<Window> windows, Function<Window, @Nullable Long> bytes) {
    return windows.stream()
        .mapToLong(window -> Objects.requireNonNullElse(bytes.apply(window), 0L))
        .max()
        .orElse(0);
  }
}

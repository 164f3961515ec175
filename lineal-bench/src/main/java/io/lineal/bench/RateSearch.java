package io.lineal.bench;

import io.lineal.bench.report.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the highest rate that meets every limit. Short runs bracket it by doubling or halving, and
 * then bisect. The result is a run of the full duration, at a lower rate if the first one fails.
 */
public final class RateSearch {
  /** The length of the runs that bracket the rate. */
  public static final int TRIAL_SECONDS = 20;

  private static final double MIN_RATE = 100;
  private static final double PRECISION = 1.05;
  private static final double BACKOFF = 0.9;
  private static final int MAX_FULL_RUN_COUNT = 6;

  private final int durationSeconds;
  private final Runner runner;
  private final Consumer<Trial> listener;
  private final List<Trial> trials = new ArrayList<>();

  /** Runs the workload once. */
  public interface Runner {
    Report runWorkload(double rate, int durationSeconds) throws IOException, InterruptedException;
  }

  /** One run of the search. */
  public record Trial(
      double rate, int durationSeconds, boolean passed, List<String> failedLimits) {}

  public RateSearch(int durationSeconds, Runner runner, Consumer<Trial> listener) {
    this.durationSeconds = durationSeconds;
    this.runner = runner;
    this.listener = listener;
  }

  public List<Trial> getTrials() {
    return List.copyOf(trials);
  }

  /** Returns the best passing run; else the run with a violation, or the last one that failed. */
  public Report findMaxRate(double initialRate) throws IOException, InterruptedException {
    Report report = bracketRate(initialRate);
    if (!report.passed() || durationSeconds <= TRIAL_SECONDS) {
      return report;
    }
    double rate = report.offeredOpsPerSecond();
    for (int count = 0; count < MAX_FULL_RUN_COUNT; count++) {
      report = runTrial(rate, durationSeconds);
      if (report.passed() || report.violationCount() > 0) {
        break;
      }
      rate = Math.ceil(rate * BACKOFF);
    }
    return report;
  }

  private Report bracketRate(double initialRate) throws IOException, InterruptedException {
    Report best = null;
    double failingRate = Double.POSITIVE_INFINITY;
    double rate = initialRate;
    while (true) {
      Report report = runTrial(rate, Math.min(durationSeconds, TRIAL_SECONDS));
      if (report.passed()) {
        best = report;
      } else {
        failingRate = rate;
      }
      if (report.violationCount() > 0 || (best == null && rate <= MIN_RATE)) {
        return report;
      }
      if (best == null) {
        rate = Math.max(MIN_RATE, Math.floor(rate / 2));
        continue;
      }
      double passingRate = best.offeredOpsPerSecond();
      rate = Math.min(2 * passingRate, Math.floor((passingRate + failingRate) / 2));
      if (failingRate <= passingRate * PRECISION || rate <= passingRate) {
        return best;
      }
    }
  }

  private Report runTrial(double rate, int seconds) throws IOException, InterruptedException {
    Report report = runner.runWorkload(rate, seconds);
    Trial trial = new Trial(rate, seconds, report.passed(), report.failedLimits());
    trials.add(trial);
    listener.accept(trial);
    return report;
  }
}

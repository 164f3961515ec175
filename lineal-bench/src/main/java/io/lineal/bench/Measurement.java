package io.lineal.bench;

import io.lineal.admin.Polling;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.generator.Traffic;
import io.lineal.bench.report.CpuTicks;
import io.lineal.bench.report.Observation;
import io.lineal.bench.report.ProgressDisplay;
import io.lineal.bench.report.RunRecord;
import io.lineal.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;

/** Follows running traffic second by second: samples resources and collects the tallies. */
final class Measurement {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  /** Counting a node's cached pages visits all its files, which is too slow for every second. */
  private static final int MEMORY_INTERVAL_SECONDS = 10;

  private final Driver driver;
  private final Workload workload;
  private final Traffic traffic;
  private final RunRecord record;
  private final TrafficListener listener;
  private final ProgressDisplay display;
  private final int totalSeconds;

  /** The observation at the end of each second that has not been collected. */
  private final Queue<Observation> uncollected = new ArrayDeque<>();

  private int collectedSeconds;

  Measurement(
      Driver driver,
      Workload workload,
      Traffic traffic,
      RunRecord record,
      TrafficListener listener,
      PrintWriter progress)
      throws IOException {
    this.driver = driver;
    this.workload = workload;
    this.traffic = traffic;
    this.record = record;
    this.listener = listener;
    totalSeconds = workload.warmupSeconds() + workload.durationSeconds();
    display = new ProgressDisplay(progress, workload.warmupSeconds(), observeSecond(0));
  }

  /** Returns when every request of the traffic that started at {@code startNanos} has ended. */
  void followTraffic(long startNanos) throws IOException, InterruptedException {
    // A second is collected once its requests have had time to end.
    long delaySeconds = driver.getTimeout().toSeconds() + 1;
    for (int second = 1; second <= totalSeconds; second++) {
      Thread.sleep(Duration.ofSeconds(second).minusNanos(System.nanoTime() - startNanos));
      uncollected.add(observeSecond(second));
      if (uncollected.size() > delaySeconds) {
        collectSecond();
      }
    }
    if (!Polling.waitUntil(DRAIN_TIMEOUT, traffic::isFinished)) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "requests are still in flight %d s after the run",
              DRAIN_TIMEOUT.toSeconds()));
    }
    while (!uncollected.isEmpty()) {
      collectSecond();
    }
  }

  private Observation observeSecond(int second) throws IOException {
    long cpuNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    Observation observation =
        new Observation(
            System.nanoTime(), cpuNanos, CpuTicks.readCurrent(), driver.sampleResources());
    if (second >= workload.warmupSeconds()) {
      record.addObservation(observation);
    }
    if (second == workload.warmupSeconds() || second == totalSeconds) {
      driver.sampleStorage().ifPresent(record::addStorageSample);
    }
    if (second > 0 && (totalSeconds - second) % MEMORY_INTERVAL_SECONDS == 0) {
      record.addNodeMemory(driver.sampleNodeMemory());
    }
    return observation;
  }

  private void collectSecond() {
    collectedSeconds++;
    Tally tally = new Tally();
    traffic.collectTallies(
        collectedSeconds,
        (part, site) -> {
          tally.addTally(part);
          if (collectedSeconds > workload.warmupSeconds()) {
            record.addSiteTally(site, part);
          }
          listener.onTally(collectedSeconds, site, part);
        });
    if (collectedSeconds > workload.warmupSeconds()) {
      record.addSecond(tally);
    }
    listener.onSecond(collectedSeconds, tally);
    display.addSecond(
        collectedSeconds, tally, uncollected.remove(), collectedSeconds == totalSeconds);
  }
}

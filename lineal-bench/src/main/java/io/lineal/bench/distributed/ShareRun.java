package io.lineal.bench.distributed;

import io.lineal.bench.Benchmark;
import io.lineal.bench.TrafficListener;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.generator.Tally;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the driver's share of a workload, in step with the generators of the other shares. */
public final class ShareRun implements TrafficListener {
  /** Covers the difference between the shares' loading times. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(30);

  private final StartBarrier barrier;
  private final Benchmark benchmark;
  private final Timeline timeline;
  private final List<Tally.Snapshot> seconds = new ArrayList<>();
  private long startMillis;

  private ShareRun(StartBarrier barrier, Benchmark benchmark, Timeline timeline) {
    this.barrier = barrier;
    this.benchmark = benchmark;
    this.timeline = timeline;
  }

  /** Offers this share's part of {@code rate}. */
  public static ShareResult runShare(
      String runName, Benchmark benchmark, double rate, Timeline timeline)
      throws IOException, InterruptedException {
    Driver driver = benchmark.getDriver();
    try (StartBarrier barrier = new StartBarrier(driver, runName)) {
      barrier.requireUnusedName();
      ShareRun run = new ShareRun(barrier, benchmark, timeline);
      Benchmark.Outcome outcome = benchmark.measureAndAudit(rate, run);
      timeline.addPhase("end");
      return new ShareResult(
          ShareResult.FORMAT,
          runName,
          driver.getShare(),
          rate,
          benchmark.getWorkload(),
          outcome.generator(),
          outcome.findings(),
          run.seconds);
    }
  }

  /** Loads and checks this share's records, and sends no traffic. */
  public static void loadShare(Benchmark benchmark, Timeline timeline)
      throws IOException, InterruptedException {
    benchmark.loadRecords(
        new TrafficListener() {
          @Override
          public void onPhase(String phase) {
            timeline.addPhase(phase);
          }
        });
    timeline.addPhase("end");
  }

  @Override
  public void onPhase(String phase) {
    timeline.addPhase(phase);
  }

  @Override
  public void onReady() throws IOException {
    timeline.addPhase("barrier");
    benchmark.printProgress("Waiting for the other shares");
    barrier.awaitAllShares(START_TIMEOUT);
  }

  @Override
  public void onStart(long startNanos) {
    startMillis = System.currentTimeMillis();
    timeline.addPhase("traffic");
  }

  @Override
  public void onSecond(int endSecond, Tally tally) {
    timeline.addSecond(startMillis + 1000L * endSecond, tally);
    if (endSecond > benchmark.getWorkload().warmupSeconds()) {
      seconds.add(tally.createSnapshot());
    }
  }
}

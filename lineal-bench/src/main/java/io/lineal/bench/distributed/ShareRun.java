package io.lineal.bench.distributed;

import io.lineal.bench.Benchmark;
import io.lineal.bench.TrafficListener;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the driver's share of a workload, in step with the generators of the other shares. */
public final class ShareRun implements TrafficListener {
  /** Covers the difference between the shares' loading times. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(30);

  private final StartBarrier barrier;
  private final PrintWriter progress;
  private final List<Tally.Snapshot> seconds = new ArrayList<>();

  private ShareRun(StartBarrier barrier, PrintWriter progress) {
    this.barrier = barrier;
    this.progress = progress;
  }

  /** Offers this share's part of {@code rate}. The parameters are those of {@link Benchmark}. */
  public static ShareResult runShare(
      String runName,
      Driver driver,
      Workload workload,
      int exclusiveConnectionCount,
      double rate,
      PrintWriter progress)
      throws IOException, InterruptedException {
    Benchmark benchmark = new Benchmark(driver, workload, exclusiveConnectionCount, progress);
    try (StartBarrier barrier = new StartBarrier(driver, runName)) {
      barrier.requireUnusedName();
      ShareRun run = new ShareRun(barrier, progress);
      Benchmark.Outcome outcome = benchmark.measureAndAudit(rate, run);
      return new ShareResult(
          ShareResult.FORMAT,
          runName,
          driver.getShare(),
          rate,
          workload,
          outcome.generator(),
          outcome.findings(),
          run.seconds);
    }
  }

  @Override
  public void onReady() throws IOException {
    progress.println("Waiting for the other shares");
    progress.flush();
    barrier.awaitAllShares(START_TIMEOUT);
  }

  @Override
  public void onMeasuredSecond(Tally tally) {
    seconds.add(tally.createSnapshot());
  }
}

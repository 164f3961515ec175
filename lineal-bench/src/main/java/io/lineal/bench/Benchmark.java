package io.lineal.bench;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.generator.Traffic;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.RunRecord;
import io.lineal.bench.verify.Audit;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.InitialScan;
import io.lineal.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Runs a workload against a store: loads absent records, sends the traffic, and audits. */
public final class Benchmark {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(3);

  private final Driver driver;
  private final Workload workload;
  private final int exclusiveConnectionCount;
  private final PrintWriter progress;

  /**
   * Creates a benchmark. Nothing else may write the workload's keys while it runs.
   *
   * @param exclusiveConnectionCount the number of connections that each have one request in flight,
   *     or 0 to pipeline the requests over a few
   */
  public Benchmark(
      Driver driver, Workload workload, int exclusiveConnectionCount, PrintWriter progress) {
    if (workload.getSiteCount() != driver.getSiteCount()) {
      throw new IllegalArgumentException(
          "sites.weights of workload %s has %d entries, but the cluster has %d sites"
              .formatted(workload.name(), workload.getSiteCount(), driver.getSiteCount()));
    }
    this.driver = driver;
    this.workload = workload;
    this.exclusiveConnectionCount = exclusiveConnectionCount;
    this.progress = progress;
  }

  /** Offers {@code rate} operations per second. */
  public Report run(double rate) throws IOException, InterruptedException {
    return run(rate, new TrafficListener() {});
  }

  /** Offers {@code rate} operations per second, and informs {@code listener}. */
  public Report run(double rate, TrafficListener listener)
      throws IOException, InterruptedException {
    ExpectedState state = prepareStore(rate);
    long initialFailoverCount = driver.getFailoverCount();
    int initialReplicaCount = countReplicas();
    printProgress(
        "Offering %,.0f operations/s: %d s of warm-up, then %d s measured"
            .formatted(rate, workload.warmupSeconds(), workload.durationSeconds()));
    RunRecord record = measureTraffic(state, rate, listener);
    listener.onEnd();
    long failoverCount = Math.max(0, driver.getFailoverCount() - initialFailoverCount);

    printProgress("Auditing every replica");
    List<String> failures = new ArrayList<>();
    if (!Polling.waitUntil(driver::isConverged, CONVERGENCE_TIMEOUT)) {
      failures.add(describeConvergenceTimeout());
    }
    int lostReplicaCount = initialReplicaCount - countReplicas();
    if (lostReplicaCount > 0) {
      failures.add(lostReplicaCount + " partition replicas stopped and were not audited");
    }
    Audit.Summary audit = new Audit(driver, state).checkReplicas();
    return record.createReport(state.getViolations(), audit, failoverCount, failures);
  }

  static void requireConvergence(Driver driver) throws InterruptedException {
    if (!Polling.waitUntil(driver::isConverged, CONVERGENCE_TIMEOUT)) {
      throw new IllegalStateException(describeConvergenceTimeout());
    }
  }

  /** Returns the state of a store in which every replica has every user's complete record. */
  private ExpectedState prepareStore(double rate) throws InterruptedException {
    // T2: the writes of an aborted run can commit until their deadline.
    Thread.sleep(driver.getTimeout());
    requireConvergence(driver);
    printProgress("Scanning for the versions and masters of existing records");
    ExpectedState state = new ExpectedState(workload, rate);
    int[] incompleteUsers = InitialScan.scanStore(driver, state).getIncompleteUsers();
    if (incompleteUsers.length == 0) {
      return state;
    }
    loadUsers(state, incompleteUsers);
    ExpectedState loadedState = new ExpectedState(workload, rate);
    int absentCount = InitialScan.scanStore(driver, loadedState).getIncompleteUsers().length;
    if (absentCount > 0) {
      throw new IllegalStateException(
          absentCount + " records are absent or incomplete although their load was acknowledged");
    }
    return loadedState;
  }

  private void loadUsers(ExpectedState state, int[] users) throws InterruptedException {
    long startNanos = System.nanoTime();
    try (Loader loader = new Loader(driver, state)) {
      loader.loadUsers(
          users,
          loadedCount ->
              printProgress(
                  "Loaded %,d of %,d records in %.1f s"
                      .formatted(
                          loadedCount, users.length, (System.nanoTime() - startNanos) / 1e9)));
    }
  }

  private RunRecord measureTraffic(ExpectedState state, double rate, TrafficListener listener)
      throws IOException, InterruptedException {
    try (Traffic traffic = new Traffic(driver, state, rate)) {
      long startNanos = traffic.startSending(exclusiveConnectionCount);
      RunRecord record =
          new RunRecord(workload, rate, traffic.getThreadCount(), exclusiveConnectionCount);
      listener.onStart(startNanos);
      new Measurement(driver, workload, traffic, record, listener, progress)
          .followTraffic(startNanos);
      return record;
    }
  }

  private int countReplicas() {
    return IntStream.range(0, driver.getPartitionCount())
        .map(partition -> driver.getReplicas(partition).size())
        .sum();
  }

  private void printProgress(String line) {
    progress.println(line);
    progress.flush();
  }

  private static String describeConvergenceTimeout() {
    return "the replicas did not converge within %d s".formatted(CONVERGENCE_TIMEOUT.toSeconds());
  }
}

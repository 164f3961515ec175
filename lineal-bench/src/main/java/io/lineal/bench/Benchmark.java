package io.lineal.bench;

import io.lineal.admin.Polling;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.generator.Traffic;
import io.lineal.bench.report.Findings;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.Report.GeneratorUse;
import io.lineal.bench.report.RunRecord;
import io.lineal.bench.verify.Audit;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.FinalState;
import io.lineal.bench.verify.InitialScan;
import io.lineal.bench.verify.ScanFailedException;
import io.lineal.bench.verify.StateFile;
import io.lineal.bench.verify.Violations;
import io.lineal.bench.workload.KeyOwnership;
import io.lineal.bench.workload.UserHomes;
import io.lineal.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Runs a workload against a store: loads absent records, sends the traffic, and audits. */
public final class Benchmark {
  /** Requests that are due within one tick share their system calls and packets. */
  public static final Duration DEFAULT_TICK = Duration.ofNanos(800_000);

  /** Rereading one incomplete user costs less than a scan of this many users. */
  private static final int USERS_PER_REREAD = 200;

  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(3);

  private final Driver driver;
  private final Workload workload;
  private final int exclusiveConnectionCount;
  private final PrintWriter progress;
  private OptionalLong memoryCapBytes = OptionalLong.empty();
  private Duration tick = DEFAULT_TICK;
  private @Nullable Path stateDirectory;

  /** What a run measured, and what its checks found. */
  public record Outcome(RunRecord record, GeneratorUse generator, Findings findings) {}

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
          String.format(
              Locale.ROOT,
              "sites.weights of workload %s has %d entries, but the cluster has %d sites",
              workload.name(),
              workload.getSiteCount(),
              driver.getSiteCount()));
    }
    if (driver.getShare().count() > driver.getPartitionCount()) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the run has %d shares, but the cluster has only %d partitions",
              driver.getShare().count(),
              driver.getPartitionCount()));
    }
    this.driver = driver;
    this.workload = workload;
    this.exclusiveConnectionCount = exclusiveConnectionCount;
    this.progress = progress;
  }

  /** Fails each later run in which a storage node, with its page cache, exceeds {@code bytes}. */
  public void setMemoryCap(long bytes) {
    memoryCapBytes = OptionalLong.of(bytes);
  }

  public void setTick(Duration value) {
    tick = value;
  }

  /** Saves the records' state there after each run, so that the next one need not scan them. */
  public void setStateDirectory(Path directory) throws IOException {
    stateDirectory = Files.createDirectories(directory);
  }

  public Driver getDriver() {
    return driver;
  }

  public Workload getWorkload() {
    return workload;
  }

  /** Loads the absent records, and fails unless all are then complete and intact. */
  public void loadRecords(TrafficListener listener) throws IOException, InterruptedException {
    Violations violations = prepareStore(1, listener).getViolations();
    if (violations.getCount() > 0) {
      throw new IllegalStateException("the store has wrong records: " + violations.getExamples());
    }
  }

  /** Offers {@code rate} operations per second. */
  public Report run(double rate) throws IOException, InterruptedException {
    return run(rate, new TrafficListener() {});
  }

  /** Offers {@code rate} operations per second, and informs {@code listener}. */
  public Report run(double rate, TrafficListener listener)
      throws IOException, InterruptedException {
    Outcome outcome = measureAndAudit(rate, listener);
    return outcome.record().createReport(outcome.generator(), outcome.findings());
  }

  /** Runs the driver's share of {@code rate} operations per second, without judging the limits. */
  public Outcome measureAndAudit(double rate, TrafficListener listener)
      throws IOException, InterruptedException {
    ExpectedState state = prepareStore(rate, listener);
    long initialFailoverCount = driver.getFailoverCount();
    int initialReplicaCount = countReplicas();
    printProgress(
        String.format(
            Locale.ROOT,
            "Offering %,.0f operations/s: %d s of warm-up, then %d s measured",
            rate,
            workload.warmupSeconds(),
            workload.durationSeconds()));
    RunRecord record =
        new RunRecord(workload, rate, driver.listSettingDifferences(), memoryCapBytes);
    GeneratorUse generator = measureTraffic(state, rate, record, listener);
    listener.onEnd();
    long failoverCount = Math.max(0, driver.getFailoverCount() - initialFailoverCount);

    listener.onPhase("converge");
    printProgress("Auditing every replica");
    List<String> failures = new ArrayList<>();
    // A restarted node may still be copying. A timeout here shows in lostReplicaCount.
    var _ = Polling.waitUntil(CONVERGENCE_TIMEOUT, () -> countReplicas() >= initialReplicaCount);
    if (!Polling.waitUntil(CONVERGENCE_TIMEOUT, driver::isConverged)) {
      failures.add(describeConvergenceTimeout());
    }
    int lostReplicaCount = initialReplicaCount - countReplicas();
    if (lostReplicaCount > 0) {
      failures.add(lostReplicaCount + " partition replicas stopped and were not audited");
    }
    listener.onPhase("audit");
    FinalState finalState = new FinalState(driver, state);
    Audit.Summary audit = Audit.Summary.NONE;
    try {
      audit = Audit.auditStore(driver, state, finalState);
    } catch (ScanFailedException e) {
      // The run fails, but its measurements are kept.
      failures.add("the audit did not finish: " + e.getMessage());
    }
    Path statePath = findStatePath(state);
    if (statePath != null) {
      finalState.save(statePath);
    }
    Violations violations = state.getViolations();
    return new Outcome(
        record,
        generator,
        new Findings(
            violations.getCount(), violations.getExamples(), audit, failoverCount, failures));
  }

  static void requireConvergence(Driver driver) throws IOException {
    if (!Polling.waitUntil(CONVERGENCE_TIMEOUT, driver::isConverged)) {
      throw new IllegalStateException(describeConvergenceTimeout());
    }
  }

  /** Returns the state of a store in which every replica has every user's complete record. */
  private ExpectedState prepareStore(double rate, TrafficListener listener)
      throws IOException, InterruptedException {
    KeyOwnership ownership =
        new KeyOwnership(workload, driver.getShare(), driver.getPartitionCount());
    new ShareLoad(driver, workload, new UserHomes(workload, ownership), this::printProgress)
        .loadIfNew(() -> listener.onPhase("load"));
    listener.onPhase("settle");
    // A write of an earlier, aborted run can still commit until its timeout expires.
    Thread.sleep(driver.getTimeout());
    requireConvergence(driver);

    ExpectedState state = new ExpectedState(workload, rate, ownership);
    InitialScan scan = scanStore(state, listener);
    int[] incompleteUsers = scan.getIncompleteUsers();
    if (incompleteUsers.length == 0) {
      return state;
    }
    listener.onPhase("load");
    loadUsers(state, incompleteUsers);
    if (incompleteUsers.length <= ownership.getOwnUserCount() / USERS_PER_REREAD) {
      scan.readIncompleteUsers();
    } else {
      state = new ExpectedState(workload, rate, ownership);
      scan = scanStore(state, listener);
    }
    int absentCount = scan.getIncompleteUsers().length;
    if (absentCount > 0) {
      throw new IllegalStateException(
          absentCount + " records are absent or incomplete although their load was acknowledged");
    }
    return state;
  }

  private InitialScan scanStore(ExpectedState state, TrafficListener listener) {
    listener.onPhase("scan");
    printProgress("Scanning for the versions and masters of existing records");
    InitialScan scan = InitialScan.scanStore(driver, state, findStatePath(state));
    if (scan.getScannedSlotCount() > 0) {
      printProgress(
          "Read the records of "
              + scan.getScannedSlotCount()
              + " slots that earlier runs had changed");
    }
    return scan;
  }

  private @Nullable Path findStatePath(ExpectedState state) {
    return stateDirectory == null ? null : StateFile.getPath(stateDirectory, state);
  }

  private void loadUsers(ExpectedState state, int[] users)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (Loader loader = new Loader(driver, state)) {
      loader.loadUsers(
          users,
          loadedCount ->
              printProgress(
                  String.format(
                      Locale.ROOT,
                      "Loaded %,d of %,d records in %.1f s",
                      loadedCount,
                      users.length,
                      (System.nanoTime() - startNanos) / 1e9)));
    }
  }

  private GeneratorUse measureTraffic(
      ExpectedState state, double rate, RunRecord record, TrafficListener listener)
      throws IOException, InterruptedException {
    try (Traffic traffic = new Traffic(driver, state, rate)) {
      traffic.connectGenerators(exclusiveConnectionCount, tick);
      listener.onReady();
      long startNanos = traffic.startSending();
      listener.onStart(startNanos);
      new Measurement(driver, workload, traffic, record, listener, progress)
          .followTraffic(startNanos);
      return new GeneratorUse(
          record.computeGeneratorCores(), traffic.getThreadCount(), exclusiveConnectionCount);
    }
  }

  private int countReplicas() {
    return driver.listOwnPartitions().stream()
        .mapToInt(partition -> driver.getReplicas(partition).size())
        .sum();
  }

  public void printProgress(String line) {
    progress.println(line);
    progress.flush();
  }

  private static String describeConvergenceTimeout() {
    return String.format(
        Locale.ROOT, "the replicas did not converge within %d s", CONVERGENCE_TIMEOUT.toSeconds());
  }
}

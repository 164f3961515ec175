package io.lineal.tools;

import io.lineal.admin.Json;
import io.lineal.bench.Benchmark;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.LinealDriver;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.TextReport;
import io.lineal.bench.workload.Workload;
import io.lineal.bench.workload.WorkloadFile;
import io.lineal.cli.JvmOptionsProvider;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = {
      "Starts five sites, runs a short benchmark, follows a password change through a move and a"
          + " node kill, and cleans up.",
      "The exit code is 1 if an answer was wrong. A missed latency limit is only reported."
    })
final class DemoCommand implements Callable<Integer>, JvmOptionsProvider {
  private static final int WARMUP_SECONDS = 15;
  private static final int DURATION_SECONDS = 20;
  private static final int RATE_PER_CORE = 3_000;

  /** A small machine runs without the optimizing compiler, and idle nodes take much of its CPU. */
  private static final int RATE_PER_CORE_IF_SMALL = 250;

  private static final int MIN_RECORD_COUNT = 5_000;
  private static final int MAX_RECORD_COUNT = 100_000;

  @Spec private CommandSpec spec;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of 500 ports. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(names = "--json", description = "Prints the benchmark's report as JSON.")
  private boolean json;

  @Override
  public List<String> getJvmOptions() {
    return JvmOptions.forGenerator(Machine.detect(), /* isClusterLocal= */ true);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    PrintWriter narration = json ? spec.commandLine().getErr() : output;
    ClusterOptions options = ClusterOptions.forTemporaryDirectory();
    narration.println("Starting 5 sites, 60 to 150 ms apart, as 25 nodes and a WAN proxy");
    try (LocalCluster cluster =
        LocalCluster.start(basePort == null ? options : options.withBasePort(basePort))) {
      Report report = runBenchmark(cluster, narration);
      if (json) {
        Json.print(output, report);
      }
      if (report.violationCount() > 0) {
        narration.println(TextReport.format(report));
        return ExitCode.SOFTWARE;
      }
      narration.print(DemoSummary.format(report, Machine.detect().coreCount()));
      narration.flush();
      // The scenario kills a leader, so its standby must have recovered from the load.
      cluster.waitUntilReady(LocalCluster.START_TIMEOUT);
      try (TravelScenario scenario = new TravelScenario(cluster, narration)) {
        scenario.run();
      }
    }
    narration.printf("%nAll processes are stopped and their data is deleted.%n");
    return ExitCode.OK;
  }

  private Report runBenchmark(LocalCluster cluster, PrintWriter narration)
      throws IOException, InterruptedException {
    Machine machine = Machine.detect();
    int rate = machine.coreCount() * (machine.isSmall() ? RATE_PER_CORE_IF_SMALL : RATE_PER_CORE);
    Workload workload =
        WorkloadFile.readPeak()
            .withRecordCount(Math.clamp(rate, MIN_RECORD_COUNT, MAX_RECORD_COUNT))
            .withWarmupSeconds(WARMUP_SECONDS)
            .withDurationSeconds(DURATION_SECONDS);
    narration.printf(
        Locale.ROOT,
        "%nChecking every answer under a load of %,d operations/s, for %d s%n",
        rate,
        WARMUP_SECONDS + DURATION_SECONDS);
    try (Driver driver = LinealDriver.forLocalCluster(cluster.getDirectory())) {
      return new Benchmark(driver, workload, 0, spec.commandLine().getErr()).run(rate);
    }
  }
}

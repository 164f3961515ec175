package io.lineal.tools;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.lineal.admin.Json;
import io.lineal.admin.LocalClusterFiles;
import io.lineal.bench.Benchmark;
import io.lineal.bench.RateSearch;
import io.lineal.bench.distributed.ShareRun;
import io.lineal.bench.distributed.Timeline;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.LinealDriver;
import io.lineal.bench.fault.FaultBenchmark;
import io.lineal.bench.fault.FaultReport;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.TextReport;
import io.lineal.bench.workload.Share;
import io.lineal.bench.workload.Workload;
import io.lineal.cli.JvmOptionsProvider;
import io.lineal.cli.Lineal;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Units;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    sortOptions = false,
    subcommands = BenchMergeCommand.class,
    description = {
      "Loads records if they are absent, sends a workload, checks every answer and audits all"
          + " replicas.",
      "Without --directory or --config it starts and removes a cluster of its own. The exit code is"
          + " 1 if a limit or a check fails."
    })
final class BenchCommand implements Callable<Integer>, JvmOptionsProvider {
  private static final int MAX_RATE = 1_000_000_000;
  private static final Duration MAX_TICK = Duration.ofMillis(5);
  private static final int MAX_CONNECTION_COUNT = 10_000;

  @Spec private CommandSpec spec;

  @Option(names = "--directory", paramLabel = "D", description = "A running local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A running cluster's configuration.")
  private @Nullable Path configFile;

  @Option(
      names = "--rate",
      paramLabel = "R",
      defaultValue = "20000",
      description = "Operations per second, or the first rate of --find-max. Default: 20000.")
  private double rate;

  @Mixin private WorkloadOptions workloadOptions;

  @Option(names = "--find-max", description = "Searches for the highest rate that passes.")
  private boolean findMax;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Uses N clients that each have one request in flight, instead of pipelining.")
  private int connectionCount;

  @Option(
      names = "--memory-cap",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "Fails the run if a storage node, with its page cache, exceeds SIZE, such as 4608MiB.")
  private @Nullable Long memoryCapBytes;

  @Option(
      names = "--tick",
      paramLabel = "DURATION",
      description =
          "How often a thread sends. A longer tick saves packets, and counts as latency. Default: 800us.")
  private Duration tick = Benchmark.DEFAULT_TICK;

  @Option(
      names = "--state-directory",
      paramLabel = "D",
      description =
          "Keeps the records' state there between runs, so that the next need not scan them.")
  private @Nullable Path stateDirectory;

  @ArgGroup(exclusive = false)
  private @Nullable FaultOptions faultOptions;

  @ArgGroup(exclusive = false)
  private @Nullable ShareOptions shareOptions;

  @Option(names = "--json", description = "Prints the report as JSON.")
  private boolean json;

  private record JsonReport(@JsonUnwrapped Report report, List<RateSearch.Trial> trials) {}

  static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return Lineal.createConverter(Units::parseSize).convert(text);
    }
  }

  @Override
  public List<String> getJvmOptions() {
    Machine machine = Machine.detect();
    // The state of the keys is outside the heap.
    return Stream.concat(
            JvmOptions.forGenerator(machine, /* isClusterLocal= */ configFile == null).stream(),
            Stream.of("-XX:MaxDirectMemorySize=" + machine.memoryBytes() / 4 * 3))
        .toList();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (directory != null && configFile != null) {
      throw new ParameterException(
          spec.commandLine(), "--directory and --config cannot be used together");
    }
    if (memoryCapBytes != null && (configFile != null || faultOptions != null)) {
      throw new ParameterException(
          spec.commandLine(), "--memory-cap excludes --config and --fault");
    }
    if (!(rate >= 1 && rate <= MAX_RATE)) {
      throw workloadOptions.createRangeError("--rate", rate, 1, MAX_RATE);
    }
    workloadOptions.checkRange("--connections", connectionCount, 0, MAX_CONNECTION_COUNT);
    if (tick.compareTo(MAX_TICK) > 0) {
      throw new ParameterException(
          spec.commandLine(), "--tick exceeds the limit of 5ms on the send delay");
    }
    Workload workload = readWorkload();
    if (shareOptions != null) {
      return runShare(shareOptions, workload);
    }
    if (faultOptions != null) {
      return runFaultBenchmark(faultOptions, workload);
    }
    if (configFile != null) {
      return runBenchmark(
          LinealDriver.forConfig(ClusterConfig.read(configFile), Share.WHOLE), workload);
    }
    if (directory != null) {
      return runBenchmark(LinealDriver.forLocalCluster(directory), workload);
    }
    printProgress("Starting a temporary cluster");
    ClusterOptions options =
        ClusterOptions.forTemporaryDirectory().withSiteCount(workload.getSiteCount());
    try (LocalCluster cluster = LocalCluster.start(options)) {
      return runBenchmark(LinealDriver.forLocalCluster(cluster.getDirectory()), workload);
    }
  }

  private Workload readWorkload() throws IOException {
    if (configFile != null) {
      return workloadOptions.readWorkload(ClusterConfig.read(configFile).sites().size());
    }
    return directory == null
        ? workloadOptions.readWorkload()
        : workloadOptions.readWorkload(LocalClusterFiles.readConfig(directory).sites().size());
  }

  private Benchmark createBenchmark(Driver driver, Workload workload) throws IOException {
    Benchmark benchmark =
        new Benchmark(driver, workload, connectionCount, spec.commandLine().getErr());
    benchmark.setTick(tick);
    if (memoryCapBytes != null) {
      benchmark.setMemoryCap(memoryCapBytes);
    }
    if (stateDirectory != null) {
      benchmark.setStateDirectory(stateDirectory);
    }
    return benchmark;
  }

  private int runBenchmark(Driver driver, Workload workload)
      throws IOException, InterruptedException {
    try (driver) {
      RateSearch.Runner runner =
          (runRate, seconds) ->
              createBenchmark(driver, workload.withDurationSeconds(seconds)).run(runRate);
      RateSearch search = new RateSearch(workload.durationSeconds(), runner, this::printTrial);
      Report report =
          findMax ? search.findMaxRate(rate) : runner.runWorkload(rate, workload.durationSeconds());
      PrintWriter output = spec.commandLine().getOut();
      if (json) {
        Json.print(output, new JsonReport(report, search.getTrials()));
      } else {
        output.print(TextReport.format(report));
        output.flush();
      }
      return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** The limits apply to the whole run, so only {@code bench merge} judges them. */
  private int runShare(ShareOptions options, Workload workload)
      throws IOException, InterruptedException {
    if (configFile == null || findMax || faultOptions != null || json) {
      throw new ParameterException(
          spec.commandLine(),
          "--share requires --config, and excludes --find-max, --fault and --json");
    }
    // Fails before the run if the file cannot be written, and discards an earlier run's result.
    Files.writeString(options.getResultFile(), "");
    try (PrintWriter timeline = options.openTimeline();
        Driver driver =
            LinealDriver.forConfig(ClusterConfig.read(configFile), options.getShare())) {
      Benchmark benchmark = createBenchmark(driver, workload);
      if (options.isLoadOnly()) {
        ShareRun.loadShare(benchmark, new Timeline(timeline));
        return ExitCode.OK;
      }
      ShareRun.runShare(options.getRunName(), benchmark, rate, new Timeline(timeline))
          .write(options.getResultFile());
    }
    printProgress("Wrote " + options.getResultFile() + "; 'lineal bench merge' gives the verdict");
    return ExitCode.OK;
  }

  private int runFaultBenchmark(FaultOptions options, Workload workload)
      throws IOException, InterruptedException {
    if (directory == null || findMax || connectionCount > 0) {
      throw new ParameterException(
          spec.commandLine(),
          "--fault requires --directory, and excludes --find-max and --connections");
    }
    FaultReport report =
        new FaultBenchmark(
                LocalCluster.attach(directory),
                options.createPlan(),
                workload,
                spec.commandLine().getErr())
            .run(rate);
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      Json.print(output, report);
    } else {
      output.print(report.formatText());
      output.flush();
    }
    return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void printTrial(RateSearch.Trial trial) {
    printProgress(
        String.format(
            Locale.ROOT,
            "%,.0f operations/s for %d s: %s",
            trial.rate(),
            trial.durationSeconds(),
            trial.passed() ? "passed" : "failed " + trial.failedLimits()));
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}

package io.lineal.tools;

import io.lineal.admin.Json;
import io.lineal.check.CheckOptions;
import io.lineal.check.CheckReport;
import io.lineal.check.CheckRun;
import io.lineal.check.fault.Scenario;
import io.lineal.check.history.History;
import io.lineal.cli.JvmOptionsProvider;
import io.lineal.cluster.ClusterOptions;
import io.lineal.config.ClusterConfig;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    sortOptions = false,
    description = {
      "Injects faults under load, records every call, and checks the history against the guarantees.",
      "The exit code is 1 if a guarantee is violated, the cluster does not recover, a fault does not happen or too few calls succeed."
    })
final class CheckCommand implements Callable<Integer>, JvmOptionsProvider {
  private static final int MAX_DURATION_SECONDS = 3600;
  private static final int MAX_RATE = 100_000;
  private static final int MAX_RECORD_COUNT = 10_000_000;

  private static final class Mode {
    @Option(
        names = "--scenario",
        paramLabel = "NAME",
        description = "Runs a scenario on a temporary five-site cluster.")
    private @Nullable String scenarioName;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "Records against a running, otherwise idle cluster. You inject the faults.")
    private @Nullable Path configFile;

    @Option(names = "--history", paramLabel = "FILE", description = "Checks a kept history again.")
    private @Nullable Path historyFile;

    @Option(names = "--list", description = "Lists the scenarios.")
    private boolean list;
  }

  @Spec private CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  private Mode mode = new Mode();

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Determines the faults and the requests. Default: 1.")
  private long seed;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "30",
      description = "Rounds of faults repeat for at least this long. Default: 30.")
  private int durationSeconds;

  @Option(
      names = "--rate",
      paramLabel = "R",
      defaultValue = "1000",
      description = "Background writes per second. Default: 1000.")
  private int rate;

  @Option(
      names = "--records",
      paramLabel = "N",
      defaultValue = "200000",
      description = "Small records to load before a takeover or a new site. Default: 200000.")
  private int recordCount;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "The sites of the temporary cluster. Default: 5.")
  private @Nullable Integer siteCount;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The partitions of the temporary cluster. Default: one per shard of a site.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--previous-release",
      paramLabel = "DIRECTORY",
      description = "For an upgrade: the lib directory of the previous release, with its jars.")
  private @Nullable Path previousJarDirectory;

  @Option(names = "--secure", description = "Gives the temporary cluster TLS and identities.")
  private boolean secure;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of the cluster's 500 ports. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a setting of the temporary cluster.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--output-directory",
      paramLabel = "D",
      defaultValue = "${sys:java.io.tmpdir}",
      description =
          "Where a failed run keeps its history and node logs. Default: ${DEFAULT-VALUE}.")
  private Path outputDirectory;

  @Option(names = "--json", description = "Prints the report as JSON.")
  private boolean json;

  @Override
  public List<String> getJvmOptions() {
    return JvmOptions.forGenerator(Machine.detect(), /* isClusterLocal= */ mode.configFile == null);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    if (mode.list) {
      printScenarios(output);
      return ExitCode.OK;
    }
    CheckReport report = runCheck();
    if (json) {
      Json.print(output, report);
    } else {
      report.printText(output);
    }
    return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void printScenarios(PrintWriter output) throws IOException {
    Map<String, String> descriptions = new LinkedHashMap<>();
    Stream.of(Scenario.values())
        .forEach(scenario -> descriptions.put(scenario.getName(), scenario.getDescription()));
    if (json) {
      Json.print(output, descriptions);
    } else {
      descriptions.forEach((name, description) -> output.printf("%-25s %s%n", name, description));
      output.flush();
    }
  }

  private CheckReport runCheck() throws IOException, InterruptedException {
    if (mode.historyFile != null) {
      return CheckReport.create(History.read(mode.historyFile), List.of(), List.of(), Map.of());
    }
    checkRange("--duration", durationSeconds, MAX_DURATION_SECONDS);
    checkRange("--rate", rate, MAX_RATE);
    checkRange("--records", recordCount, MAX_RECORD_COUNT);
    CheckOptions options =
        new CheckOptions(
            seed,
            Duration.ofSeconds(durationSeconds),
            rate,
            recordCount,
            outputDirectory,
            previousJarDirectory,
            this::printProgress);
    if (mode.configFile != null) {
      return CheckRun.runExternal(ClusterConfig.read(mode.configFile), options);
    }
    Scenario scenario = parseScenario(Objects.requireNonNull(mode.scenarioName));
    if (scenario.takesSiteOver() && siteCount != null && siteCount < 3) {
      throw new ParameterException(
          spec.commandLine(), "--sites is " + siteCount + "; a takeover needs at least 3");
    }
    if (scenario.startsOnPreviousRelease()
        && (previousJarDirectory == null || !Files.isDirectory(previousJarDirectory))) {
      throw new ParameterException(
          spec.commandLine(),
          "--previous-release must name the lib directory of the previous release");
    }
    return CheckRun.runScenario(scenario, createClusterOptions(scenario), options);
  }

  private Scenario parseScenario(String name) {
    try {
      return Scenario.parse(name);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private ClusterOptions createClusterOptions(Scenario scenario) {
    Map<String, String> allSettings = new LinkedHashMap<>(scenario.getSettings());
    allSettings.putAll(settings);
    return new ClusterOptions(
        null,
        true,
        siteCount,
        null,
        null,
        null,
        partitionCount,
        basePort,
        allSettings,
        secure || scenario == Scenario.KEY_ROTATION);
  }

  private void checkRange(String option, int value, int max) {
    if (value < 1 || value > max) {
      throw new ParameterException(
          spec.commandLine(),
          String.format(Locale.ROOT, "%s is %d; expected 1 to %d", option, value, max));
    }
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}

package io.lineal.check;

import io.lineal.admin.Json;
import io.lineal.check.fault.Scenario;
import io.lineal.check.sandbox.Sandbox;
import io.lineal.check.sandbox.SandboxProcess;
import io.lineal.cluster.ClusterOptions;
import io.lineal.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs a scenario in a sandbox, and carries its parameters there and its report back. */
public final class SandboxedRun {
  private static final String PARAMETER_FILE = "parameters.json";
  private static final String REPORT_FILE = "report.json";

  private record Parameters(
      Scenario scenario,
      ClusterOptions clusterOptions,
      long seed,
      long durationMillis,
      int backgroundRate,
      int recordCount,
      Path outputDirectory) {}

  private SandboxedRun() {}

  static CheckReport runScenario(
      Scenario scenario, ClusterOptions clusterOptions, CheckOptions options) throws IOException {
    Parameters parameters =
        new Parameters(
            scenario,
            clusterOptions,
            options.seed(),
            options.duration().toMillis(),
            options.backgroundRate(),
            options.recordCount(),
            options.outputDirectory().toAbsolutePath());
    try (SandboxProcess process = SandboxProcess.create()) {
      Files.writeString(process.getDirectory().resolve(PARAMETER_FILE), Json.format(parameters));
      process.runClass(SandboxedRun.class, options.progress());
      return Json.parse(
          Files.readAllBytes(process.getDirectory().resolve(REPORT_FILE)), CheckReport.class);
    }
  }

  /** Runs in the sandbox. The argument is its directory. */
  @SuppressWarnings("SystemOut") // The parent process reads the progress from there.
  public static void main(String[] arguments) throws InterruptedException {
    Path directory = Path.of(arguments[0]);
    int exitCode = 1;
    try {
      Parameters parameters =
          Json.parse(Files.readAllBytes(directory.resolve(PARAMETER_FILE)), Parameters.class);
      CheckOptions options =
          new CheckOptions(
              parameters.seed(),
              Duration.ofMillis(parameters.durationMillis()),
              parameters.backgroundRate(),
              parameters.recordCount(),
              parameters.outputDirectory(),
              /* previousJarDirectory= */ null,
              System.out::println);
      Sandbox sandbox =
          Sandbox.enter(
              directory, parameters.clusterOptions(), parameters.scenario().getSandboxFeatures());
      CheckReport report =
          CheckRun.runOnCluster(
              parameters.scenario(),
              sandbox.startCluster(),
              parameters.clusterOptions(),
              sandbox,
              /* builds= */ null,
              options);
      Files.writeString(directory.resolve(REPORT_FILE), Json.format(report));
      exitCode = 0;
    } catch (IOException | ConfigException e) {
      System.out.println(e.getMessage());
    }
    System.exit(exitCode);
  }
}

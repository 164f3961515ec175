package io.lineal.tools;

import io.lineal.cli.Lineal;
import io.lineal.cli.StatusCommand;
import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows nodes, leaders, lag and cut links.")
final class ClusterStatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterStatusPrinter printer;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIRECTORY",
      description = "Holds the cluster's configuration, data and logs.")
  private @Nullable Path directory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Runs 'lineal status' on the cluster of this configuration file.")
  private @Nullable Path configFile;

  @Override
  public Integer call() throws IOException {
    if (directory != null && configFile == null) {
      printer.printStatus(spec.commandLine().getOut(), LocalCluster.attach(directory).getStatus());
      return ExitCode.OK;
    }
    if (directory != null || configFile == null) {
      throw new ParameterException(
          spec.commandLine(), "Specify exactly one of --directory and --config");
    }
    List<String> arguments = new ArrayList<>(List.of("--config=" + configFile));
    if (printer.isJson()) {
      arguments.add("--json");
    }
    return Lineal.createCommandLine(new StatusCommand())
        .setOut(spec.commandLine().getOut())
        .setErr(spec.commandLine().getErr())
        .execute(arguments.toArray(String[]::new));
  }
}

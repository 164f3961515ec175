package io.lineal.cli;

import io.lineal.admin.Polling;
import io.lineal.admin.Preflight;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "preflight",
    description = {
      "Checks that a node can be restarted on this build now.",
      "Its site must have every node ready, every partition led by its preferred node with current standbys, and this build's formats."
    })
final class PreflightCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The TOML file that all nodes share.")
  private Path configFile;

  @Option(
      names = "--node",
      required = true,
      paramLabel = "NAME",
      description = "The node to restart. In a secured cluster, its key must be readable.")
  private String nodeName;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "How long to wait for the site to become ready. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = ClusterConfig.read(configFile);
    Preflight preflight = new Preflight(config, config.getNode(nodeName));
    List<String> problems = new ArrayList<>();
    Polling.Condition hasNoProblem =
        () -> {
          problems.clear();
          problems.addAll(preflight.findProblems());
          return problems.isEmpty();
        };
    if (!Polling.waitUntil(timeout, hasNoProblem)) {
      throw new IOException(
          "do not restart %s: %s".formatted(nodeName, String.join("; ", problems)));
    }
    spec.commandLine().getOut().println(nodeName + " can be restarted");
    spec.commandLine().getOut().flush();
    return ExitCode.OK;
  }
}

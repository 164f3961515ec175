package io.lineal.tools;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description =
        "Starts a cluster, or restarts the one in DIRECTORY, and waits until it is ready.")
final class ClusterStartCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterDirectoryOption directory;
  @Mixin private ClusterStatusPrinter printer;

  @Option(names = "--sites", paramLabel = "N", description = "From 1 to 5. Default: 5.")
  private @Nullable Integer siteCount;

  @Option(names = "--storage-nodes", paramLabel = "N", description = "Per site. Default: 2.")
  private @Nullable Integer storageNodeCount;

  @Option(
      names = "--queue-nodes",
      paramLabel = "N",
      description = "Per queue group: 1, 3, 4 or 5. Default: 3.")
  private @Nullable Integer queueNodeCount;

  @Option(
      names = "--queue-groups",
      paramLabel = "N",
      description = "Per site, with at most 15 queue nodes in all. Default: 1.")
  private @Nullable Integer queueGroupCount;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Default: one per shard thread of a site.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of at most 500 ports. Default: 7000.")
  private @Nullable Integer basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Changes a setting, such as storage.cache_size=512MB.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--secure",
      description = "Creates the cluster with TLS and authentication on every port.")
  private boolean secure;

  @Override
  public Integer call() throws IOException {
    ClusterOptions options =
        new ClusterOptions(
            directory.getPath(),
            false,
            siteCount,
            storageNodeCount,
            queueNodeCount,
            queueGroupCount,
            partitionCount,
            basePort,
            settings,
            secure);
    spec.commandLine().getErr().println("Starting the cluster in " + directory.getPath());
    printer.printStatus(spec.commandLine().getOut(), LocalCluster.start(options).getStatus());
    return ExitCode.OK;
  }
}

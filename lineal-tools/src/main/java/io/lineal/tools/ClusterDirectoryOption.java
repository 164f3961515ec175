package io.lineal.tools;

import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that every {@code cluster} subcommand has. */
final class ClusterDirectoryOption {
  @Option(
      names = {"-d", "--directory"},
      required = true,
      paramLabel = "DIRECTORY",
      description = "Holds the cluster's configuration, data and logs.")
  private Path path;

  Path getPath() {
    return path;
  }

  LocalCluster attachCluster() throws IOException {
    return LocalCluster.attach(path);
  }
}

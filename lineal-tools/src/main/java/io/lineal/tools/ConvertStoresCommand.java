package io.lineal.tools;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.format.SlotRange;
import io.lineal.migration.StoreMigration;
import io.lineal.server.replica.DataDirectory;
import io.lineal.store.disk.CorruptStoreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "convert-stores",
    description =
        "Converts the stores of release 0.1.0 in a stopped storage node's data directory. Run it as the user that runs the node. It can be repeated.")
final class ConvertStoresCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The TOML file that all nodes share.")
  private Path configFile;

  @Option(names = "--node", required = true, paramLabel = "NAME", description = "The storage node.")
  private String nodeName;

  @Override
  public Integer call() throws IOException {
    // The command opens no connection, so the hosts need no security.
    ClusterConfig config = ClusterConfig.read(configFile, /* insecure= */ true);
    if (!(config.getNode(nodeName) instanceof StorageNodeConfig node)) {
      throw new IllegalArgumentException("node " + nodeName + " is not a storage node");
    }
    if (!Files.isDirectory(DataDirectory.getStoreDirectory(node))) {
      throw new IOException("data directory " + node.dataDirectory() + " has no stores");
    }
    try (DataDirectory directory = DataDirectory.open(config, node);
        StoreMigration migration =
            new StoreMigration(directory.getStoreDirectory(), config.settings().getMaxFileAge())) {
      return convertStores(migration, config.partitionCount());
    }
  }

  private int convertStores(StoreMigration migration, int partitionCount) throws IOException {
    PrintWriter errors = spec.commandLine().getErr();
    int convertedCount = 0;
    int damagedCount = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      try {
        if (migration.convertStore(partition, SlotRange.ofPartition(partition, partitionCount))) {
          convertedCount++;
        }
      } catch (CorruptStoreException e) {
        damagedCount++;
        errors.println("lineal: partition " + partition + ": " + e.getMessage());
      }
    }
    spec.commandLine().getOut().println("stores converted: " + convertedCount);
    if (damagedCount == 0) {
      return ExitCode.OK;
    }
    errors.println(
        "lineal: damaged stores: "
            + damagedCount
            + "; the node can start, and keeps their files until it has copied them from another replica");
    return ExitCode.SOFTWARE;
  }
}

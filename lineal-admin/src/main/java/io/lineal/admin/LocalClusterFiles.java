package io.lineal.admin;

import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the configuration in the directory of a local cluster. */
public final class LocalClusterFiles {
  public static final String CONFIG_FILE_NAME = "cluster.toml";

  private LocalClusterFiles() {}

  /** Returns the real path of {@code directory}, which must hold a cluster. */
  public static Path resolveRoot(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(CONFIG_FILE_NAME))) {
      throw new IOException(
          "%s holds no cluster (%s is missing); create one with 'lineal cluster start'"
              .formatted(directory, CONFIG_FILE_NAME));
    }
    return directory.toRealPath();
  }

  public static ClusterConfig readConfig(Path directory) throws IOException {
    return ClusterConfig.read(resolveRoot(directory).resolve(CONFIG_FILE_NAME));
  }
}

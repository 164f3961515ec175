package io.lineal.cluster;

import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.util.List;

/** How the processes of a local cluster are run, for a caller that injects faults from outside. */
public interface ProcessEnvironment {
  ProcessEnvironment DEFAULT = new ProcessEnvironment() {};

  /** Returns the configuration that a new cluster gets instead of {@code planned}. */
  default ClusterConfig adaptConfig(ClusterConfig planned) {
    return planned;
  }

  /** Returns a command that runs the rest of its command line as the process {@code name}. */
  default List<String> createCommandPrefix(String name) throws IOException {
    return List.of();
  }
}

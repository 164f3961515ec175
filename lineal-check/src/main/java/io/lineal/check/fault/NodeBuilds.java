package io.lineal.check.fault;

import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessEnvironment;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Starts each node of a local cluster on the previous release, until this build is selected for it.
 */
public final class NodeBuilds implements ProcessEnvironment {
  private final Path previousJarDirectory;
  private final Set<String> upgradedNodes = ConcurrentHashMap.newKeySet();

  public NodeBuilds(Path previousJarDirectory) {
    this.previousJarDirectory = previousJarDirectory.toAbsolutePath();
  }

  /** Takes effect at the node's next start. */
  void setUpgraded(String node, boolean isUpgraded) {
    if (isUpgraded) {
      upgradedNodes.add(node);
    } else {
      upgradedNodes.remove(node);
    }
  }

  public boolean isUpgraded(String node) {
    return upgradedNodes.contains(node);
  }

  @Override
  public List<String> createCommandPrefix(String name) {
    return isUpgraded(name) || name.equals(LocalCluster.PROXY_NAME)
        ? List.of()
        : List.of("env", "CLASSPATH=" + previousJarDirectory.resolve("*"));
  }
}

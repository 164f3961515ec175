package io.lineal.cli;

import io.lineal.admin.NodeAdmin;
import io.lineal.config.NodeConfig;
import java.io.IOException;

/** Creates and deletes the processes of a local cluster when its members change. */
public interface LocalClusterEditor {
  /** Creates a node at the site of {@code admin}, makes it a member and starts it. */
  NodeConfig addStorageNode(NodeAdmin admin) throws IOException;

  NodeConfig addQueueNode(NodeAdmin admin) throws IOException;

  /** Stops a removed node, and deletes its data and its configuration. */
  void deleteNode(NodeConfig node) throws IOException;

  /** Configures the site and starts its nodes, unless the configuration has it. */
  void createSiteIfAbsent(String name) throws IOException;

  /** Kills a removed site, and deletes its data and its configuration. */
  void deleteSite(String name) throws IOException;
}

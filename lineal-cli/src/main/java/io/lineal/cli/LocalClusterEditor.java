package io.lineal.cli;

import io.lineal.admin.NodeAdmin;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.util.List;

/** Creates and deletes the processes of a local cluster when its members change. */
public interface LocalClusterEditor {
  /** Creates a node at the site of {@code admin}, makes it a member and starts it. */
  NodeConfig addStorageNode(NodeAdmin admin) throws IOException;

  List<NodeConfig> addQueueNodes(NodeAdmin admin, int count, int group) throws IOException;

  /** Stops removed nodes of one site, and deletes their data and configuration. */
  void deleteNodes(List<NodeConfig> nodes) throws IOException;

  /** Configures the site and starts its nodes, unless the configuration has it. */
  void createSiteIfAbsent(String name) throws IOException;

  /** Kills a removed site, and deletes its data and its configuration. */
  void deleteSite(String name) throws IOException;
}

package io.lineal.tools;

import io.lineal.admin.NodeAdmin;
import io.lineal.cli.LocalClusterEditor;
import io.lineal.cli.ToolProvider;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessRole;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Adds the local cluster, the benchmark, the fault check and the store migration to the {@code
 * lineal} command.
 */
public final class Tools implements ToolProvider {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        DemoCommand.class,
        ClusterCommand.class,
        BenchCommand.class,
        CheckCommand.class,
        ConvertStoresCommand.class);
  }

  @Override
  public LocalClusterEditor attachLocalCluster(Path directory) throws IOException {
    return new Editor(LocalCluster.attach(directory));
  }

  private record Editor(LocalCluster cluster) implements LocalClusterEditor {
    @Override
    public NodeConfig addStorageNode(NodeAdmin admin) throws IOException {
      return cluster.addNode(admin, ProcessRole.STORAGE);
    }

    @Override
    public List<NodeConfig> addQueueNodes(NodeAdmin admin, int count, int group)
        throws IOException {
      return cluster.addNodes(admin, ProcessRole.QUEUE, count, group);
    }

    @Override
    public void deleteNodes(List<NodeConfig> nodes) throws IOException {
      cluster.deleteNodes(nodes);
    }

    @Override
    public void createSiteIfAbsent(String name) throws IOException {
      if (cluster.getConfig().findSite(name).isEmpty()) {
        var _ = cluster.createSite(name);
      }
    }

    @Override
    public void deleteSite(String name) throws IOException {
      cluster.deleteSite(name);
    }
  }
}

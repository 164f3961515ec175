package io.lineal.cli;

import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Small, secured sites of real processes, of which a test loses the first: us-west. */
abstract class SiteLossFixture {
  static final long VERSION_STEP = 1_000_000_000;
  static final int WEST = 0;
  static final int EAST = 1;

  SecuredCluster secured;
  LocalCluster cluster;
  List<NodeConfig> westNodes;

  private final int siteCount;

  SiteLossFixture(int siteCount) {
    this.siteCount = siteCount;
  }

  @BeforeEach
  void startCluster() throws IOException {
    secured = new SecuredCluster(siteCount, 1, 1);
    cluster = secured.getCluster();
    westNodes =
        cluster.getConfig().getNodes().stream().filter(node -> node.site() == WEST).toList();
  }

  @AfterEach
  void stopCluster() throws IOException {
    secured.close();
  }

  void killWest() throws IOException {
    cluster.killNode(westNodes.stream().map(NodeConfig::name).toArray(String[]::new));
  }

  void startWest() throws IOException {
    for (NodeConfig node : westNodes) {
      cluster.startNode(node.name());
    }
  }
}

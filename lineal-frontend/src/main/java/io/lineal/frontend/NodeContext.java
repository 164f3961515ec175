package io.lineal.frontend;

import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;

/** The storage node that hosts the front ends, and a client of its site. */
public record NodeContext(
    ClusterConfig config, StorageNodeConfig self, LinealClient client, NodeView view) {
  public String getSiteName(int site) {
    return config.sites().get(site).name();
  }
}

package io.lineal.frontend;

import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.SiteNames;
import io.lineal.security.NodeSecurity;
import io.lineal.security.NodeTls;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The storage node that hosts the front ends, and a client of its site.
 *
 * @param security null if the cluster has none
 * @param readClient gives the cheapest client for a read on the current thread
 */
public record NodeContext(
    ClusterConfig config,
    StorageNodeConfig self,
    LinealClient client,
    Supplier<LinealClient> readClient,
    NodeView view,
    @Nullable NodeSecurity security) {

  /** Creates a context with one client for all threads. */
  public NodeContext(
      ClusterConfig config,
      StorageNodeConfig self,
      LinealClient client,
      NodeView view,
      @Nullable NodeSecurity security) {
    this(config, self, client, () -> client, view, security);
  }

  public @Nullable NodeTls getTls() {
    return security == null ? null : security.tls();
  }

  public String getSiteName(int site) {
    return SiteNames.getName(getSiteNames(), site);
  }

  /** Returns the current names by site ID, as {@link SiteNames} reads them. */
  public List<String> getSiteNames() {
    return view.getPlacement().siteNames();
  }

  public int countSites() {
    return SiteNames.countSites(getSiteNames());
  }
}

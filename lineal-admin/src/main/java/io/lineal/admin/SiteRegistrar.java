package io.lineal.admin;

import io.lineal.admin.SiteConnections.Members;
import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.SiteNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Completes the placement of a site that has started on earlier copies of its disks. */
public record SiteRegistrar(ClusterConfig config, SiteConnector connector, Duration timeout) {
  /**
   * Registers, at the site of {@code client}, the configured sites that were added after its disks
   * were copied. Connects to no other site unless a configured ID exceeds all of its placement.
   */
  public void registerMissingSites(LinealClient client) throws IOException {
    int firstUnusedId = client.getSiteNames().size();
    // A placement accepts IDs only in ascending order.
    List<SiteConfig> missingSites =
        config.sites().stream()
            .filter(site -> site.id() >= firstUnusedId)
            .sorted(Comparator.comparingInt(SiteConfig::id))
            .toList();
    if (missingSites.isEmpty()) {
      return;
    }
    try (SiteConnections connections = new SiteConnections(connector)) {
      List<SiteConfig> peers = new ArrayList<>();
      List<List<String>> peerNames = new ArrayList<>();
      for (SiteConfig site : config.sites()) {
        if (site.id() != client.getSite()
            && connections.isReachable(site)
            && connections.getClient(site).getClusterId() == client.getClusterId()) {
          peers.add(site);
          peerNames.add(connections.getClient(site).getSiteNames());
        }
      }
      Members members = connections.fetchMembers(peers);
      for (SiteConfig site : missingSites) {
        if (needsRegistration(site.id(), site.name(), members, peerNames)) {
          new NodeAdmin(client, _ -> {}).registerSite(site);
          // The client learns the name with its next placement.
          var _ =
              Polling.waitUntil(timeout, () -> SiteNames.hasSite(client.getSiteNames(), site.id()));
        }
      }
    }
  }

  /** A former site that every peer still names was taken over and not removed, so it may rejoin. */
  static boolean needsRegistration(
      int id, String name, Members members, List<List<String>> peerNames) {
    Predicate<List<String>> hasName = names -> SiteNames.getName(names, id).equals(name);
    return members.former().contains(id)
        ? peerNames.stream().allMatch(hasName)
        : members.active().contains(id) && peerNames.stream().anyMatch(hasName);
  }
}

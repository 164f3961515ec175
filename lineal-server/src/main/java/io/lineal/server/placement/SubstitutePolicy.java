package io.lineal.server.placement;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides when this node holds a replica as a substitute for a node that stays down.
 *
 * <p>Each partition ranks the site's nodes, its configured replicas first. Every node applies the
 * same rule to its own view, with no coordinator. Views that disagree can cause a surplus replica
 * for a while, but a replica is removed only while enough readable ones outrank it.
 */
final class SubstitutePolicy {
  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final Announcements announcements;
  private final Duration rebuildDelay;

  SubstitutePolicy(ClusterConfig config, StorageNodeConfig self, Announcements announcements) {
    this.config = config;
    this.self = self;
    this.announcements = announcements;
    this.rebuildDelay = config.settings().rebuildDelay();
  }

  /** A node that sees no leader has nothing to copy, and may itself be the one that is cut off. */
  boolean shouldAddReplica(int partition) {
    List<Integer> ranking = rankNodes(partition);
    long presentCount =
        ranking.stream()
            .takeWhile(node -> node != self.id())
            .filter(node -> !announcements.isSilentFor(node, rebuildDelay))
            .count();
    return presentCount < config.replicaCount()
        && ranking.stream().anyMatch(node -> announcements.getState(node, partition).leader());
  }

  boolean shouldRemoveReplica(int partition) {
    List<ReplicaState> higherRanked =
        rankNodes(partition).stream()
            .takeWhile(node -> node != self.id())
            .map(node -> announcements.getState(node, partition))
            .filter(ReplicaState::readable)
            .toList();
    return higherRanked.size() >= config.replicaCount()
        && higherRanked.stream().anyMatch(ReplicaState::leader);
  }

  private List<Integer> rankNodes(int partition) {
    List<StorageNodeConfig> siteNodes = config.sites().get(self.site()).storageNodes();
    List<StorageNodeConfig> configured = config.getReplicas(self.site(), partition);
    List<StorageNodeConfig> others = new ArrayList<>(siteNodes);
    others.removeAll(configured);
    // The rotation spreads the partitions of one failed node over the site.
    Collections.rotate(others, -(partition + partition / siteNodes.size()));
    return Stream.concat(configured.stream(), others.stream()).map(StorageNodeConfig::id).toList();
  }
}

package io.lineal.server.placement;

import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An immutable snapshot of what one node knows about placement and leadership, for any thread.
 *
 * @param replicaNodes by site and partition: the configured replicas, then any substitutes
 * @param leaders by partition: the leader at this site, or {@link #NO_LEADER}
 * @param reachableNodes the nodes that recently announced themselves, this one included
 */
public record SiteView(
    Topology topology,
    List<List<List<Integer>>> replicaNodes,
    List<Integer> leaders,
    Set<Integer> reachableNodes) {
  public static final int NO_LEADER = -1;

  static SiteView create(ClusterConfig config, int site, Announcements announcements) {
    List<List<List<Integer>>> replicaNodes =
        config.sites().stream()
            .map(
                each ->
                    IntStream.range(0, config.partitionCount())
                        .mapToObj(
                            partition -> listReplicaNodes(config, each, partition, announcements))
                        .toList())
            .toList();
    List<Integer> leaders = new ArrayList<>();
    List<Topology.Partition> partitions = new ArrayList<>();
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      List<Integer> nodes = replicaNodes.get(site).get(partition);
      int leader = findLeader(nodes, partition, announcements);
      List<Topology.Replica> replicas = new ArrayList<>();
      for (int node : nodes) {
        ReplicaState state = announcements.getState(node, partition);
        replicas.add(
            new Topology.Replica(
                node,
                config.getShard(site, partition),
                node == leader,
                state.epoch(),
                state.readable()));
      }
      leaders.add(leader);
      partitions.add(new Topology.Partition(replicas));
    }
    List<StorageNodeConfig> siteNodes = config.sites().get(site).storageNodes();
    Topology topology =
        new Topology(
            config.sites().stream().map(SiteConfig::name).toList(),
            site,
            siteNodes.stream().map(SiteView::describeNode).toList(),
            partitions);
    Set<Integer> reachableNodes =
        siteNodes.stream()
            .map(StorageNodeConfig::id)
            .filter(announcements::isReachable)
            .collect(Collectors.toUnmodifiableSet());
    return new SiteView(topology, replicaNodes, leaders, reachableNodes);
  }

  public List<Integer> getReplicaNodes(int site, int partition) {
    return replicaNodes.get(site).get(partition);
  }

  public boolean isReadable(int partition, int node) {
    return topology.partitions().get(partition).replicas().stream()
        .anyMatch(replica -> replica.readable() && replica.node() == node);
  }

  /**
   * Returns true if a node of this site other than {@code node} can supply a copy of {@code
   * partition}.
   */
  public boolean hasOtherReadableReplica(int partition, int node) {
    return topology.partitions().get(partition).replicas().stream()
        .anyMatch(replica -> replica.readable() && replica.node() != node);
  }

  private static List<Integer> listReplicaNodes(
      ClusterConfig config, SiteConfig site, int partition, Announcements announcements) {
    Stream<Integer> configured =
        config.getReplicas(site.id(), partition).stream().map(StorageNodeConfig::id);
    Stream<Integer> announced =
        site.storageNodes().stream()
            .map(StorageNodeConfig::id)
            .filter(node -> announcements.hasReplica(node, partition));
    return Stream.concat(configured, announced).distinct().toList();
  }

  /** A fenced leader may not know it yet, so the highest epoch wins. */
  private static int findLeader(List<Integer> nodes, int partition, Announcements announcements) {
    return nodes.stream()
        .filter(node -> announcements.getState(node, partition).leader())
        .max(Comparator.comparingLong(node -> announcements.getState(node, partition).epoch()))
        .orElse(NO_LEADER);
  }

  private static Topology.Node describeNode(StorageNodeConfig node) {
    return new Topology.Node(
        node.id(),
        node.name(),
        node.getNativeAddress().toString(),
        node.getHttpAddress().toString(),
        node.getRespAddress().toString());
  }
}

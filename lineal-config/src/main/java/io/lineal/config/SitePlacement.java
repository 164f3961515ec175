package io.lineal.config;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The storage nodes of one site and their replicas. Only that site changes it. An operator's change
 * is refused with {@link IllegalArgumentException}.
 *
 * @param queueId in another site's copy, the queue that stores the original; otherwise 0
 * @param version grows with each change in one queue; 0 if it is derived from the configuration
 * @param stable true if the coordinator has finished the work of the last change
 */
public record SitePlacement(
    int site,
    long queueId,
    long version,
    List<StorageNodeConfig> nodes,
    Set<Integer> drainingNodes,
    List<Assignment> partitions,
    boolean stable) {

  public SitePlacement {
    nodes = List.copyOf(nodes);
    drainingNodes = Set.copyOf(drainingNodes);
    partitions = List.copyOf(partitions);
  }

  public static SitePlacement createInitial(ClusterConfig config, int site, long version) {
    List<StorageNodeConfig> nodes = config.getSite(site).storageNodes();
    List<Assignment> partitions = new ArrayList<>();
    int leadersPerNode = Math.ceilDiv(config.partitionCount(), nodes.size());
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      List<Assignment.Replica> replicas = new ArrayList<>();
      for (StorageNodeConfig node : config.getReplicas(site, partition)) {
        // Leaders take the first threads, and standbys the next ones if there are more.
        int threadIndex = replicas.size() * leadersPerNode + partition / nodes.size();
        replicas.add(new Assignment.Replica(node.id(), threadIndex));
      }
      partitions.add(new Assignment(replicas));
    }
    return new SitePlacement(site, 0, version, nodes, Set.of(), partitions, true);
  }

  public SitePlacement withQueueId(long newQueueId) {
    return new SitePlacement(site, newQueueId, version, nodes, drainingNodes, partitions, stable);
  }

  public Optional<StorageNodeConfig> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equalsIgnoreCase(name)).findAny();
  }

  public List<StorageNodeConfig> listActiveNodes() {
    return nodes.stream().filter(node -> !drainingNodes.contains(node.id())).toList();
  }

  /** Returns the partitions of which {@code node} has a replica, in ascending order. */
  public List<Integer> listPartitions(int node) {
    return IntStream.range(0, partitions.size())
        .filter(partition -> partitions.get(partition).listNodes().contains(node))
        .boxed()
        .toList();
  }

  /** Returns the partitions of which {@code node} is the preferred leader. */
  public List<Integer> listPreferredPartitions(int node) {
    return listPartitions(node).stream()
        .filter(partition -> partitions.get(partition).listFinalNodes().getFirst() == node)
        .toList();
  }

  /** Adds a node, or ends its drain. */
  public SitePlacement addNode(StorageNodeConfig node) {
    SitePlacement listed = withNode(node);
    return drainingNodes.contains(node.id()) ? listed.withDraining(node.id(), false) : listed;
  }

  /** Adds a node, or replaces the addresses of the one with its ID. */
  public SitePlacement withNode(StorageNodeConfig node) {
    if (nodes.stream()
        .anyMatch(
            member ->
                member.id() == node.id() && member.getAddresses().equals(node.getAddresses()))) {
      return this;
    }
    List<StorageNodeConfig> next =
        Stream.concat(nodes.stream().filter(member -> member.id() != node.id()), Stream.of(node))
            .sorted(Comparator.comparingInt(StorageNodeConfig::id))
            .toList();
    return new SitePlacement(site, queueId, version + 1, next, drainingNodes, partitions, false);
  }

  public SitePlacement drainNode(String name, int replicaCount) {
    StorageNodeConfig node =
        findNode(name)
            .orElseThrow(
                () -> new IllegalArgumentException("the site has no storage node " + name));
    if (drainingNodes.contains(node.id())) {
      return this;
    }
    int remainingCount = listActiveNodes().size() - 1;
    if (remainingCount < replicaCount) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%d storage nodes would remain, fewer than replicas = %d; add a node first",
              remainingCount,
              replicaCount));
    }
    return withDraining(node.id(), true);
  }

  /** Removes a node whose drain has ended. */
  public SitePlacement removeNode(String name) {
    StorageNodeConfig node = findNode(name).orElse(null);
    if (node == null) {
      return this;
    }
    if (!drainingNodes.contains(node.id()) || !listPartitions(node.id()).isEmpty()) {
      throw new IllegalArgumentException("storage node " + node.name() + " is not drained");
    }
    List<StorageNodeConfig> next =
        nodes.stream().filter(member -> member.id() != node.id()).toList();
    return new SitePlacement(
        site,
        queueId,
        version + 1,
        next,
        withDraining(node.id(), false).drainingNodes,
        partitions,
        stable);
  }

  /**
   * Returns the next version, or this one if {@code assignments} and {@code isStable} are its own.
   */
  public SitePlacement withPartitions(List<Assignment> assignments, boolean isStable) {
    return assignments.equals(partitions) && isStable == stable
        ? this
        : new SitePlacement(
            site, queueId, version + 1, nodes, drainingNodes, assignments, isStable);
  }

  private SitePlacement withDraining(int node, boolean draining) {
    Set<Integer> next = new HashSet<>(drainingNodes);
    if (draining) {
      next.add(node);
    } else {
      next.remove(node);
    }
    return new SitePlacement(site, queueId, version + 1, nodes, next, partitions, false);
  }
}

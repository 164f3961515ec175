package io.lineal.server.placement;

import static java.util.Objects.requireNonNull;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.Topology;
import io.lineal.server.peer.PeerIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An immutable snapshot of what one node knows about placement and leadership, for any thread.
 *
 * @param replicaNodes by site and partition, as {@link PeerIds}: the assigned replicas, then this
 *     site's surplus ones
 * @param leaders by partition: the leader at this site, or {@link #NO_LEADER}
 */
public record SiteView(
    Placement placement,
    SiteHealth health,
    Topology topology,
    List<List<List<Integer>>> replicaNodes,
    List<Integer> leaders) {
  public static final int NO_LEADER = -1;

  static SiteView create(
      ClusterConfig config, long clusterId, int site, Placement placement, SiteHealth health) {
    List<List<List<Integer>>> replicaNodes = new ArrayList<>();
    for (int id = 0; id < ClusterConfig.MAX_SITE_COUNT; id++) {
      SitePlacement known = placement.sitesById().get(id);
      replicaNodes.add(
          known == null
              ? Collections.nCopies(config.partitionCount(), List.of())
              : listPeerIds(known, new PeerIds(site)));
    }
    List<Assignment> assignments = placement.getSite(site).partitions();
    List<List<Integer>> localNodes = new ArrayList<>();
    List<Integer> leaders = new ArrayList<>();
    List<Topology.Partition> partitions = new ArrayList<>();
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      List<Integer> nodes =
          Stream.concat(
                  health.rankNodes(assignments.get(partition)).stream(),
                  health.getStates(partition).keySet().stream())
              .distinct()
              .toList();
      int leader = health.findLeader(partition);
      List<Topology.Replica> replicas = new ArrayList<>();
      for (int node : nodes) {
        ReplicaState state = health.getState(node, partition);
        int shard =
            placement.getShard(
                requireNonNull(placement.findNode(site, node)),
                partition,
                config.getThreadCount(node));
        replicas.add(
            new Topology.Replica(node, shard, node == leader, state.epoch(), state.readable()));
      }
      localNodes.add(nodes);
      leaders.add(leader);
      partitions.add(new Topology.Partition(replicas));
    }
    replicaNodes.set(site, localNodes);
    Topology topology =
        new Topology(
            clusterId,
            placement.siteNames(),
            site,
            placement.getSite(site).nodes().stream().map(SiteView::describeNode).toList(),
            partitions);
    return new SiteView(placement, health, topology, replicaNodes, leaders);
  }

  private static List<List<Integer>> listPeerIds(SitePlacement site, PeerIds peerIds) {
    return site.partitions().stream()
        .map(Assignment::listNodes)
        .map(nodes -> nodes.stream().map(id -> peerIds.getPeerId(site.site(), id)).toList())
        .toList();
  }

  public SitePlacement getLocalPlacement() {
    return placement.getSite(topology.site());
  }

  public List<Integer> getReplicaNodes(int site, int partition) {
    return replicaNodes.get(site).get(partition);
  }

  /** Returns the partitions that {@code node} should lead now. */
  public List<Integer> listPreferredPartitions(int node) {
    SitePlacement local = getLocalPlacement();
    return local.listPartitions(node).stream()
        .filter(
            partition -> {
              Assignment assignment = local.partitions().get(partition);
              return node
                  == (assignment.isRelocating()
                          ? assignment.listFinalNodes()
                          : health.rankNodes(assignment))
                      .getFirst();
            })
        .toList();
  }

  public Set<Integer> getReachableNodes() {
    return health.reachableNodes();
  }

  /**
   * Returns true if {@code node} is a member whose replicas serve and make progress. If no member
   * is that healthy, as under overload, those with a healthy leader are ready, or else a load
   * balancer would have no node to use. A node that is cut from another one cannot serve that one's
   * keys, so it is ready only if no healthy node hears both.
   */
  public boolean isReady(int node) {
    if (health.partlyCutNodes().contains(node)
        && getReachableNodes().stream().anyMatch(this::isUncutAndUnimpaired)) {
      return false;
    }
    return isHealthy(node)
        || (hasHealthyLeader(node) && getReachableNodes().stream().noneMatch(this::isHealthy));
  }

  /** Unlike {@link #isHealthy}, this holds although this view lacks the leaders beyond a cut. */
  private boolean isUncutAndUnimpaired(int node) {
    return !health.partlyCutNodes().contains(node)
        && listRequiredStates(node).stream().allMatch(state -> state.readable() && state.healthy());
  }

  /** A node without replicas has no standby whose impairment would show that it is isolated. */
  private boolean isHealthy(int node) {
    return getReachableNodes().contains(node)
        && !(listRequiredStates(node).isEmpty() && leaders.contains(NO_LEADER))
        && listRequiredStates(node).stream()
            .allMatch(state -> state.readable() && state.healthy() && hasLeader(state));
  }

  private boolean hasHealthyLeader(int node) {
    List<ReplicaState> states = listRequiredStates(node);
    return states.stream().anyMatch(state -> state.leader() && state.healthy())
        && states.stream()
            .allMatch(
                state ->
                    (state.readable() && hasLeader(state))
                        || isImpairedOnAllNodes(state.partition()));
  }

  /** Q7: if the partition's queue group is down, no other node would serve its keys either. */
  private boolean isImpairedOnAllNodes(int partition) {
    Map<Integer, ReplicaState> states = health.getStates(partition);
    return getLocalPlacement().partitions().get(partition).listNodes().stream()
        .map(states::get)
        .allMatch(state -> state != null && !state.healthy());
  }

  private boolean hasLeader(ReplicaState state) {
    return leaders.get(state.partition()) != NO_LEADER;
  }

  /** Returns the states of the replicas of {@code node}, except those still joining. */
  private List<ReplicaState> listRequiredStates(int node) {
    SitePlacement local = getLocalPlacement();
    return local.listPartitions(node).stream()
        .filter(partition -> local.partitions().get(partition).joiningNode() != node)
        .map(partition -> health.getState(node, partition))
        .toList();
  }

  /**
   * Returns true if a node of this site other than {@code node} can supply a copy of {@code
   * partition}.
   */
  public boolean hasOtherReadableReplica(int partition, int node) {
    return topology.partitions().get(partition).replicas().stream()
        .anyMatch(replica -> replica.readable() && replica.node() != node);
  }

  /**
   * Returns true if {@code node} may delete its replica of {@code partition}. An unassigned replica
   * is kept until the assigned ones are readable and one leads, since it may have the best data
   * (N3).
   */
  boolean isDeletable(int partition, int node) {
    List<Integer> assigned = getLocalPlacement().partitions().get(partition).listNodes();
    return !assigned.contains(node)
        && assigned.contains(leaders.get(partition))
        && health.areReadable(assigned, partition);
  }

  /**
   * Returns true if a drain of {@code node} must wait for its replica of {@code partition}. It does
   * not wait for the deletion of an impaired one: a node that is cut from the queue cannot read the
   * placement that makes its replica deletable.
   */
  boolean holdsReplica(int partition, int node) {
    return getReplicaNodes(topology.site(), partition).contains(node)
        && (health.getState(node, partition).healthy() || !isDeletable(partition, node));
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

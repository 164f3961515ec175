package io.lineal.server.placement;

import io.lineal.config.Assignment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * What the members of a site last announced. Nobody modifies it.
 *
 * @param failedNodes the nodes that have been silent for {@code failover.rebuild_delay}
 * @param partlyCutNodes the reachable nodes that do not hear a node which another one hears
 * @param slowNodes see {@link SlowNodes}
 * @param statesByPartition by partition and node, the replicas of the reachable nodes
 */
public record SiteHealth(
    Set<Integer> reachableNodes,
    Set<Integer> failedNodes,
    Set<Integer> partlyCutNodes,
    Set<Integer> slowNodes,
    Map<Integer, Map<Integer, ReplicaState>> statesByPartition) {

  /**
   * H7: returns the assigned nodes in the order in which they should lead, which has the slow ones
   * last. A relocation keeps its order, because it waits for a handover.
   */
  List<Integer> rankNodes(Assignment assignment) {
    List<Integer> nodes = assignment.listNodes();
    return slowNodes.isEmpty() || assignment.isRelocating()
        ? nodes
        : nodes.stream().sorted(Comparator.comparing(slowNodes::contains)).toList();
  }

  ReplicaState getState(int node, int partition) {
    return getStates(partition).getOrDefault(node, ReplicaState.createUnavailable(partition));
  }

  Map<Integer, ReplicaState> getStates(int partition) {
    return statesByPartition.getOrDefault(partition, Map.of());
  }

  /** A fenced leader may not know it yet, so the highest epoch wins. */
  int findLeader(int partition) {
    return getStates(partition).entrySet().stream()
        .filter(entry -> entry.getValue().leader())
        .max(Comparator.comparingLong(entry -> entry.getValue().epoch()))
        .map(Map.Entry::getKey)
        .orElse(SiteView.NO_LEADER);
  }

  boolean areReadable(List<Integer> nodes, int partition) {
    return nodes.stream().allMatch(node -> getState(node, partition).readable());
  }

  /**
   * Prefers a node that leads a partition, because that one reaches the queue, which stores the
   * placement. Views may disagree about it, which the compare-and-set of the placement makes
   * harmless.
   */
  OptionalInt findCoordinator() {
    OptionalInt leadingNode =
        statesByPartition.keySet().stream()
            .mapToInt(this::findLeader)
            .filter(node -> node != SiteView.NO_LEADER)
            .min();
    return leadingNode.isPresent()
        ? leadingNode
        : reachableNodes.stream().mapToInt(Integer::intValue).min();
  }
}

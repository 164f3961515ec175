package io.lineal.config;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The replicas of one partition at one site, the preferred leader first. A relocation is an
 * assignment that lists both its target and its source.
 *
 * @param joiningNode the node whose replica is being built, or {@link #NONE}
 * @param leavingNode the node whose replica is dropped when the relocation ends, or {@link #NONE}
 */
public record Assignment(List<Replica> replicas, int joiningNode, int leavingNode) {
  public static final int NONE = -1;

  /** The shard that owns the replica is {@code threadIndex} modulo the node's thread count. */
  public record Replica(int node, int threadIndex) {}

  public Assignment {
    replicas = List.copyOf(replicas);
  }

  public Assignment(List<Replica> replicas) {
    this(replicas, NONE, NONE);
  }

  public List<Integer> listNodes() {
    return replicas.stream().map(Replica::node).toList();
  }

  /**
   * Returns the nodes that have a replica once the relocation has ended, the preferred leader
   * first.
   */
  public List<Integer> listFinalNodes() {
    return listNodes().stream().filter(node -> node != leavingNode).toList();
  }

  public boolean isRelocating() {
    return joiningNode != NONE || leavingNode != NONE;
  }

  /** The target takes the rank of {@code source}, or the last rank if that is {@link #NONE}. */
  public Assignment startRelocation(int source, Replica target) {
    List<Replica> next = new ArrayList<>(replicas);
    next.add(source == NONE ? next.size() : listNodes().indexOf(source), target);
    return new Assignment(next, target.node(), source);
  }

  public Assignment withLeavingNode(int node) {
    return new Assignment(replicas, joiningNode, node);
  }

  /**
   * Ends the relocation by dropping {@code node}: its source to finish it, its target to cancel it.
   */
  public Assignment withoutNode(int node) {
    return new Assignment(replicas.stream().filter(replica -> replica.node() != node).toList());
  }

  public Assignment withPreferredLeader(int node) {
    return new Assignment(
        replicas.stream().sorted(Comparator.comparing(replica -> replica.node() != node)).toList(),
        joiningNode,
        leavingNode);
  }
}

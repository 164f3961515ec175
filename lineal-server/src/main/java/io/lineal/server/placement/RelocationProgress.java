package io.lineal.server.placement;

import io.lineal.config.Assignment;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** N2: advances the relocations that have started, by what their replicas announce. */
record RelocationProgress(SiteHealth health, Collection<Integer> drainingNodes) {

  /** Returns {@code assignment} itself while its relocation has to wait. */
  Assignment advanceRelocation(int partition, Assignment assignment) {
    int leader = health.findLeader(partition);
    // A node that sees no leader may itself be the one that is cut off.
    if (!assignment.isRelocating() || leader == SiteView.NO_LEADER) {
      return assignment;
    }
    int joining = assignment.joiningNode();
    int leaving = assignment.leavingNode();
    ReplicaState joined = health.getState(joining, partition);
    boolean isBuilt =
        joining == Assignment.NONE
            || (joined.readable() && joined.healthy() && joined.checkpointed());
    // A target that drains may never finish its copy, which would have to move again anyway.
    if (hasFailed(joining) || (drainingNodes.contains(joining) && !isBuilt && leader != joining)) {
      return assignment.withoutNode(joining);
    }
    List<Integer> staying = assignment.listFinalNodes();
    Optional<Integer> failed =
        staying.stream().filter(node -> isAbandoned(node, partition)).findFirst();
    if (failed.isPresent() && !isAbandoned(leaving, partition)) {
      return assignment.withLeavingNode(failed.get());
    }
    if (!isBuilt || !(hasFailed(leaving) || health.areReadable(staying, partition))) {
      return assignment;
    }
    // A leader hands over to a replica that outranks it, which the target of its own relocation
    // does.
    if (leader == leaving) {
      return assignment.withPreferredLeader(staying.getFirst());
    }
    return assignment.withoutNode(leaving);
  }

  /** Returns true if the target of the partition's relocation does not serve yet. */
  boolean isCopying(int partition, Assignment assignment) {
    return assignment.joiningNode() != Assignment.NONE
        && !health.getState(assignment.joiningNode(), partition).readable();
  }

  /** Returns true if nothing should wait for the replica of {@code node} to serve. */
  private boolean isAbandoned(int node, int partition) {
    return hasFailed(node)
        || (drainingNodes.contains(node) && !health.getState(node, partition).readable());
  }

  private boolean hasFailed(int node) {
    return health.failedNodes().contains(node);
  }
}

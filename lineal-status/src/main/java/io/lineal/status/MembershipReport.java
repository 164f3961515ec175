package io.lineal.status;

import java.util.List;
import java.util.Locale;

/**
 * The members of one site: the answer to every admin command about nodes.
 *
 * @param storageStable true if the replicas are where the last change requires; likewise the logs
 */
public record MembershipReport(
    String site,
    boolean storageStable,
    int movingReplicaCount,
    List<StorageMember> storageNodes,
    boolean queueStable,
    List<QueueMember> queueNodes) {

  /** {@code replicaCount} includes replicas that are still being copied or deleted. */
  public record StorageMember(
      int id,
      String name,
      String address,
      boolean draining,
      boolean ready,
      int replicaCount,
      int leaderCount) {}

  /**
   * {@code address} is that of the ledger server. The previous release reports no {@code group}.
   */
  public record QueueMember(
      String address, int group, boolean draining, boolean ready, boolean voter, int logCount) {
    public QueueMember {
      group = Math.max(group, 1);
    }
  }

  /** {@code name} is a storage node's name or a queue node's address. */
  public boolean isMember(String name) {
    return storageNodes.stream().anyMatch(node -> node.name.equalsIgnoreCase(name))
        || queueNodes.stream().anyMatch(node -> node.address.equals(name));
  }

  /**
   * Returns true if the member {@code name} is empty if it drains, or else ready with its share.
   */
  public boolean isSettled(String name) {
    return storageNodes.stream()
            .filter(node -> node.name.equalsIgnoreCase(name))
            .allMatch(node -> node.draining ? node.replicaCount == 0 : node.ready && storageStable)
        && queueNodes.stream()
            .filter(node -> node.address.equals(name))
            .allMatch(node -> queueStable && (node.draining || node.ready));
  }

  public String toJson() {
    return StatusJson.format(this);
  }

  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        "%s has replicas by node %s, %d moving; logs by node %s",
        site,
        storageNodes.stream().map(StorageMember::replicaCount).toList(),
        movingReplicaCount,
        queueNodes.stream().map(QueueMember::logCount).toList());
  }
}

package io.lineal.verify;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The comparison of one partition's replicas.
 *
 * @param replicaCount the replicas that were compared to the end
 * @param keyCount the keys of any replica, tombstones included
 * @param laggingKeyCount the keys whose versions differed only because of writes under way
 * @param differences the first {@link #MAX_LISTED_DIFFERENCES} of {@code differingKeyCount}
 * @param suspects the nodes that conflict with the majority on any key
 * @param unattributedKeyCount the differing keys that have no suspect
 * @param unavailable by node, why a replica was not compared to the end
 */
public record PartitionReport(
    int partition,
    int replicaCount,
    long keyCount,
    long laggingKeyCount,
    long differingKeyCount,
    long unattributedKeyCount,
    List<Difference> differences,
    Set<String> suspects,
    Map<String, String> unavailable) {
  public static final int MAX_LISTED_DIFFERENCES = 100;

  /** Returns true if every replica was compared, and no key differs. */
  public boolean hasPassed() {
    return differingKeyCount == 0 && unavailable.isEmpty();
  }
}

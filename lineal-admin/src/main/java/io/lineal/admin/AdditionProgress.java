package io.lineal.admin;

import io.lineal.client.LinealClient;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.ReplicaStatus.SiteLag;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides when an added site that serves is ready for clients. It serves once it has what the
 * reachable sites have (A2), which leaves out the writes of a site that is cut off.
 */
final class AdditionProgress {
  private static final long MAX_LAG_MILLIS = 2000;

  private final LinealClient client;
  private final Set<Integer> origins;
  private final Consumer<String> onProgress;
  private final Set<Integer> currentPartitions = new HashSet<>();
  private final Set<Integer> reportedOrigins = new HashSet<>();

  /** {@code origins} are the IDs of the sites whose writes the site of {@code client} needs. */
  AdditionProgress(LinealClient client, Set<Integer> origins, Consumer<String> onProgress) {
    this.client = client;
    this.origins = origins;
    this.onProgress = onProgress;
  }

  /** Returns true if the leaders are healthy, and each partition has been current at some call. */
  boolean isFinished() throws IOException {
    List<ReplicaStatus> leaders =
        new SiteNodes(client.getAdmin())
            .fetchStatuses().stream()
                .flatMap(NodeStatus::streamReplicas)
                .filter(ReplicaStatus::leader)
                .toList();
    leaders.forEach(this::recordLags);
    return currentPartitions.size() == client.getAdmin().getPartitionCount()
        && leaders.stream().allMatch(ReplicaStatus::healthy);
  }

  private void recordLags(ReplicaStatus leader) {
    List<SiteLag> lags =
        leader.sites().stream().filter(lag -> origins.contains(lag.site())).toList();
    if (lags.stream().allMatch(lag -> lag.reachable() && lag.lagMillis() <= MAX_LAG_MILLIS)) {
      currentPartitions.add(leader.partition());
    }
    for (SiteLag lag : lags) {
      if (!lag.reachable() && reportedOrigins.add(lag.site())) {
        onProgress.accept(
            "waiting for the writes of %s, which is unreachable"
                .formatted(client.getSiteName(lag.site())));
      }
    }
  }
}

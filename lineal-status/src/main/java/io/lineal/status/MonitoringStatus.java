package io.lineal.status;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the status page needs from a node in order to name the problems that the alerts would.
 *
 * @param failedRequests the attempts that the replicas refused or left unknown, by status
 * @param recentFailovers this node's promotions of the last ten minutes that were not handovers
 * @param verifications the last result of {@code lineal verify} for each partition
 * @param certificateExpiryMillis null in a cluster without security
 */
public record MonitoringStatus(
    Map<String, Long> failedRequests,
    List<Failover> recentFailovers,
    List<Verification> verifications,
    @Nullable Long certificateExpiryMillis) {

  public record Failover(int partition, long timeMillis) {}

  /**
   * The comparison of one partition's replicas.
   *
   * @param complete true if every replica was compared
   * @param periodic true if the verifier repeats, so that the result must not grow old
   */
  public record Verification(
      int partition, long timeMillis, long differingKeyCount, boolean complete, boolean periodic) {}
}

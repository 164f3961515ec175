package io.lineal.cluster;

import io.lineal.core.ReplicaStatus;
import io.lineal.core.ReplicaStatus.SiteLag;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Combines the lags that a site's leaders report for one origin. */
final class LagSummary {
  private LagSummary() {}

  static ClusterStatus.Lag summarizeLag(
      int origin,
      String originName,
      List<ReplicaStatus> leaders,
      List<ReplicaStatus> originLeaders) {
    List<SiteLag> lags = new ArrayList<>();
    long messageCount = 0;
    for (ReplicaStatus leader : leaders) {
      for (SiteLag lag : leader.sites()) {
        if (lag.site() == origin) {
          lags.add(lag);
          messageCount += countMessages(leader, lag, originLeaders);
        }
      }
    }
    LongSummaryStatistics remaining =
        lags.stream().mapToLong(SiteLag::remainingMillis).summaryStatistics();
    boolean reachable = !lags.isEmpty() && lags.stream().allMatch(SiteLag::reachable);
    return new ClusterStatus.Lag(
        originName,
        reachable,
        messageCount,
        lags.stream().mapToLong(SiteLag::lagMillis).max().orElse(0),
        computeCopyProgress(lags),
        reachable && remaining.getMin() >= 0 ? remaining.getMax() : null);
  }

  /** A leader that is cut off does not know the origin's sequence, but the origin's leader does. */
  private static long countMessages(
      ReplicaStatus leader, SiteLag lag, List<ReplicaStatus> originLeaders) {
    return originLeaders.stream()
        .filter(other -> !lag.reachable() && other.partition() == leader.partition())
        .filter(other -> lag.site() < Math.min(other.cursor().size(), leader.cursor().size()))
        .mapToLong(other -> other.cursor().get(lag.site()) - leader.cursor().get(lag.site()))
        .reduce(lag.lagMessages(), Math::max);
  }

  /** A partition that is not copying counts as complete. */
  private static @Nullable Double computeCopyProgress(List<SiteLag> lags) {
    if (lags.stream().allMatch(lag -> lag.copyProgress() < 0)) {
      return null;
    }
    return lags.stream()
        .mapToDouble(lag -> lag.copyProgress() < 0 ? 1 : lag.copyProgress())
        .average()
        .orElseThrow();
  }
}

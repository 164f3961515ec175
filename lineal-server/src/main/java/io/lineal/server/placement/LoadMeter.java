package io.lineal.server.placement;

import static java.util.Objects.requireNonNullElse;

import io.lineal.core.StoreStatistics;
import io.lineal.status.ReplicaReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Turns the counters of this node's leaders into loads, and averages the loads of the site. */
final class LoadMeter {
  /** The weight of a sample. With one every two seconds, traffic is averaged over two minutes. */
  private static final double TRAFFIC_WEIGHT = 1.0 / 60;

  /** Half an hour: keys are hashed, so sizes differ mostly during a bulk load or a compaction. */
  private static final double SIZE_WEIGHT = 1.0 / 900;

  private final Map<Integer, PartitionLoad> averages = new ConcurrentHashMap<>();
  private Map<Integer, Long> previousRequestCounts = Map.of();
  private long previousNanos;

  /** Returns the loads since the previous call, of the partitions that this node led at both. */
  List<PartitionLoad> measureLoads(List<ReplicaReport> reports, long nowNanos) {
    Map<Integer, Long> requestCounts = new HashMap<>();
    List<PartitionLoad> loads = new ArrayList<>();
    for (ReplicaReport report : reports) {
      StoreStatistics store = report.store();
      if (store != null && report.status().leader()) {
        int partition = report.status().partition();
        long count = report.status().counters().requests();
        requestCounts.put(partition, count);
        Long previousCount = previousRequestCounts.get(partition);
        if (previousCount != null && previousCount <= count) {
          // Recent records may be in the cache only, and old ones on disk only.
          loads.add(
              new PartitionLoad(
                  partition,
                  Math.max(store.diskBytes(), store.cacheBytes()),
                  (count - previousCount) * 1e9 / (nowNanos - previousNanos)));
        }
      }
    }
    previousRequestCounts = requestCounts;
    previousNanos = nowNanos;
    return loads;
  }

  /**
   * Averages start at 0, so that a new coordinator does not act on its first samples. May be called
   * on any thread.
   */
  void addSample(PartitionLoad sample) {
    averages.compute(
        sample.partition(),
        (partition, previous) -> {
          PartitionLoad average = requireNonNullElse(previous, new PartitionLoad(partition, 0, 0));
          return new PartitionLoad(
              partition,
              average.bytes() + Math.round(SIZE_WEIGHT * (sample.bytes() - average.bytes())),
              average.requestsPerSecond()
                  + TRAFFIC_WEIGHT * (sample.requestsPerSecond() - average.requestsPerSecond()));
        });
  }

  Map<Integer, PartitionLoad> getAverages() {
    return Map.copyOf(averages);
  }

  void clearAverages() {
    averages.clear();
  }
}

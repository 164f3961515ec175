package io.lineal.status;

import java.util.List;

/** The sampled latencies of one operation at a node's replicas, since the node started. */
public record LatencyHistogram(String operation, long count, List<Bucket> buckets) {
  /** The number of samples that took at most {@code maxMillis}. */
  public record Bucket(double maxMillis, long count) {}
}

package io.lineal.acceptance;

import io.lineal.cluster.ClusterOptions;

final class TestClusters {
  private TestClusters() {}

  /** Returns the options of two sites with one queue node each, in a temporary directory. */
  static ClusterOptions createTwoSiteOptions(int partitionCount) {
    return ClusterOptions.forTemporaryDirectory()
        .withSiteCount(2)
        .withQueueNodeCount(1)
        .withPartitionCount(partitionCount);
  }
}

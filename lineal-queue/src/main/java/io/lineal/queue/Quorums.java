package io.lineal.queue;

import io.lineal.config.HostSpread;
import java.util.List;

/** Quorum sizes for a site of {@code nodeCount} queue nodes. */
final class Quorums {
  static final int MIN_COPY_COUNT = 3;

  /** The votes of an ensemble are the bits of an int. */
  static final int MAX_COPY_COUNT = 31;

  private Quorums() {}

  /** Returns the fewest copies of which every minority of the nodes leaves a majority. */
  static int computeCopyCount(int nodeCount) {
    return nodeCount == 1 ? 1 : Math.clamp((nodeCount - 1) | 1, MIN_COPY_COUNT, MAX_COPY_COUNT);
  }

  /**
   * Returns the copy count for nodes on {@code hosts}, which has one element per node. It is
   * reduced if that keeps every host below a majority of the copies.
   */
  static int computeSpreadCopyCount(List<String> hosts) {
    int maxCount = computeCopyCount(hosts.size());
    for (int copyCount = maxCount; copyCount >= MIN_COPY_COUNT; copyCount -= 2) {
      if (!needsMajorityOnOneHost(hosts, copyCount)) {
        return copyCount;
      }
    }
    return maxCount;
  }

  static boolean needsMajorityOnOneHost(List<String> hosts, int copyCount) {
    return HostSpread.computeLimit(hosts, copyCount) >= getMajority(copyCount);
  }

  static int getMajority(int nodeCount) {
    return nodeCount / 2 + 1;
  }
}

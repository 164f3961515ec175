package io.lineal.queue;

/** Quorum sizes for a site of {@code nodeCount} queue nodes. */
final class Quorums {
  static final int MIN_COPY_COUNT = 3;

  /** The votes of an ensemble are the bits of an int. */
  private static final int MAX_COPY_COUNT = 31;

  private Quorums() {}

  /** Returns the fewest copies of which every minority of the nodes leaves a majority. */
  static int computeCopyCount(int nodeCount) {
    return nodeCount == 1 ? 1 : Math.clamp((nodeCount - 1) | 1, MIN_COPY_COUNT, MAX_COPY_COUNT);
  }

  static int getMajority(int nodeCount) {
    return nodeCount / 2 + 1;
  }
}

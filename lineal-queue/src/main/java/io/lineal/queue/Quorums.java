package io.lineal.queue;

/** Quorum sizes for a site of {@code nodeCount} queue nodes. */
final class Quorums {
  private Quorums() {}

  static int getMajority(int nodeCount) {
    return nodeCount / 2 + 1;
  }
}

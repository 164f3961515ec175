package io.lineal.queue;

import java.util.List;

/** F5: decides when a starting node has copied from enough peers to vote and answer again. */
final class CatchUpRule {
  private CatchUpRule() {}

  /**
   * Returns whether the node may serve.
   *
   * @param copiedPeers the states of the peers whose whole contents the node now covers
   * @param hasHistory whether the node or any of those peers has ever stored anything
   */
  static boolean isSatisfied(
      int nodeCount, DiskState own, List<DiskState> copiedPeers, boolean hasHistory) {
    int majority = Quorums.getMajority(nodeCount);
    // The node has forgotten nothing. It asked a majority only for signs of a rollback.
    if (own == DiskState.ORIGINAL && copiedPeers.size() + 1 >= majority) {
      return true;
    }
    // What the node acknowledged is on majority - 1 of its peers. This many include one of those.
    long reliableCount =
        copiedPeers.stream()
            .filter(peer -> peer == DiskState.ORIGINAL || peer == DiskState.CURRENT)
            .count();
    if (reliableCount >= nodeCount - majority + 1) {
      return true;
    }
    // All nodes together hold everything, unless a majority has lost its data.
    long incompleteCount =
        copiedPeers.stream().filter(DiskState.INCOMPLETE::equals).count()
            + (own == DiskState.INCOMPLETE ? 1 : 0);
    return copiedPeers.size() + 1 == nodeCount && (incompleteCount < majority || !hasHistory);
  }
}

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
    if (countReliable(copiedPeers) >= nodeCount - majority + 1) {
      return true;
    }
    // All nodes together hold everything, unless a majority has lost its data.
    long incompleteCount =
        copiedPeers.stream().filter(DiskState.INCOMPLETE::equals).count()
            + (own == DiskState.INCOMPLETE ? 1 : 0);
    return copiedPeers.size() + 1 == nodeCount && (incompleteCount < majority || !hasHistory);
  }

  /** Returns whether an observer has seen every committed ZooKeeper change at these voters. */
  static boolean isHistoryKnown(int voterCount, List<DiskState> copiedVoters) {
    return countReliable(copiedVoters) >= Quorums.getMajority(voterCount);
  }

  private static long countReliable(List<DiskState> states) {
    return states.stream()
        .filter(state -> state == DiskState.ORIGINAL || state == DiskState.CURRENT)
        .count();
  }
}

package io.lineal.server.placement;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * H5: decides which side of a cut between a site's storage nodes leads, so that the nodes of one
 * side reach every leader. Each node decides alone, from the nodes that it hears. The log's fencing
 * keeps any decision safe.
 *
 * <p>A majority of the members leads. Of two halves, the one with the lowest node ID leads while
 * clients or other sites can reach it, and otherwise the other half does.
 */
final class CutPolicy {
  /** A shorter silence may be a delay, which is no reason to fence a leader that appends. */
  private static final int MIN_CUT_TICKS = 10;

  /** Until then, a leader that no client reaches is replaced, on either side. */
  private static final int SETTLED_CUT_TICKS = 50;

  private static final int CLIENT_TIMEOUT_TICKS = 300;

  /**
   * @param keepsLeaders true if this node's idle leaders must show in the log that they are alive
   * @param replacesLeaders true if its standbys fence live leaders on the other side
   * @param indirectNodes the nodes that it does not hear, although another node of its side does
   */
  record Decision(boolean keepsLeaders, boolean replacesLeaders, Set<Integer> indirectNodes) {
    static final Decision PASSIVE = new Decision(false, false, Set.of());

    /** A leader on an indirect node stays, because both nodes could take theirs for a majority. */
    boolean replacesLeaderAmong(List<Integer> replicaNodes) {
      return replacesLeaders && Collections.disjoint(replicaNodes, indirectNodes);
    }
  }

  private final Announcements announcements;
  private long remainingClientTicks;

  CutPolicy(Announcements announcements) {
    this.announcements = announcements;
  }

  /** Runs once per tick. {@code hasClientInput} is true if a client has sent input in that tick. */
  Decision computeDecision(boolean hasClientInput, boolean hasOtherSites) {
    Set<Integer> members = announcements.getMembers();
    Set<Integer> heardNodes = announcements.listReachableNodes();
    long cutTicks = announcements.computeShortestSilenceTicks();
    // Input from before the cut does not show that clients still reach this node.
    remainingClientTicks =
        cutTicks == 0 ? 0 : hasClientInput ? CLIENT_TIMEOUT_TICKS : remainingClientTicks - 1;
    if (cutTicks == 0 || 2 * heardNodes.size() < members.size()) {
      return Decision.PASSIVE;
    }
    boolean isTie = 2 * heardNodes.size() == members.size();
    if (isTie && !heardNodes.contains(Collections.min(members))) {
      return new Decision(cutTicks >= SETTLED_CUT_TICKS, false, Set.of());
    }
    Set<Integer> indirectNodes = new HashSet<>(announcements.listHeardBySide());
    indirectNodes.removeAll(heardNodes);
    boolean leads = !isTie || hasOtherSites || remainingClientTicks > 0;
    return new Decision(leads, leads && cutTicks >= MIN_CUT_TICKS, indirectNodes);
  }
}

package io.lineal.server.placement;

import io.lineal.core.SiteCondition.State;
import java.util.Collection;
import java.util.Set;

/** N1: the claim of a set of nodes to be their site, weakest first. The names are sent. */
public enum SiteRank {
  /** A rebuild, a takeover or a removal has ended their part. */
  RETIRED,
  /** They have no records, and the other sites have not accepted their logs. */
  EMPTY,
  ACTIVE;

  private static final Set<State> EMPTY_STATES =
      Set.of(State.JOINING, State.LOST, State.EXHAUSTED, State.SOURCELESS);

  static SiteRank fromStates(Collection<State> replicaStates) {
    if (replicaStates.contains(State.RETIRED) || replicaStates.contains(State.REMOVED)) {
      return RETIRED;
    }
    return EMPTY_STATES.containsAll(replicaStates) ? EMPTY : ACTIVE;
  }
}

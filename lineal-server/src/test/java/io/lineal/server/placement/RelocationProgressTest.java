package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.Assignment;
import io.lineal.config.Assignment.Replica;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 0 leads, and the replica of node 1 is being relocated to node 2. All nodes run. */
class RelocationProgressTest {
  private static final Assignment RELOCATION =
      new Assignment(List.of(new Replica(0, 0), new Replica(1, 0)))
          .startRelocation(1, new Replica(2, 0));
  private static final ReplicaState LEADER = new ReplicaState(0, true, 1, true, true, true);
  private static final ReplicaState STANDBY = new ReplicaState(0, false, 1, true, true, true);
  private static final ReplicaState STOPPED = ReplicaState.createUnavailable(0);

  @Test
  void drainOfTheTargetCancelsAnUnfinishedRelocation() {
    Map<Integer, ReplicaState> states = Map.of(0, LEADER, 1, STANDBY, 2, STOPPED);
    assertThat(advanceRelocation(states, Set.of())).isEqualTo(RELOCATION);

    Assignment next = advanceRelocation(states, Set.of(2));

    assertThat(next.isRelocating()).isFalse();
    assertThat(next.listNodes()).containsExactly(0, 1);
  }

  @Test
  void drainingReplicaThatDoesNotServeLeavesInstead() {
    Map<Integer, ReplicaState> states = Map.of(0, STOPPED, 1, LEADER, 2, STANDBY);

    assertThat(advanceRelocation(states, Set.of(0)).leavingNode()).isZero();
  }

  private static Assignment advanceRelocation(
      Map<Integer, ReplicaState> states, Set<Integer> drainingNodes) {
    SiteHealth health =
        new SiteHealth(states.keySet(), Set.of(), Set.of(), Set.of(), Map.of(0, states));
    return new RelocationProgress(health, drainingNodes).advanceRelocation(0, RELOCATION);
  }
}

package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.server.placement.CutPolicy.Decision;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each map has the nodes that the deciding node hears, and those that each of them hears. */
class CutPolicyTest {
  private static final Decision LEADING = new Decision(true, true, Set.of());
  private static final Decision KEEPING = new Decision(true, false, Set.of());

  private final Announcements announcements = new Announcements(Duration.ofMinutes(1));
  private final CutPolicy policy = new CutPolicy(announcements);
  private boolean hasClientInput;
  private boolean hasOtherSites;

  @Test
  void majorityReplacesTheLeadersOfAnIsolatedNodeAfterASecond() {
    connectMembers(0, 1, 2);
    Map<Integer, List<Integer>> side = Map.of(1, List.of(1, 2), 2, List.of(1, 2));

    assertThat(runTicks(8, side)).isEqualTo(KEEPING);
    assertThat(runTicks(1, side)).isEqualTo(LEADING);
  }

  @Test
  void isolatedNodeReplacesNoLeader() {
    connectMembers(0, 1, 2);
    hasClientInput = true;

    assertThat(runTicks(100, Map.of(0, List.of(0)))).isEqualTo(Decision.PASSIVE);
  }

  @Test
  void leaderThatAThirdNodeHearsStays() {
    connectMembers(0, 1, 2);
    Decision decision = runTicks(100, Map.of(0, List.of(0, 2), 2, List.of(0, 1, 2)));

    assertThat(decision.replacesLeaderAmong(List.of(0, 1))).isFalse();
  }

  @Test
  void lowerOfTwoNodesLeadsWhileClientsReachItDuringTheCut() {
    Map<Integer, List<Integer>> side = Map.of(0, List.of(0));
    hasClientInput = true;
    connectMembers(0, 1);
    hasClientInput = false;
    assertThat(runTicks(20, side)).isEqualTo(Decision.PASSIVE);

    hasClientInput = true;
    assertThat(runTicks(1, side)).isEqualTo(LEADING);
    hasClientInput = false;
    assertThat(runTicks(299, side)).isEqualTo(LEADING);
    assertThat(runTicks(1, side)).isEqualTo(Decision.PASSIVE);

    hasOtherSites = true;
    assertThat(runTicks(1, side)).isEqualTo(LEADING);
  }

  /** Two idle nodes would otherwise fence each other again and again. */
  @Test
  void higherOfTwoNodesKeepsItsIdleLeadersAfterFiveSeconds() {
    connectMembers(0, 1);
    Map<Integer, List<Integer>> side = Map.of(1, List.of(1));

    assertThat(runTicks(48, side)).isEqualTo(Decision.PASSIVE);
    assertThat(runTicks(1, side)).isEqualTo(KEEPING);
  }

  /** Node 2 has been dead for 10 s when nodes 0 and 1 lose each other. */
  @Test
  @ExpectedToFail(
      value = "Bug 43: no side of a cut leads while another node is down",
      withExceptions = AssertionError.class)
  void lowerOfTwoSurvivorsLeadsDuringTheirCut() {
    connectMembers(0, 1, 2);
    hasClientInput = true;
    runTicks(100, Map.of(0, List.of(0, 1), 1, List.of(0, 1)));

    assertThat(runTicks(100, Map.of(0, List.of(0)))).isEqualTo(LEADING);
  }

  private void connectMembers(Integer... nodes) {
    List<Integer> members = List.of(nodes);
    announcements.setMembers(members);
    members.forEach(
        node -> announcements.put(node, new NodeMessage.Announcement(List.of(), members, members)));
    assertThat(runTicks(1, Map.of())).isEqualTo(Decision.PASSIVE);
  }

  private Decision runTicks(int tickCount, Map<Integer, List<Integer>> heardNodesByNode) {
    Decision decision = Decision.PASSIVE;
    for (int tick = 0; tick < tickCount; tick++) {
      heardNodesByNode.forEach(
          (node, heard) ->
              announcements.put(node, new NodeMessage.Announcement(List.of(), heard, heard)));
      announcements.advanceTick();
      decision = policy.computeDecision(hasClientInput, hasOtherSites);
    }
    return decision;
  }
}

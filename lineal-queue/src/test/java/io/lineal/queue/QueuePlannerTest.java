package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.lineal.queue.journal.Inventory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N5, P1: the votes and copies of up to six queue nodes, two on each of three hosts. */
final class QueuePlannerTest {
  private final List<QueueNodeAddress> nodes =
      IntStream.range(0, 6)
          .mapToObj(
              index ->
                  new QueueNodeAddress(
                      "host-" + index / 2,
                      10 + index,
                      20 + index,
                      30 + index,
                      40 + index,
                      50 + index))
          .toList();

  private Set<QueueNodeAddress> downNodes = Set.of();

  /** Applies steps until there is none, while every node that is up follows each at once. */
  private QueueMembership applySteps(QueueMembership initial) {
    QueueMembership membership = initial;
    for (int step = 0; step < 50; step++) {
      Inventory inventory = new Inventory(List.of(), List.of(), List.of());
      Map<QueueNodeAddress, PeerStatus> statuses = new HashMap<>();
      for (QueueNodeAddress node : Sets.difference(Set.copyOf(nodes), downNodes)) {
        statuses.put(
            node,
            new PeerStatus(DiskState.CURRENT, Map.of(), 0, Map.of(), inventory, membership, true));
      }
      LedgerChain chain = LedgerChain.EMPTY.withNextEpoch(0, 1, membership.getEnsemble(0));
      QueueMembership next = new QueuePlanner(membership, Map.of(0, chain), statuses).planStep();
      if (next.equals(membership)) {
        assertThat(membership.stable()).isTrue();
        return membership;
      }
      membership = next;
    }
    throw new AssertionError("the planner does not end: " + membership);
  }

  private static List<String> listVoterHosts(QueueMembership membership) {
    return membership.listVoters().stream().map(voter -> voter.address().host()).toList();
  }

  @Test
  void returnsAVoteToAHostWhoseDrainHasEnded() {
    List<QueueNodeAddress> members =
        List.of(nodes.get(0), nodes.get(1), nodes.get(2), nodes.get(4));
    for (QueueNodeAddress drained : members.subList(2, 4)) {
      QueueMembership membership = QueueMembership.createInitial(1, members, 1);
      membership = applySteps(membership.drainNode(drained.getBookieId()));
      assertThat(listVoterHosts(membership)).hasSize(3).doesNotContain(drained.host());

      membership = applySteps(membership.addNode(drained));

      assertThat(listVoterHosts(membership)).containsExactly("host-0", "host-1", "host-2");
    }
  }

  @Test
  void keepsEnoughCopiesForEveryMinorityAsNodesLeaveAndReturn() {
    for (int host = 0; host < 3; host++) {
      List<QueueNodeAddress> drained = nodes.subList(2 * host, 2 * host + 2);
      QueueMembership membership = QueueMembership.createInitial(1, nodes, 1);
      assertCopyCount(membership, 5);
      membership = applySteps(membership.drainNode(drained.getFirst().getBookieId()));
      assertCopyCount(membership, 5);
      membership = applySteps(membership.drainNode(drained.getLast().getBookieId()));
      assertCopyCount(membership, 3);

      membership = applySteps(membership.addNode(drained.getFirst()));

      assertCopyCount(membership, 5);
    }
  }

  @Test
  void replacesADeadNodeWithoutGrowing() {
    downNodes = Set.of(nodes.getFirst());
    QueueMembership membership = QueueMembership.createInitial(1, nodes.subList(0, 4), 1);

    membership = applySteps(membership.addNode(nodes.get(4)));
    assertCopyCount(membership, 3);
    membership = applySteps(membership.drainNode(nodes.getFirst().getBookieId()));

    assertCopyCount(membership, 3);
  }

  private static void assertCopyCount(QueueMembership membership, int expectedCount) {
    assertThat(membership.listHolders(0)).hasSize(expectedCount).noneMatch(QueueMember::isDraining);
    assertThat(membership.listVoters()).hasSize(expectedCount).noneMatch(QueueMember::isDraining);
  }
}

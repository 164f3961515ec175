package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.queue.journal.Inventory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N5: the votes of six queue nodes, two on each of three hosts. */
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

  /** Applies steps until there is none, while every node is ready and follows each at once. */
  private QueueMembership applySteps(QueueMembership initial) {
    QueueMembership membership = initial;
    for (int step = 0; step < 50; step++) {
      Inventory inventory = new Inventory(List.of(), List.of(), List.of());
      Map<QueueNodeAddress, PeerStatus> statuses = new HashMap<>();
      for (QueueNodeAddress node : nodes) {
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
    for (int host = 0; host < 3; host++) {
      List<QueueNodeAddress> drained = nodes.subList(2 * host, 2 * host + 2);
      QueueMembership membership = QueueMembership.createInitial(1, nodes, 1);
      for (QueueNodeAddress node : drained) {
        membership = applySteps(membership.drainNode(node.getBookieId()));
      }
      assertThat(listVoterHosts(membership)).hasSize(3).doesNotContain("host-" + host);

      membership = applySteps(membership.addNode(drained.getFirst()));

      assertThat(listVoterHosts(membership)).containsExactly("host-0", "host-1", "host-2");
    }
  }
}

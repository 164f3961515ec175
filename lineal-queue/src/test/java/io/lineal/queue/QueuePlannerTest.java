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

/** N5, P1: the votes and copies of queue nodes, by default two on each of three hosts. */
final class QueuePlannerTest {
  private List<QueueNodeAddress> nodes = createNodes(0, 0, 1, 1, 2, 2);
  private Set<QueueNodeAddress> downNodes = Set.of();

  static List<QueueNodeAddress> createNodes(int... hostNumbers) {
    return IntStream.range(0, hostNumbers.length)
        .mapToObj(
            index ->
                new QueueNodeAddress(
                    "host-" + hostNumbers[index],
                    10 + index,
                    20 + index,
                    30 + index,
                    40 + index,
                    50 + index))
        .toList();
  }

  private QueueMembership applySteps(QueueMembership initial) {
    QueueMembership membership = applyPossibleSteps(initial);
    assertThat(membership.stable()).isTrue();
    return membership;
  }

  /** Applies steps until there is none, while every node that is up follows each at once. */
  private QueueMembership applyPossibleSteps(QueueMembership initial) {
    QueueMembership membership = initial;
    for (int step = 0; step < 50; step++) {
      Inventory inventory = new Inventory(List.of(), List.of(), List.of());
      Map<QueueNodeAddress, PeerStatus> statuses = new HashMap<>();
      for (QueueNodeAddress node : Sets.difference(Set.copyOf(nodes), downNodes)) {
        statuses.put(
            node,
            new PeerStatus(
                DiskState.CURRENT, Map.of(), Map.of(), 0, Map.of(), inventory, membership, true));
      }
      LedgerChain chain = LedgerChain.EMPTY.withNextEpoch(0, 1, membership.getEnsemble(0), 0);
      QueueMembership next = new QueuePlanner(membership, Map.of(0, chain), statuses).planStep();
      if (next.equals(membership)) {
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
      membership = applySteps(membership.drainNode(drained.getQueueNodeId()));
      assertThat(listVoterHosts(membership)).hasSize(3).doesNotContain(drained.host());

      membership = applySteps(membership.addNode(drained));

      assertThat(listVoterHosts(membership)).containsExactly("host-0", "host-1", "host-2");
    }
  }

  @Test
  void returnsVotesAndCopiesToEachHostOfTwoNodes() {
    for (int host = 0; host < 3; host++) {
      List<QueueNodeAddress> drained = nodes.subList(2 * host, 2 * host + 2);
      QueueMembership membership = QueueMembership.createInitial(1, nodes, 1);
      for (QueueNodeAddress node : drained) {
        membership = applySteps(membership.drainNode(node.getQueueNodeId()));
      }
      assertThat(listVoterHosts(membership)).hasSize(3).doesNotContain("host-" + host);

      for (QueueNodeAddress node : drained) {
        membership = applySteps(membership.addNode(node));
      }

      assertCopyCount(membership, 5);
      assertThat(listVoterHosts(membership)).contains("host-0", "host-1", "host-2");
      assertThat(membership.listHolders(0))
          .extracting(holder -> holder.address().host())
          .contains("host-0", "host-1", "host-2");
    }
  }

  @Test
  void returnsToOneCopyPerHostAfterAnIntervalOnTwoHosts() {
    nodes = createNodes(0, 0, 0, 0, 1, 2);
    QueueMembership membership = QueueMembership.createInitial(1, nodes, 1);
    membership = applySteps(membership.drainNode(nodes.getLast().getQueueNodeId()));

    assertOneCopyPerHost(applySteps(membership.addNode(nodes.getLast())));
  }

  @Test
  void keepsEnoughCopiesForEveryMinorityAsNodesLeaveAndReturn() {
    for (int host = 0; host < 3; host++) {
      List<QueueNodeAddress> drained = nodes.subList(2 * host, 2 * host + 2);
      QueueMembership membership = QueueMembership.createInitial(1, nodes, 1);
      assertCopyCount(membership, 5);
      membership = applySteps(membership.drainNode(drained.getFirst().getQueueNodeId()));
      assertCopyCount(membership, 5);
      membership = applySteps(membership.drainNode(drained.getLast().getQueueNodeId()));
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
    membership = applySteps(membership.drainNode(nodes.getFirst().getQueueNodeId()));

    assertCopyCount(membership, 3);
  }

  @Test
  void shrinksALogOnlyOntoReadyHolders() {
    nodes = createNodes(0, 1, 2, 3, 4);
    for (QueueNodeAddress dead : nodes.subList(1, 5)) {
      downNodes = Set.of(dead);

      QueueMembership membership =
          applyPossibleSteps(
              QueueMembership.createInitial(1, nodes, 1)
                  .drainNode(nodes.getFirst().getQueueNodeId()));

      assertThat(membership.listHolders(0))
          .extracting(QueueMember::address)
          .hasSize(3)
          .doesNotContain(dead, nodes.getFirst());
    }
  }

  @Test
  void keepsAllCopiesWhileTooFewStayingHoldersAreReady() {
    nodes = createNodes(0, 1, 2, 3, 4);
    downNodes = Set.of(nodes.get(3), nodes.get(4));

    QueueMembership membership =
        applyPossibleSteps(
            QueueMembership.createInitial(1, nodes, 1)
                .drainNode(nodes.getFirst().getQueueNodeId()));

    assertThat(membership.listHolders(0)).hasSize(5);
  }

  @Test
  void drainGivesNoHostAMajorityWhileAnotherHostIsDown() {
    nodes = createNodes(0, 1, 2, 0, 1, 0);
    downNodes = Set.of(nodes.get(2));

    QueueMembership membership =
        applyPossibleSteps(
            QueueMembership.createInitial(1, nodes, 1).drainNode(nodes.get(1).getQueueNodeId()));

    assertThat(membership.listHolders(0))
        .extracting(holder -> holder.address().host())
        .containsExactlyInAnyOrder("host-0", "host-0", "host-1", "host-1", "host-2");
    downNodes = Set.of();
    assertOneCopyPerHost(applySteps(membership));
  }

  @Test
  void drainsTwoDeadNodesOfFive() {
    nodes = createNodes(0, 1, 2, 3, 4);
    downNodes = Set.of(nodes.get(3), nodes.get(4));
    QueueMembership membership = QueueMembership.createInitial(1, nodes, 1);

    membership = applyPossibleSteps(membership.drainNode(nodes.get(3).getQueueNodeId()));
    assertThat(membership.listHolders(0))
        .extracting(QueueMember::address)
        .isEqualTo(nodes.subList(0, 3));

    assertCopyCount(applySteps(membership.drainNode(nodes.get(4).getQueueNodeId())), 3);
  }

  @Test
  void givesNoHostAMajorityAsNodesJoinAndLeave() {
    nodes = createNodes(0, 1, 2, 0, 0, 1);
    QueueMembership membership = QueueMembership.createInitial(1, nodes.subList(0, 3), 1);

    membership = applySteps(membership.addNode(nodes.get(3)).addNode(nodes.get(4)));
    assertOneCopyPerHost(membership);
    membership = applySteps(membership.addNode(nodes.get(5)));
    assertCopyCount(membership, 5);
    membership = applySteps(membership.drainNode(nodes.get(1).getQueueNodeId()));

    assertOneCopyPerHost(membership);
  }

  @Test
  void doesNotGrowWhileTheReadyNodesWouldGiveAHostAMajority() {
    nodes = createNodes(0, 1, 2, 1, 0, 0);
    downNodes = Set.of(nodes.get(3));
    QueueMembership membership = QueueMembership.createInitial(1, nodes.subList(0, 4), 1);

    assertOneCopyPerHost(applySteps(membership.addNode(nodes.get(4)).addNode(nodes.get(5))));
  }

  @Test
  void keepsThreeCopiesIfFourOfSixNodesShareAHost() {
    nodes = createNodes(0, 1, 2, 0, 0, 0);

    assertOneCopyPerHost(applySteps(QueueMembership.createInitial(1, nodes, 1)));
  }

  @Test
  void keepsTheCopiesOfASiteThatWasCreatedWithFiveNodes() {
    nodes = createNodes(0, 1, 2, 0, 0);

    assertCopyCount(applySteps(QueueMembership.createInitial(1, nodes, 1)), 5);
  }

  /** Returns a site of five nodes whose log has got its fourth holder, the node at index 3. */
  private QueueMembership createGrowingMembership() {
    nodes = createNodes(0, 0, 0, 0, 0);
    QueueMembership membership =
        QueueMembership.createInitial(1, nodes.subList(0, 3), 1)
            .addNode(nodes.get(3))
            .addNode(nodes.get(4));
    for (QueueMember member : membership.members()) {
      membership = membership.withMember(member.withState(QueueMember.State.ACTIVE));
    }
    return membership.withHolders(0, membership.members().stream().limit(4));
  }

  @Test
  void addsAFifthHolderAfterTheFourthHasFailed() {
    QueueMembership membership = createGrowingMembership();
    downNodes = Set.of(nodes.get(3));

    assertThat(applyPossibleSteps(membership).listHolders(0)).hasSize(5);
  }

  @Test
  void keepsFiveVotesOnlyWithFiveCopies() {
    QueueMembership membership = applyPossibleSteps(createReplacementOnAThirdHost());

    assertOneCopyPerHost(applySteps(membership.drainNode(nodes.getFirst().getQueueNodeId())));
  }

  private QueueMembership createReplacementOnAThirdHost() {
    nodes = createNodes(0, 0, 0, 0, 1, 2);
    downNodes = Set.of(nodes.getFirst());
    return QueueMembership.createInitial(1, nodes.subList(0, 5), 1).addNode(nodes.getLast());
  }

  @Test
  void isStableAfterAdditionsWhileAVoterIsDead() {
    nodes = createNodes(0, 0, 0, 0, 0, 0);
    downNodes = Set.of(nodes.getFirst());
    QueueMembership membership = QueueMembership.createInitial(1, nodes.subList(0, 3), 1);
    for (QueueNodeAddress node : nodes.subList(3, 6)) {
      membership = membership.addNode(node);
    }

    assertThat(applyPossibleSteps(membership).stable()).isTrue();
  }

  @Test
  void isStableAfterADeadObserverGetsAReplacementOnANewHost() {
    nodes = createNodes(0, 1, 0, 1, 2);
    QueueMembership membership = QueueMembership.createInitial(1, nodes.subList(0, 4), 1);
    QueueMember observer =
        membership.members().stream().filter(member -> !member.voter()).findAny().orElseThrow();
    downNodes = Set.of(observer.address());

    membership = applyPossibleSteps(membership.addNode(nodes.getLast()));

    assertThat(membership.listVoters()).hasSize(3);
    assertThat(membership.stable()).isTrue();
    assertOneCopyPerHost(applySteps(membership.drainNode(observer.address().getQueueNodeId())));
  }

  @Test
  void stalledGrowthEndsOnceTheDeadNodeIsDrainedOrReturns() {
    QueueMembership membership = createGrowingMembership();
    downNodes = Set.of(nodes.getFirst());

    membership = applyPossibleSteps(membership);

    assertThat(membership.listHolders(0)).hasSize(5);
    assertCopyCount(applySteps(membership.drainNode(nodes.getFirst().getQueueNodeId())), 3);
    downNodes = Set.of();
    assertCopyCount(applySteps(membership), 5);
  }

  @Test
  void isNotStableWithFourVoters() {
    QueueMembership membership = createGrowingMembership();
    membership = membership.withMember(membership.members().get(3).withVoter(true));
    downNodes = Set.of(nodes.get(4));

    membership = applyPossibleSteps(membership);
    assertThat(membership.stable()).isFalse();
    downNodes = Set.of();

    assertCopyCount(applySteps(membership), 5);
  }

  @Test
  void dropsTheVoteOfOneOfFourVotersThatFailsDuringAGrowth() {
    for (int index = 0; index < 4; index++) {
      QueueMembership membership = createGrowingMembership();
      membership = membership.withMember(membership.members().get(3).withVoter(true));
      downNodes = Set.of(nodes.get(index));

      membership = applyPossibleSteps(membership);
      assertThat(membership.listVoters())
          .extracting(QueueMember::address)
          .hasSize(3)
          .doesNotContain(nodes.get(index));
      downNodes = Set.of();

      assertCopyCount(applySteps(membership), 5);
    }
  }

  @Test
  void dropsTheVoteOfOneOfFourVotersThatFailsDuringAReplacement() {
    nodes = createNodes(0, 1, 2, 3);
    for (int index = 1; index < 4; index++) {
      QueueMembership membership =
          QueueMembership.createInitial(1, nodes, 1).drainNode(nodes.getFirst().getQueueNodeId());
      membership = membership.withMember(membership.members().get(3).withVoter(true));
      downNodes = Set.of(nodes.get(index));

      membership = applyPossibleSteps(membership);
      assertThat(membership.listVoters())
          .extracting(QueueMember::address)
          .hasSize(3)
          .doesNotContain(nodes.get(index));
      downNodes = Set.of();

      assertCopyCount(applySteps(membership), 3);
    }
  }

  private static void assertOneCopyPerHost(QueueMembership membership) {
    assertThat(membership.listHolders(0))
        .extracting(holder -> holder.address().host())
        .containsExactlyInAnyOrder("host-0", "host-1", "host-2");
    assertThat(listVoterHosts(membership)).containsExactlyInAnyOrder("host-0", "host-1", "host-2");
  }

  private static void assertCopyCount(QueueMembership membership, int expectedCount) {
    assertThat(membership.listHolders(0)).hasSize(expectedCount).noneMatch(QueueMember::isDraining);
    assertThat(membership.listVoters()).hasSize(expectedCount).noneMatch(QueueMember::isDraining);
  }
}

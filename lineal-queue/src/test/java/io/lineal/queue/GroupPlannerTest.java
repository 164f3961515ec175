package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.LedgerIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Q7: the logs and votes of queue nodes in groups. Each node has a host of its own. */
final class GroupPlannerTest {
  private static final int PARTITION_COUNT = 12;
  private static final List<QueueNodeAddress> NODES =
      QueuePlannerTest.createNodes(IntStream.range(0, 16).toArray());

  private final Set<QueueNodeAddress> downNodes = new HashSet<>();
  private final List<QueueMembership> steps = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void newSiteSpreadsItsLogsEvenly(int groupCount) {
    QueueMembership membership = createSite(groupCount);

    assertBalanced(membership, groupCount);
    assertThat(applySteps(membership)).isEqualTo(membership);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void votersSurviveOneLossInEveryGroupAndWithThreeGroupsTheLossOfAny(int groupCount) {
    QueueMembership membership = createSite(groupCount);
    List<Set<QueueMember>> groups =
        IntStream.rangeClosed(1, groupCount)
            .mapToObj(group -> findMembers(membership, group))
            .toList();
    List<Set<QueueMember>> losses = new ArrayList<>(groupCount > 2 ? groups : List.of());
    Sets.cartesianProduct(groups).forEach(loss -> losses.add(Set.copyOf(loss)));

    List<QueueMember> voters = membership.listVoters();
    assertThat(losses)
        .allMatch(loss -> 2 * voters.stream().filter(loss::contains).count() < voters.size());
  }

  @Test
  void addedGroupsGetTheirShareAndNoStepLetsOneLossPerGroupTakeAMajority() {
    QueueMembership membership = createSite(1);
    for (int group = 2; group <= 4; group++) {
      membership = applySteps(addGroup(membership, group));
      assertBalanced(membership, group);
    }

    for (QueueMembership step : steps) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        List<QueueMember> holders = step.listHolders(partition);
        assertThat(holders.stream().map(QueueMember::group).distinct().count())
            .isLessThan(Quorums.getMajority(holders.size()));
      }
    }
  }

  @Test
  void groupOfTwoNodesGetsNothingAndCanBeRemoved() {
    QueueMembership membership =
        applySteps(createSite(1).addNode(NODES.get(3), 2).addNode(NODES.get(4), 2));

    assertThat(membership.stable()).isTrue();
    assertThat(membership.logGroups()).containsOnly(1);
    String queueNodeId = NODES.get(3).getQueueNodeId();
    assertThat(applySteps(membership.drainNode(queueNodeId)).removeNode(queueNodeId).members())
        .hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainedGroupsLoseTheirLogsAndVotes(boolean hasDeadNode) {
    QueueMembership membership = createSite(4);
    for (int group = 1; group <= 3; group++) {
      if (hasDeadNode) {
        downNodes.add(NODES.get(3 * group - 2));
      }
      membership = applySteps(membership.drainGroup(group));
      for (QueueMember member : findMembers(membership, group)) {
        membership = membership.removeNode(member.address().getQueueNodeId());
      }
      assertBalanced(membership, 4 - group);
    }
  }

  @Test
  void replacementTakesTheLogsAndTheVoteOfADeadNodeOfItsGroup() {
    downNodes.add(NODES.get(4));
    String queueNodeId = NODES.get(4).getQueueNodeId();

    QueueMembership membership = createSite(3).addNode(NODES.get(9), 2).drainNode(queueNodeId);

    assertBalanced(applySteps(membership).removeNode(queueNodeId), 3);
    assertThat(steps).allMatch(step -> step.logGroups().equals(createSite(3).logGroups()));
  }

  @Test
  void refusesChangesThatLeaveALogWithoutAGroup() {
    QueueMembership membership = createSite(2);

    assertThatThrownBy(() -> membership.drainNode(NODES.get(3).getQueueNodeId()))
        .hasMessageContaining("2 queue nodes would remain in group 2");
    assertThatThrownBy(() -> membership.drainGroup(1).drainGroup(2))
        .hasMessageContaining("no other group has 3 queue nodes");
    assertThatThrownBy(() -> membership.addNode(NODES.get(3), 1))
        .hasMessageContaining("is in group 2, not 1");
  }

  @Test
  void convergesAfterInterruptedChangesAndFailures() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      QueueMembership membership = createSite(4);
      for (int change = 0; change < 8; change++) {
        int group = 1 + random.nextInt(4);
        membership =
            membership.getGroups().listCompleteGroups().size() > 1 && random.nextBoolean()
                ? membership.drainGroup(group)
                : addGroup(membership, group);
        downNodes.add(NODES.get(random.nextInt(NODES.size())));
        for (int step = random.nextInt(20); step > 0; step--) {
          membership = planStep(membership);
        }
        downNodes.clear();
      }
      membership = applySteps(membership);
      assertBalanced(membership, membership.getGroups().listCompleteGroups().size());
    }
  }

  @Test
  void onlyAMembershipWithGroupsHasTheNewFormat() throws IOException {
    for (int groupCount = 1; groupCount <= 2; groupCount++) {
      byte[] bytes = QueueMembership.FORMAT.encode(createSite(groupCount));

      assertThat((int) bytes[0]).isEqualTo(groupCount);
      assertThat(QueueMembership.FORMAT.decode(bytes)).isEqualTo(createSite(groupCount));
    }
  }

  private static QueueMembership createSite(int groupCount) {
    List<Integer> groups =
        IntStream.range(0, 3 * groupCount).mapToObj(index -> index / 3 + 1).toList();
    return QueueMembership.createInitial(
        1, new ConfiguredNodes(NODES.subList(0, groups.size()), groups), PARTITION_COUNT);
  }

  private static QueueMembership addGroup(QueueMembership initial, int group) {
    QueueMembership membership = initial;
    for (QueueNodeAddress node : NODES.subList(3 * group - 3, 3 * group)) {
      membership = membership.addNode(node, group);
    }
    return membership;
  }

  private static Set<QueueMember> findMembers(QueueMembership membership, int group) {
    return Set.copyOf(membership.members().stream().filter(node -> node.group() == group).toList());
  }

  private static void assertBalanced(QueueMembership membership, int groupCount) {
    assertThat(membership.stable()).isTrue();
    assertThat(membership.listVoters())
        .hasSize(groupCount < 3 ? 3 : 7)
        .noneMatch(QueueMember::isDraining);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(membership.countLogsOfGroup(partition)).isEqualTo(PARTITION_COUNT / groupCount);
      assertThat(membership.listHolders(partition))
          .hasSize(3)
          .noneMatch(QueueMember::isDraining)
          .map(QueueMember::group)
          .containsOnly(membership.getGroup(partition));
    }
  }

  private QueueMembership applySteps(QueueMembership initial) {
    QueueMembership membership = initial;
    for (int step = 0; step < 200; step++) {
      QueueMembership next = planStep(membership);
      if (next.equals(membership)) {
        return membership;
      }
      steps.add(next);
      membership = next;
    }
    throw new AssertionError("the planner does not end: " + membership);
  }

  /** Every log has a closed ledger, which exactly its holders that are up have. */
  private QueueMembership planStep(QueueMembership membership) {
    Map<Integer, LedgerChain> chains = new HashMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      Ensemble ensemble = membership.getEnsemble(partition);
      chains.put(
          partition,
          LedgerChain.EMPTY.withNextEpoch(0, 1, ensemble, 0).withNextEpoch(5, 2, ensemble, 0));
    }
    Map<QueueNodeAddress, PeerStatus> statuses = new HashMap<>();
    for (QueueMember member : membership.members()) {
      List<Inventory.EntryRange> entries =
          IntStream.range(0, PARTITION_COUNT)
              .filter(partition -> membership.listHolders(partition).contains(member))
              .mapToObj(partition -> new Inventory.EntryRange(LedgerIds.of(partition, 1), 0, 5))
              .toList();
      Inventory inventory = new Inventory(List.of(), List.of(), entries);
      statuses.put(
          member.address(),
          new PeerStatus(
              DiskState.CURRENT, Map.of(), Map.of(), 0, Map.of(), inventory, membership, true));
    }
    statuses.keySet().removeAll(downNodes);
    return new QueuePlanner(membership, chains, statuses).planStep();
  }
}

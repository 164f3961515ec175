package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.SitePlacement;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.Topology;
import io.lineal.server.TestConfigs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Partition 0 of a site of three nodes, which is assigned to nodes 0 and 1. */
class SiteViewTest {
  private ClusterConfig config = TestConfigs.create(Path.of("unused"), 1, 3, 1);
  private final Announcements announcements = new Announcements(Duration.ofSeconds(10));

  SiteViewTest() {
    announcements.setMembers(List.of(0, 1, 2));
  }

  @Test
  void leaderWithTheHighestEpochWins() {
    announceStates(0, new ReplicaState(0, true, 4, true, true, true));
    announceStates(1, new ReplicaState(0, true, 5, true, true, true));

    assertThat(createView().topology().partitions().getFirst().replicas())
        .extracting(Topology.Replica::leader)
        .containsExactly(false, true);
  }

  @Test
  void slowNodeRanksLastUnlessAllReplicasAreSlow() {
    announcements.setSlowNodes(Set.of(0));
    assertThat(createView().getReplicaNodes(0, 0)).containsExactly(1, 0);
    assertThat(createView().listPreferredPartitions(0)).isEmpty();
    assertThat(createView().listPreferredPartitions(1)).containsExactly(0);

    announcements.setSlowNodes(Set.of(0, 1));
    assertThat(createView().getReplicaNodes(0, 0)).containsExactly(0, 1);
  }

  @Test
  void silentNodeStopsServingAndLaterCountsAsFailed() {
    announceStates(0, new ReplicaState(0, true, 4, true, true, true));
    assertThat(createView().isReady(0)).isTrue();

    advanceTime(Duration.ofMillis(500));
    assertThat(createView().leaders()).containsExactly(SiteView.NO_LEADER);
    assertThat(createView().isReady(0)).isFalse();

    advanceTime(Duration.ofSeconds(9));
    assertThat(createView().health().failedNodes()).doesNotContain(0);
    advanceTime(Duration.ofMillis(500));
    assertThat(createView().health().failedNodes()).contains(0);
  }

  @Test
  void nodeWithAnImpairedReplicaIsNotReady() {
    announceStates(0, new ReplicaState(0, false, 2, true, true, true).markUnhealthy());
    announceStates(1, new ReplicaState(0, true, 2, true, true, true));

    assertThat(IntStream.range(0, 2).filter(createView()::isReady)).containsExactly(1);
  }

  @Test
  void nodeWithAHealthyLeaderIsReadyOnlyIfNoOtherIsHealthy() {
    config = TestConfigs.create(Path.of("unused"), 1, 2, 2);
    ReplicaState standby = new ReplicaState(0, false, 1, true, true, true);
    ReplicaState leader = new ReplicaState(1, true, 1, true, true, true);
    announceStates(
        0,
        new ReplicaState(0, true, 1, true, true, true),
        new ReplicaState(1, false, 1, true, true, true).markUnhealthy());
    announceStates(1, standby, leader);
    assertThat(IntStream.range(0, 2).filter(createView()::isReady)).containsExactly(1);

    announceStates(1, standby.markUnhealthy(), leader);
    assertThat(IntStream.range(0, 2).filter(createView()::isReady)).containsExactly(0, 1);
  }

  /** The queue group of partition 1 is down, so both of its replicas are impaired standbys. */
  @Test
  void nodeWithAHealthyLeaderStaysReadyIfAPartitionIsImpairedOnAllNodes() {
    config = TestConfigs.create(Path.of("unused"), 1, 2, 2);
    ReplicaState impaired = new ReplicaState(1, false, 1, true, true, true).markUnhealthy();
    announceStates(0, new ReplicaState(0, true, 1, true, true, true), impaired);
    announceStates(1, new ReplicaState(0, false, 1, true, true, true), impaired);

    assertThat(IntStream.range(0, 2).filter(createView()::isReady)).containsExactly(0);
  }

  /** Node 0 leads one of two partitions, and hears nothing from the leader of the other. */
  @Test
  void readyNodeKnowsTheLeaderOfEveryPartition() {
    config = TestConfigs.create(Path.of("unused"), 1, 2, 2);
    announceStates(
        0,
        new ReplicaState(0, true, 1, true, true, true),
        new ReplicaState(1, false, 1, true, true, true).markUnhealthy());
    SiteView view = createView();

    assertThat(view.isReady(0) && view.leaders().contains(SiteView.NO_LEADER)).isFalse();
  }

  /** Nodes 0 and 1 have the replicas of one partition, and hear neither replica of the other. */
  @Test
  @ExpectedToFail(
      value = "Bug 43: a node stays ready although all replicas of a partition are cut off",
      withExceptions = AssertionError.class)
  void readyNodeKnowsTheLeaderOfAPartitionThatItLacks() {
    config = TestConfigs.create(Path.of("unused"), 1, 4, 2);
    announcements.setMembers(List.of(0, 1, 2, 3));
    announceStates(0, List.of(0, 1), new ReplicaState(0, true, 1, true, true, true));
    announceStates(1, List.of(0, 1), new ReplicaState(0, false, 1, true, true, true));
    SiteView view = createView();

    assertThat(view.isReady(0) && view.leaders().contains(SiteView.NO_LEADER)).isFalse();
  }

  /** The view of node 0, which leads and does not hear node 2. Node 1 hears both. */
  @Test
  void nodeThatIsCutFromAnotherIsReadyOnlyIfNoHealthyNodeHearsBoth() {
    ReplicaState standby = new ReplicaState(0, false, 1, true, true, true);
    for (int tick = 0; tick < 10; tick++) {
      announceStates(0, List.of(0, 1), new ReplicaState(0, true, 1, true, true, true));
      announceStates(1, standby);
      assertThat(createView().isReady(0)).isTrue();
      announcements.advanceTick();
    }
    assertThat(IntStream.range(0, 3).filter(createView()::isReady)).containsExactly(1);

    announceStates(1, standby.markUnhealthy());
    assertThat(createView().isReady(0)).isTrue();
  }

  @Test
  void nodeWithoutAReplicaIsReadyOnlyWhileItKnowsEveryLeader() {
    announceStates(2);
    assertThat(createView().isReady(2)).isFalse();

    announceStates(0, new ReplicaState(0, true, 1, true, true, true));
    assertThat(createView().isReady(2)).isTrue();
  }

  @Test
  void nodeCountsAsFailedOnlyOnceNoReachableNodeHasHeardItForTheDelay() {
    for (int tick = 0; tick < 200; tick++) {
      announceStates(1, List.of(0, 1, 2));
      announcements.advanceTick();
    }
    assertThat(createView().health().failedNodes()).isEmpty();

    announceStates(1, List.of(1));
    advanceTime(Duration.ofMillis(9900));
    assertThat(createView().health().failedNodes()).isEmpty();
    advanceTime(Duration.ofMillis(100));
    assertThat(createView().health().failedNodes()).contains(0, 2);
  }

  @Test
  void surplusReplicaStaysUntilTheAssignedOnesAreReadable() {
    announceStates(0, ReplicaState.createUnavailable(0));
    announceStates(1, new ReplicaState(0, true, 2, true, true, true));
    announceStates(2, new ReplicaState(0, false, 2, true, true, true));
    assertThat(createView().getReplicaNodes(0, 0)).containsExactly(0, 1, 2);
    assertThat(createView().isDeletable(0, 2)).isFalse();

    announceStates(0, new ReplicaState(0, false, 2, true, true, true));
    assertThat(IntStream.range(0, 3).filter(node -> createView().isDeletable(0, node)))
        .containsExactly(2);
  }

  @Test
  void nodeThatIsCutFromTheQueueDoesNotCoordinate() {
    announceStates(0, new ReplicaState(0, false, 1, true, true, true).markUnhealthy());
    announceStates(1, new ReplicaState(0, true, 2, true, true, true));

    assertThat(createView().health().findCoordinator()).hasValue(1);
  }

  @Test
  void drainDoesNotWaitForTheDeletionOfAnImpairedSurplusReplica() {
    ReplicaState standby = new ReplicaState(0, false, 2, true, true, true);
    announceStates(0, ReplicaState.createUnavailable(0));
    announceStates(1, new ReplicaState(0, true, 2, true, true, true));
    announceStates(2, standby.markUnhealthy());
    assertThat(createView().holdsReplica(0, 2)).isTrue();

    announceStates(0, standby);
    assertThat(createView().holdsReplica(0, 2)).isFalse();

    announceStates(2, standby);
    assertThat(createView().holdsReplica(0, 2)).isTrue();
  }

  @Test
  void nodeThatIsNoMemberIsIgnored() {
    announceStates(7, new ReplicaState(0, true, 9, true, true, true));

    assertThat(createView().leaders()).containsExactly(SiteView.NO_LEADER);
  }

  @Test
  void messagesAreRestoredAndTruncatedOnesAreRefused() {
    SitePlacement site = Placement.createInitial(config).getSite(0).drainNode("site0-storage1", 2);
    SitePlacement moving =
        site.withPartitions(
            List.of(site.partitions().getFirst().startRelocation(1, new Assignment.Replica(2, 1))),
            false);
    for (NodeMessage message :
        List.of(
            new NodeMessage.RemotePlacement(moving.withQueueId(7), SiteRank.EMPTY),
            new NodeMessage.Loads(List.of(new PartitionLoad(3, 1L << 40, 0.5))))) {
      byte[] bytes = message.toFrame().message();
      assertThat(NodeMessage.decode(bytes)).isEqualTo(message);
      for (int length = 0; length < bytes.length; length++) {
        byte[] truncated = Arrays.copyOf(bytes, length);
        assertThatThrownBy(() -> NodeMessage.decode(truncated))
            .isInstanceOf(MalformedFrameException.class);
      }
    }
  }

  private void announceStates(int node, ReplicaState... states) {
    announceStates(node, List.of(0, 1, 2), states);
  }

  private void announceStates(int node, List<Integer> heardNodes, ReplicaState... states) {
    NodeMessage received =
        NodeMessage.decode(
            new NodeMessage.Announcement(List.of(states), heardNodes, heardNodes)
                .toFrame()
                .message());
    announcements.put(node, (NodeMessage.Announcement) received);
  }

  private void advanceTime(Duration duration) {
    for (long tick = 0; tick < duration.dividedBy(Announcements.TICK); tick++) {
      announcements.advanceTick();
    }
  }

  private SiteView createView() {
    return SiteView.create(
        config,
        /* clusterId= */ 1,
        0,
        Placement.createInitial(config),
        announcements.createSnapshot());
  }
}

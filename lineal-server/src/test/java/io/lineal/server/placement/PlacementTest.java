package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Settings;
import io.lineal.protocol.wire.Topology;
import io.lineal.server.TestConfigs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Partition 0 of a site of four nodes, whose configured replicas are on nodes 0 and 1. */
class PlacementTest {
  private final ClusterConfig config =
      TestConfigs.create(Path.of("unused"), 1, 4, 1)
          .withOverrides(Map.of(Settings.REBUILD_DELAY, "10s"));
  private final Announcements announcements = new Announcements(4);

  @Test
  void leaderWithTheHighestEpochWins() {
    announce(0, new ReplicaState(0, true, 4, true));
    announce(1, new ReplicaState(0, true, 5, true));
    assertThat(createView().topology().partitions().getFirst().replicas())
        .extracting(Topology.Replica::leader)
        .containsExactly(false, true);
  }

  @Test
  void silentNodeNeitherLeadsNorServes() {
    announce(0, new ReplicaState(0, true, 4, true));
    advanceTime(Duration.ofMillis(500));
    assertThat(createView().leaders()).containsExactly(SiteView.NO_LEADER);
    assertThat(createView().isReadable(0, 0)).isFalse();
  }

  @Test
  void exactlyOneNodeSubstitutesAfterTheDelay() {
    advanceTime(Duration.ofSeconds(9));
    announceAllExceptNodeZero();
    assertThat(listVolunteers()).isEmpty();
    advanceTime(Duration.ofSeconds(1));
    announceAllExceptNodeZero();
    assertThat(listVolunteers()).containsExactly(2);
  }

  @Test
  void isolatedNodeDoesNotSubstitute() {
    advanceTime(Duration.ofSeconds(20));
    announce(2);
    assertThat(createPolicy(2).shouldAddReplica(0)).isFalse();
  }

  @Test
  void substituteStaysUntilTheConfiguredReplicasAreReadable() {
    announce(0, ReplicaState.createUnavailable(0));
    announce(1, new ReplicaState(0, true, 2, true));
    announce(2, new ReplicaState(0, false, 2, true));
    assertThat(createView().getReplicaNodes(0, 0)).containsExactly(0, 1, 2);
    assertThat(createPolicy(2).shouldRemoveReplica(0)).isFalse();
    announce(0, new ReplicaState(0, false, 2, true));
    assertThat(IntStream.range(0, 3).filter(node -> createPolicy(node).shouldRemoveReplica(0)))
        .containsExactly(2);
  }

  private void announce(int node, ReplicaState... states) {
    announcements.put(node, ReplicaState.decodeAll(ReplicaState.encodeAll(List.of(states))));
  }

  private void announceAllExceptNodeZero() {
    announce(1, new ReplicaState(0, true, 2, true));
    announce(2);
    announce(3);
  }

  private void advanceTime(Duration duration) {
    for (long tick = 0; tick < duration.dividedBy(Announcements.TICK); tick++) {
      announcements.advanceTick();
    }
  }

  private List<Integer> listVolunteers() {
    return Stream.of(2, 3).filter(node -> createPolicy(node).shouldAddReplica(0)).toList();
  }

  private SubstitutePolicy createPolicy(int node) {
    return new SubstitutePolicy(config, config.getStorageNodes().get(node), announcements);
  }

  private SiteView createView() {
    return SiteView.create(config, 0, announcements);
  }
}

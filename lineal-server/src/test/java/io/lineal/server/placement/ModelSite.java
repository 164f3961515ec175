package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.Settings;
import io.lineal.config.SiteConfig;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A site whose new replicas are readable after one round, and checkpointed after two. */
final class ModelSite {
  private static final int MAX_ROUND_COUNT = 2000;

  final Map<Integer, PartitionLoad> loads = new HashMap<>();
  final Set<Integer> failedNodes = new HashSet<>();
  SitePlacement placement;
  int moveCount;

  private final ClusterConfig config;
  private final Map<List<Integer>, Integer> replicaAges = new HashMap<>();

  /** Creates one node on each of {@code hosts}. */
  ModelSite(int partitionCount, List<String> hosts) {
    List<StorageNodeConfig> nodes =
        IntStream.range(0, hosts.size()).mapToObj(id -> createNode(id, hosts.get(id))).toList();
    QueueNodeConfig queueNode =
        new QueueNodeConfig(0, "queue", "queue", 1, 2, 3, 4, 5, Path.of("queue"));
    config =
        new ClusterConfig(
            "test",
            partitionCount,
            2,
            true,
            Optional.empty(),
            Settings.DEFAULTS,
            List.of(new SiteConfig(0, "site", nodes, List.of(queueNode), Map.of())));
    placement = SitePlacement.createInitial(config, 0, 1);
    for (int partition = 0; partition < partitionCount; partition++) {
      loads.put(partition, new PartitionLoad(partition, Units.GIB, 20_000));
      for (int node : placement.partitions().get(partition).listNodes()) {
        replicaAges.put(List.of(partition, node), 2);
      }
    }
  }

  static List<String> listHosts(int count) {
    return IntStream.range(0, count).mapToObj(index -> "host" + index).toList();
  }

  void addNode(String host) {
    placement = placement.addNode(createNode(placement.nodes().getLast().id() + 1, host));
  }

  void drainNode(int id) {
    placement = placement.drainNode("node" + id, 2);
  }

  /** Runs one round of the coordinator, and checks the throttle and that no live copy is lost. */
  void runRound() {
    SiteHealth before = createHealth();
    SitePlacement next = new Rebalancer(config, placement, before, loads).planPlacement();
    List<Integer> copyingNodes = new ArrayList<>();
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      Assignment assignment = next.partitions().get(partition);
      int joining = assignment.joiningNode();
      if (joining != Assignment.NONE && !replicaAges.containsKey(List.of(partition, joining))) {
        moveCount++;
        Collections.addAll(copyingNodes, joining, before.findLeader(partition));
      }
      assertThat(countCheckpointed(before, partition, assignment))
          .isGreaterThanOrEqualTo(
              Math.min(
                  2, countCheckpointed(before, partition, placement.partitions().get(partition))));
    }
    assertThat(copyingNodes).doesNotHaveDuplicates();
    placement = next;
    ageReplicas();
  }

  void runUntilStable() {
    int round = 0;
    do {
      assertThat(round++).as("rounds until %s is stable", placement).isLessThan(MAX_ROUND_COUNT);
      runRound();
    } while (!placement.stable());
  }

  List<Integer> countReplicas() {
    return placement.nodes().stream()
        .map(node -> placement.listPartitions(node.id()).size())
        .toList();
  }

  List<Integer> countLeaders() {
    return placement.nodes().stream()
        .map(node -> placement.listPreferredPartitions(node.id()).size())
        .toList();
  }

  private static long countCheckpointed(SiteHealth health, int partition, Assignment assignment) {
    return assignment.listNodes().stream()
        .filter(node -> health.getState(node, partition).checkpointed())
        .count();
  }

  private void ageReplicas() {
    replicaAges
        .keySet()
        .removeIf(
            key -> !placement.partitions().get(key.getFirst()).listNodes().contains(key.getLast()));
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      for (int node : placement.partitions().get(partition).listNodes()) {
        replicaAges.merge(List.of(partition, node), 0, (age, _) -> age + 1);
      }
    }
  }

  private SiteHealth createHealth() {
    Set<Integer> reachable =
        placement.nodes().stream()
            .map(StorageNodeConfig::id)
            .filter(node -> !failedNodes.contains(node))
            .collect(Collectors.toSet());
    Map<Integer, Map<Integer, ReplicaState>> states = new HashMap<>();
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      Map<Integer, ReplicaState> byNode = new HashMap<>();
      for (int node : placement.partitions().get(partition).listNodes()) {
        int age = replicaAges.getOrDefault(List.of(partition, node), 0);
        if (reachable.contains(node) && age > 0) {
          byNode.put(node, new ReplicaState(partition, byNode.isEmpty(), 1, true, true, age > 1));
        }
      }
      states.put(partition, byNode);
    }
    return new SiteHealth(reachable, Set.copyOf(failedNodes), Set.of(), Set.of(), states);
  }

  private static StorageNodeConfig createNode(int id, String host) {
    return new StorageNodeConfig(
        id, 0, "node" + id, host, 100 + 3 * id, 101 + 3 * id, 102 + 3 * id, Path.of("node" + id));
  }
}

package io.lineal.server.placement;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.HostSpread;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the next placement of a site. Relocations that restore redundancy, end a drain or
 * separate replicas come first; the others even out {@link LoadModel}. A node is the source or the
 * target of at most one copy at a time. Each instance is used once.
 */
final class Rebalancer {
  /** {@code gain} decides whether a step is taken; {@code spreadGain} only which is first. */
  private record Step(int partition, int source, int target, double gain, double spreadGain) {}

  private static final Comparator<Step> BY_GAIN =
      Comparator.comparingDouble(step -> step.gain() + step.spreadGain());

  private final ClusterConfig config;
  private final SitePlacement site;
  private final SiteHealth health;
  private final Map<Integer, PartitionLoad> loads;
  private final RelocationProgress progress;
  private final List<Assignment> assignments;
  private final Map<Integer, String> hostByNode;
  private final List<Integer> targets;
  private final int hostLimit;

  Rebalancer(
      ClusterConfig config,
      SitePlacement site,
      SiteHealth health,
      Map<Integer, PartitionLoad> loads) {
    this.config = config;
    this.site = site;
    this.health = health;
    this.loads = loads;
    progress = new RelocationProgress(health, site.drainingNodes());
    assignments = new ArrayList<>(site.partitions());
    hostByNode =
        site.nodes().stream()
            .collect(Collectors.toMap(StorageNodeConfig::id, StorageNodeConfig::host));
    targets =
        site.listActiveNodes().stream()
            .map(StorageNodeConfig::id)
            .filter(health.reachableNodes()::contains)
            .toList();
    hostLimit =
        HostSpread.computeLimit(
            site.listActiveNodes().stream().map(StorageNodeConfig::host).toList(),
            config.replicaCount());
  }

  /** Returns the given placement itself if there is nothing to do now. */
  SitePlacement planPlacement() {
    streamPartitions()
        .forEach(
            partition ->
                assignments.set(
                    partition, progress.advanceRelocation(partition, assignments.get(partition))));
    boolean isRepaired = true;
    for (int partition = 0; partition < assignments.size(); partition++) {
      isRepaired &= !repairPartition(partition);
    }
    boolean mayBalance = isRepaired && loads.size() == assignments.size() && isHealthy();
    if (mayBalance) {
      balanceLoad();
    }
    boolean isUnchanged = assignments.equals(site.partitions());
    return site.withPartitions(
        assignments, isUnchanged && (site.stable() || (mayBalance && isSettled())));
  }

  /**
   * Starts the relocation that {@code partition} needs, if it can. Returns true if it needs one.
   */
  private boolean repairPartition(int partition) {
    Assignment assignment = assignments.get(partition);
    List<Integer> nodes = assignment.listFinalNodes();
    int source = findMisplacedNode(nodes);
    if (assignment.isRelocating()
        || (source == Assignment.NONE && nodes.size() == config.replicaCount())) {
      return false;
    }
    if (nodes.size() > config.replicaCount()) {
      assignments.set(
          partition,
          assignment.withLeavingNode(source == Assignment.NONE ? nodes.getLast() : source));
      return true;
    }
    Optional<Step> relocation = streamRelocations(createModel(), partition, source).max(BY_GAIN);
    relocation.filter(step -> canCopy(step, findCopyingNodes())).ifPresent(this::startRelocation);
    // A failed node that nothing can replace does not hold up the other work.
    return relocation.isPresent() || site.drainingNodes().contains(source);
  }

  private int findMisplacedNode(List<Integer> nodes) {
    return Stream.of(
            nodes.stream().filter(health.failedNodes()::contains),
            nodes.stream().filter(site.drainingNodes()::contains),
            nodes.reversed().stream().filter(node -> countOnHost(nodes, node) > hostLimit))
        .flatMap(candidates -> candidates)
        .findFirst()
        .orElse(Assignment.NONE);
  }

  private void balanceLoad() {
    for (Optional<Step> step = findBestStep(); step.isPresent(); step = findBestStep()) {
      Step best = step.get();
      Assignment assignment = assignments.get(best.partition());
      if (assignment.listNodes().contains(best.target())) {
        // One per round, because each handover pauses its partition briefly.
        assignments.set(best.partition(), assignment.withPreferredLeader(best.target()));
        return;
      }
      startRelocation(best);
    }
  }

  private Optional<Step> findBestStep() {
    LoadModel model = createModel();
    Set<Integer> copyingNodes = findCopyingNodes();
    return streamPartitions()
        .filter(
            partition ->
                !assignments.get(partition).isRelocating()
                    && health.areReadable(assignments.get(partition).listNodes(), partition))
        .flatMap(
            partition ->
                Stream.concat(
                    streamHandovers(model, partition),
                    assignments.get(partition).listNodes().stream()
                        .flatMap(source -> streamRelocations(model, partition, source))
                        .filter(step -> step.gain() > 0 && canCopy(step, copyingNodes))))
        .filter(step -> step.gain() > 0 && !health.slowNodes().contains(step.target()))
        .max(BY_GAIN);
  }

  private Stream<Step> streamHandovers(LoadModel model, int partition) {
    List<Integer> nodes = assignments.get(partition).listNodes();
    int leader = nodes.getFirst();
    return nodes.stream()
        .skip(1)
        .filter(
            target -> !model.overloadsThread(partition, assignments.get(partition), leader, target))
        .map(
            target ->
                new Step(
                    partition,
                    leader,
                    target,
                    model.computeTrafficGain(partition, leader, target),
                    model.computeSpreadGain(nodes, List.of(target, leader))));
  }

  private Stream<Step> streamRelocations(LoadModel model, int partition, int source) {
    List<Integer> nodes = assignments.get(partition).listNodes();
    List<Integer> staying = nodes.stream().filter(node -> node != source).toList();
    boolean isLeader = nodes.getFirst() == source;
    return targets.stream()
        .filter(target -> !nodes.contains(target) && countOnHost(staying, target) < hostLimit)
        .map(
            target ->
                new Step(
                    partition,
                    source,
                    target,
                    model.computeSizeGain(partition, source, target)
                        + (isLeader ? model.computeTrafficGain(partition, source, target) : 0),
                    model.computeSpreadGain(
                        nodes,
                        nodes.stream().map(node -> node == source ? target : node).toList())));
  }

  /**
   * Returns true if neither the target of {@code step} nor the partition's leader is busy with a
   * copy. The leader is the source, whichever replica is replaced.
   */
  private boolean canCopy(Step step, Set<Integer> copyingNodes) {
    int leader = health.findLeader(step.partition());
    return leader != SiteView.NO_LEADER
        && !copyingNodes.contains(leader)
        && !copyingNodes.contains(step.target());
  }

  private Set<Integer> findCopyingNodes() {
    return streamPartitions()
        .filter(partition -> progress.isCopying(partition, assignments.get(partition)))
        .flatMap(
            partition ->
                Stream.of(assignments.get(partition).joiningNode(), health.findLeader(partition)))
        .collect(Collectors.toSet());
  }

  private void startRelocation(Step step) {
    Assignment assignment = assignments.get(step.partition());
    boolean isLeader = assignment.listNodes().getFirst() == step.source();
    assignments.set(
        step.partition(),
        assignment.startRelocation(
            step.source(),
            new Assignment.Replica(step.target(), selectThread(step.target(), isLeader))));
  }

  /** Returns the thread of {@code node} with the fewest replicas in that role, then in all. */
  private int selectThread(int node, boolean isLeader) {
    int threadCount = config.getThreadCount(node);
    int[] costs = new int[threadCount];
    for (Assignment assignment : assignments) {
      for (Assignment.Replica replica : assignment.replicas()) {
        if (replica.node() == node && node != assignment.leavingNode()) {
          boolean hasSameRole = (assignment.listFinalNodes().getFirst() == node) == isLeader;
          costs[replica.threadIndex() % threadCount] += hasSameRole ? assignments.size() : 1;
        }
      }
    }
    return IntStream.range(0, threadCount)
        .boxed()
        .min(Comparator.comparingInt(thread -> costs[thread]))
        .orElseThrow();
  }

  /** Returns false while a node may be restarting or a partition is failing over. */
  private boolean isHealthy() {
    return site.listActiveNodes().stream()
            .allMatch(
                node -> targets.contains(node.id()) || health.failedNodes().contains(node.id()))
        && streamPartitions()
            .allMatch(partition -> health.findLeader(partition) != SiteView.NO_LEADER);
  }

  private boolean isSettled() {
    return streamPartitions()
        .allMatch(
            partition -> {
              Assignment assignment = assignments.get(partition);
              List<Integer> live =
                  health.rankNodes(assignment).stream().filter(targets::contains).toList();
              return !assignment.isRelocating()
                  && health.areReadable(live, partition)
                  && live.indexOf(health.findLeader(partition)) == 0;
            });
  }

  private LoadModel createModel() {
    return new LoadModel(assignments, loads, Math.max(1, targets.size()), site.stable(), config);
  }

  private long countOnHost(List<Integer> nodes, int reference) {
    return nodes.stream()
        .filter(node -> Objects.equals(hostByNode.get(node), hostByNode.get(reference)))
        .count();
  }

  private Stream<Integer> streamPartitions() {
    return IntStream.range(0, assignments.size()).boxed();
  }
}

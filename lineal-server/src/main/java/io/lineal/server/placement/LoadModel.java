package io.lineal.server.placement;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Units;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The load of each node under a set of assignments, as if their relocations had ended. A replica
 * costs its partition's size, and a leader also its traffic. Both are scaled so that the mean node
 * has 1.
 */
final class LoadModel {
  // Added to every partition, so that differences which cost a node little relocate nothing.
  private static final double BASE_BYTES = 256 * Units.MIB;
  private static final double BASE_REQUESTS_PER_SECOND = 50_000;

  /**
   * The difference that a relocation must leave between its nodes; it keeps noise from undoing it.
   */
  private static final double MARGIN = 0.1;

  /** The margin at a stable site, whose requests must not pause for a small or brief gain. */
  private static final double STABLE_MARGIN = 0.25;

  private record Shard(int node, int index) {}

  private final ClusterConfig config;
  private final double margin;
  private final double meanTraffic;
  private final Map<List<Integer>, Integer> partitionCountByFailover = new HashMap<>();
  private final Map<Shard, Double> trafficByShard = new HashMap<>();
  private final double[] sizes;
  private final double[] traffic;
  private final Map<Integer, Double> sizeByNode = new HashMap<>();
  private final Map<Integer, Double> trafficByNode = new HashMap<>();

  /** A partition that is missing from {@code loads} counts as empty and idle. */
  LoadModel(
      List<Assignment> assignments,
      Map<Integer, PartitionLoad> loads,
      int nodeCount,
      boolean isStable,
      ClusterConfig config) {
    margin = isStable ? STABLE_MARGIN : MARGIN;
    meanTraffic = (double) nodeCount / assignments.size();
    this.config = config;
    List<PartitionLoad> all =
        IntStream.range(0, assignments.size())
            .mapToObj(
                partition -> loads.getOrDefault(partition, new PartitionLoad(partition, 0, 0)))
            .toList();
    sizes =
        scaleToSum(
            all.stream().mapToDouble(load -> BASE_BYTES + load.bytes()).toArray(),
            (double) nodeCount / config.replicaCount());
    traffic =
        scaleToSum(
            all.stream()
                .mapToDouble(load -> BASE_REQUESTS_PER_SECOND + load.requestsPerSecond())
                .toArray(),
            nodeCount);
    for (int partition = 0; partition < assignments.size(); partition++) {
      List<Integer> nodes = assignments.get(partition).listFinalNodes();
      partitionCountByFailover.merge(getFailover(nodes), 1, Integer::sum);
      trafficByNode.merge(nodes.getFirst(), traffic[partition], Double::sum);
      trafficByShard.merge(
          getShard(assignments.get(partition), nodes.getFirst()), traffic[partition], Double::sum);
      for (int node : nodes) {
        sizeByNode.merge(node, sizes[partition], Double::sum);
      }
    }
  }

  /**
   * Returns what relocating a replica gains; positive only if the sum of the squared loads falls.
   */
  double computeSizeGain(int partition, int source, int target) {
    return computeGain(sizeByNode, sizes[partition], source, target);
  }

  /** Like {@link #computeSizeGain}, for handing over the leadership. */
  double computeTrafficGain(int partition, int source, int target) {
    return computeGain(trafficByNode, traffic[partition], source, target);
  }

  /**
   * Returns what changing a partition's nodes gains when a leader fails; positive if fewer of that
   * node's partitions then go to the same standby.
   */
  double computeSpreadGain(List<Integer> nodes, List<Integer> nextNodes) {
    List<Integer> current = getFailover(nodes);
    List<Integer> next = getFailover(nextNodes);
    int countDifference =
        partitionCountByFailover.getOrDefault(current, 0)
            - partitionCountByFailover.getOrDefault(next, 0);
    return current.equals(next) ? 0 : meanTraffic * meanTraffic * (countDifference - 1);
  }

  /** Returns the leader, and the standby that would replace it. */
  private static List<Integer> getFailover(List<Integer> nodes) {
    return nodes.subList(0, Math.min(nodes.size(), 2));
  }

  /**
   * Returns true if the handover would leave the target's thread clearly busier than the source's
   * is.
   */
  boolean overloadsThread(int partition, Assignment assignment, int source, int target) {
    return trafficByShard.getOrDefault(getShard(assignment, target), 0.0) + traffic[partition] / 2
        > trafficByShard.getOrDefault(getShard(assignment, source), 0.0);
  }

  private Shard getShard(Assignment assignment, int node) {
    return new Shard(
        node,
        assignment.replicas().get(assignment.listNodes().indexOf(node)).threadIndex()
            % config.getThreadCount(node));
  }

  private double computeGain(
      Map<Integer, Double> loadByNode, double weight, int source, int target) {
    return weight
        * (loadByNode.getOrDefault(source, 0.0)
            - loadByNode.getOrDefault(target, 0.0)
            - weight
            - margin);
  }

  private static double[] scaleToSum(double[] values, double sum) {
    double factor = sum / Arrays.stream(values).sum();
    return Arrays.stream(values).map(value -> value * factor).toArray();
  }
}

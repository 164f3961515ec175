package io.lineal.config;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The rule that keeps the copies of a partition, or of its log, on different machines. */
public final class HostSpread {
  private HostSpread() {}

  /**
   * Returns the most copies that one host may have: 1, unless there are fewer hosts than copies.
   *
   * @param nodeHosts the host of each node that can take a copy
   */
  public static int computeLimit(List<String> nodeHosts, int copyCount) {
    Collection<Long> nodeCounts =
        nodeHosts.stream()
            .collect(Collectors.groupingBy(host -> host, Collectors.counting()))
            .values();
    return IntStream.range(1, copyCount)
        .filter(
            limit ->
                nodeCounts.stream().mapToLong(count -> Math.min(count, limit)).sum() >= copyCount)
        .findFirst()
        .orElse(copyCount);
  }

  /** Selects {@code copyCount} nodes within the limit, in rotation from {@code firstIndex}. */
  public static <T> List<T> selectNodes(
      List<T> nodes, Function<T, String> getHost, int firstIndex, int copyCount) {
    List<T> candidates = interleaveHosts(nodes, getHost);
    Collections.rotate(candidates, -firstIndex);
    return selectWithinLimit(candidates, getHost, copyCount);
  }

  /**
   * Selects the leader of {@code partition} in rotation, then its standbys. Their distance from the
   * leader grows with each full rotation, so a node's partitions fail over to different nodes.
   */
  static <T> List<T> selectReplicas(
      List<T> nodes, Function<T, String> getHost, int partition, int copyCount) {
    List<T> candidates = interleaveHosts(nodes, getHost);
    Collections.rotate(candidates, -partition);
    String leaderHost = getHost.apply(candidates.getFirst());
    List<T> standbys = candidates.subList(1, candidates.size());
    if (computeLimit(nodes.stream().map(getHost).toList(), copyCount) == 1) {
      standbys.removeIf(node -> getHost.apply(node).equals(leaderHost));
    }
    Collections.rotate(standbys, -(partition / nodes.size()));
    return selectWithinLimit(candidates, getHost, copyCount);
  }

  private static <T> List<T> selectWithinLimit(
      List<T> candidates, Function<T, String> getHost, int copyCount) {
    int limit = computeLimit(candidates.stream().map(getHost).toList(), copyCount);
    Map<String, Integer> copyCounts = new HashMap<>();
    List<T> selected = new ArrayList<>();
    for (T node : candidates) {
      if (selected.size() < copyCount
          && copyCounts.merge(getHost.apply(node), 1, Integer::sum) <= limit) {
        selected.add(node);
      }
    }
    return List.copyOf(selected);
  }

  /** Lists each host's first node, then each host's second, so that a rotation skips few nodes. */
  private static <T> List<T> interleaveHosts(List<T> nodes, Function<T, String> getHost) {
    Map<String, Integer> nodeCounts = new HashMap<>();
    Map<Integer, List<T>> nodesByRank = new TreeMap<>();
    for (T node : nodes) {
      int rank = nodeCounts.merge(getHost.apply(node), 1, Integer::sum);
      nodesByRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(node);
    }
    return nodesByRank.values().stream()
        .flatMap(List::stream)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}

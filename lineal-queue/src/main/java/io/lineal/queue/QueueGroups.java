package io.lineal.queue;

import io.lineal.config.HostSpread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Q7: the groups of a site's queue nodes that can store logs, and their ZooKeeper votes.
 *
 * @param hostsByGroup for each group, the host of each node that is not draining
 */
public record QueueGroups(Map<Integer, List<String>> hostsByGroup) {
  private static final int MIN_GROUP_COUNT_FOR_SHARED_VOTES = 3;

  /** Returns the groups that have enough nodes for a log, in ascending order. */
  List<Integer> listCompleteGroups() {
    return hostsByGroup.entrySet().stream()
        .filter(
            entry -> entry.getValue().size() >= Quorums.MIN_COPY_COUNT || hostsByGroup.size() == 1)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  List<String> listHosts(int group) {
    return hostsByGroup.getOrDefault(group, List.of());
  }

  int computeCopyCount(int group) {
    return Quorums.computeSpreadCopyCount(listHosts(group));
  }

  /** Returns the number of ZooKeeper voters that these nodes get once all are ready. */
  public int computeVoterCount() {
    return computeVoterCounts().values().stream().mapToInt(Integer::intValue).sum();
  }

  /**
   * Returns the votes by group. With three or more groups of three nodes they are 3, 3 and 1: the
   * fewest that keep a majority both without one node of every group and without any one group. Two
   * groups cannot have the second property, so only the first votes (journal/queue-groups.md).
   */
  private Map<Integer, Integer> computeVoterCounts() {
    List<Integer> groups = listCompleteGroups();
    Map<Integer, Integer> counts = new TreeMap<>();
    counts.put(groups.getFirst(), computeCopyCount(groups.getFirst()));
    if (groups.size() >= MIN_GROUP_COUNT_FOR_SHARED_VOTES) {
      counts.put(groups.get(1), computeCopyCount(groups.get(1)));
      counts.put(groups.get(2), 1);
    }
    return counts;
  }

  /** Returns the members that should vote. It prefers current voters, and then ready nodes. */
  List<QueueMember> selectVoters(List<QueueMember> members, Predicate<QueueMember> isReady) {
    List<QueueMember> voters = new ArrayList<>();
    computeVoterCounts()
        .forEach(
            (group, count) -> {
              List<QueueMember> candidates =
                  members.stream()
                      .filter(member -> member.group() == group && !member.isDraining())
                      .sorted(
                          Comparator.comparing(QueueMember::voter)
                              .thenComparing(isReady::test)
                              .reversed())
                      .toList();
              voters.addAll(HostSpread.selectNodes(candidates, QueueMember::getHost, 0, count));
            });
    return voters;
  }
}

package io.lineal.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.lineal.core.ReplicaStatus;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a site's partitions. Its JSON form is the output of the {@code site} commands.
 *
 * @param activeSiteIds the sites that take part in any partition
 * @param formerSiteIds the sites that have left every partition; empty while one has no leader
 */
public record SiteReport(
    String site,
    List<PartitionReport> partitions,
    List<Integer> activeSiteIds,
    List<Integer> formerSiteIds) {

  /** The states of a replica's {@code site_condition}, and one for a partition with no leader. */
  public enum State {
    JOINING,
    COPYING,
    SERVING,
    DRAINING,
    DRAINED,
    LEAVING,
    REMOVED,
    UNCONFIRMED,
    RESTORING,
    LOST,
    EXHAUSTED,
    SOURCELESS,
    EXPORTING,
    REBUILDING,
    RETIRED,
    LEADERLESS;

    boolean isServing() {
      return this == SERVING || this == DRAINING || this == DRAINED || this == LEAVING;
    }

    /** Returns true if the partition serves, or would if the cluster were not closed (W7). */
    boolean hasJoined() {
      return isServing() || this == RESTORING;
    }
  }

  /**
   * One partition, as its leader describes it.
   *
   * @param insertSite the site that masters the keys that never existed; null if not known
   * @param progress the completed fraction of a drain or a rebuild
   * @param awaitedSites the other sites without which the state does not advance
   * @param losses one for each rebuild, oldest first
   * @param heardSites the other sites that were in contact too recently to be taken over
   * @param takeoverRefusal why the last order to take sites over was refused; null if it was not
   * @param activeSiteIds the sites that take part in this partition
   */
  public record PartitionReport(
      int partition,
      State state,
      @Nullable String insertSite,
      double progress,
      List<String> awaitedSites,
      List<Loss> losses,
      List<String> heardSites,
      List<TakeoverReport> takeovers,
      @Nullable String takeoverRefusal,
      List<Integer> activeSiteIds) {
    static PartitionReport createLeaderless(int partition) {
      return new PartitionReport(
          partition,
          State.LEADERLESS,
          null,
          0,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          null,
          List.of());
    }
  }

  /**
   * The writes that a rebuild or a takeover may have lost: those that the site committed after both
   * bounds.
   *
   * @param afterTime on the lost site's clock; null if no such time is known
   */
  public record Loss(long afterSequence, @Nullable String afterTime) {
    public static Loss create(long lastSequence, long lastCommitMillis) {
      return new Loss(
          lastSequence,
          lastCommitMillis == 0 ? null : Instant.ofEpochMilli(lastCommitMillis).toString());
    }
  }

  static SiteReport create(
      String site, List<PartitionReport> partitions, List<ReplicaStatus> leaders) {
    List<Integer> activeSites =
        leaders.stream()
            .flatMap(leader -> leader.siteCondition().activeSites().stream())
            .distinct()
            .sorted()
            .toList();
    // A site may still take part in a partition that has no leader to report it.
    boolean hasAllLeaders =
        leaders.stream().map(ReplicaStatus::partition).distinct().count() == partitions.size();
    List<Integer> formerSites =
        leaders.stream()
            .flatMap(leader -> leader.siteCondition().inactiveSites().stream())
            .filter(id -> hasAllLeaders && !activeSites.contains(id))
            .distinct()
            .sorted()
            .toList();
    return new SiteReport(site, partitions, activeSites, formerSites);
  }

  public boolean hasPartitionIn(State state) {
    return partitions.stream().anyMatch(partition -> partition.state == state);
  }

  /** Returns true if every partition answers requests. */
  @JsonIgnore
  public boolean isServing() {
    return partitions.stream().allMatch(partition -> partition.state.isServing());
  }

  /** Returns true if no partition is in a state that hides a drain or the former sites. */
  boolean isSettled() {
    return !hasPartitionIn(State.LEADERLESS) && !hasPartitionIn(State.UNCONFIRMED);
  }

  /** Returns true if every partition answers requests, or waits only for the end of a restore. */
  boolean hasJoined() {
    return partitions.stream().allMatch(partition -> partition.state.hasJoined());
  }

  /** Returns one line, such as {@code us-west: 1 SERVING, 3 REBUILDING (40%)}. */
  public String summarize() {
    Map<State, List<PartitionReport>> groups =
        partitions.stream()
            .collect(
                Collectors.groupingBy(PartitionReport::state, TreeMap::new, Collectors.toList()));
    List<String> awaitedSites =
        partitions.stream()
            .flatMap(partition -> partition.awaitedSites.stream())
            .distinct()
            .sorted(Comparator.naturalOrder())
            .toList();
    return site
        + ": "
        + groups.values().stream().map(SiteReport::summarizeGroup).collect(Collectors.joining(", "))
        + (awaitedSites.isEmpty() ? "" : "; waiting for " + String.join(", ", awaitedSites));
  }

  private static String summarizeGroup(List<PartitionReport> group) {
    State state = group.getFirst().state;
    double progress = group.stream().mapToDouble(PartitionReport::progress).average().orElseThrow();
    return String.format(Locale.ROOT, "%d %s", group.size(), state)
        + (state == State.COPYING || state == State.DRAINING || state == State.REBUILDING
            ? String.format(Locale.ROOT, " (%d%%)", (int) (100 * progress))
            : "");
  }

  /**
   * Returns true if the site is a full member, and a partition has joined, or may have and has
   * since been restarted. Other partitions may need a rebuild.
   */
  boolean mayHaveWrites() {
    return Stream.of(State.JOINING, State.COPYING, State.RETIRED, State.REMOVED)
            .noneMatch(this::hasPartitionIn)
        && partitions.stream()
            .map(PartitionReport::state)
            .anyMatch(
                state ->
                    state.hasJoined() || state == State.UNCONFIRMED || state == State.LEADERLESS);
  }
}

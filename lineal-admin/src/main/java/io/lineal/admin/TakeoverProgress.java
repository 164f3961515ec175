package io.lineal.admin;

import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.SiteReport.State;
import io.lineal.core.TakeoverCondition.Step;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How far a takeover has come, by the reports of the surviving sites. A site that is still being
 * added does not count: it takes no writes, and passes the takeover only at the end of its copy.
 *
 * @param lostSiteIds by name, the sites to take over
 */
record TakeoverProgress(
    Map<String, Integer> lostSiteIds, int partitionCount, Collection<SiteReport> survivors) {

  /** Returns true if any partition has fenced one of the sites. */
  boolean hasStarted() {
    return streamPartitions().flatMap(this::streamTakeovers).findAny().isPresent();
  }

  /** Returns false if the order also names a site that no partition has fenced yet. */
  boolean hasStartedForAllSites() {
    return streamPartitions()
        .flatMap(this::streamTakeovers)
        .map(TakeoverReport::site)
        .toList()
        .containsAll(lostSiteIds.keySet());
  }

  /** Returns true if, for every partition, some survivor has logged the fence. */
  boolean isFencedEverywhere() {
    return streamPartitions()
            .filter(this::isFenced)
            .map(PartitionReport::partition)
            .distinct()
            .count()
        == partitionCount;
  }

  /** Returns the lost sites that still take part in a partition at some survivor. */
  List<String> listUnfencedSites() {
    return lostSiteIds.keySet().stream()
        .filter(
            site ->
                streamPartitions()
                    .anyMatch(report -> report.activeSiteIds().contains(lostSiteIds.get(site))))
        .sorted()
        .toList();
  }

  /** Returns true if the lost sites are fewer than half of the sites of every partition. */
  boolean areLostSitesAMinority() {
    return streamPartitions()
        .map(PartitionReport::activeSiteIds)
        .allMatch(
            sites -> 2 * sites.stream().filter(lostSiteIds::containsValue).count() < sites.size());
  }

  /** Returns true if every survivor can write the records of the lost sites. */
  boolean isFinished() {
    return isFencedEverywhere() && streamPartitions().allMatch(this::isWritable);
  }

  /** A site that was lost during its removal needs no fence in the partitions that it has left. */
  boolean isFenced(PartitionReport partition) {
    // A replica that has lost its data knows of no member.
    return partition.state() != State.LEADERLESS
        && partition.state() != State.LOST
        && lostSiteIds.values().stream().noneMatch(partition.activeSiteIds()::contains);
  }

  /** Returns, by partition, the takeovers as one survivor reports them. */
  List<TakeoverReport> listTakeovers() {
    return IntStream.range(0, partitionCount)
        .boxed()
        .flatMap(index -> streamPartitions().filter(report -> report.partition() == index).limit(1))
        .flatMap(this::streamTakeovers)
        .toList();
  }

  /** Returns, by partition, the incarnation of the fence of {@code site}, or 0 if it has none. */
  List<Integer> listFenceIncarnations(String site) {
    int[] incarnations = new int[partitionCount];
    streamPartitions()
        .flatMap(this::streamTakeovers)
        .filter(report -> report.site().equals(site))
        .forEach(
            report ->
                incarnations[report.partition()] =
                    Math.max(incarnations[report.partition()], report.incarnation()));
    return IntStream.of(incarnations).boxed().toList();
  }

  private boolean isWritable(PartitionReport partition) {
    return isFenced(partition)
        && streamTakeovers(partition).noneMatch(report -> report.step() == Step.FENCED);
  }

  private Stream<TakeoverReport> streamTakeovers(PartitionReport partition) {
    return partition.takeovers().stream().filter(report -> lostSiteIds.containsKey(report.site()));
  }

  private Stream<PartitionReport> streamPartitions() {
    return survivors.stream()
        .flatMap(report -> report.partitions().stream())
        .filter(report -> report.state() != State.JOINING && report.state() != State.COPYING);
  }
}

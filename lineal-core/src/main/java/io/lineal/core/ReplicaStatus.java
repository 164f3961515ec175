package io.lineal.core;

import java.util.List;

/**
 * A snapshot of one replica, for routing and for operators.
 *
 * @param epoch the epoch that it leads, else the highest that it has seen
 * @param readable F4, B5: true if it answers {@code ANY} reads for every key
 * @param healthy H1: false while it makes no progress, for a reason that {@code problem} names
 * @param position the last applied log position
 * @param cursor for each origin site, the highest applied sequence
 * @param purgeHorizon for each origin site, the highest sequence whose tombstone may be purged
 * @param logBytes the untrimmed log, before compression; known to the leader only
 * @param synchronizedStandbyCount the standbys that are current and healthy; known to the leader
 *     only
 * @param sites replication from each other site; empty unless it leads
 * @param problem why the replica cannot serve or is impaired, or empty
 * @param prefixes empty unless it leads
 */
public record ReplicaStatus(
    int partition,
    boolean leader,
    long epoch,
    boolean readable,
    boolean healthy,
    long position,
    long checkpointPosition,
    List<Long> cursor,
    List<Long> purgeHorizon,
    long logBytes,
    int synchronizedStandbyCount,
    List<SiteLag> sites,
    Counters counters,
    String problem,
    SiteCondition siteCondition,
    List<PrefixStatus> prefixes) {

  /**
   * M9: a prefix that names its insert site.
   *
   * @param homeSite the site that the operator has named, or -1 while the prefix is being removed
   * @param masterSite the site that orders its inserts
   * @param moving false once that site serves, the reachable sites know it, and no move is due
   */
  public record PrefixStatus(String prefix, int homeSite, int masterSite, boolean moving) {}

  /**
   * Replication from one origin site.
   *
   * @param copyProgress the completed fraction of a checkpoint copy from that site, or -1
   * @param remainingMillis the estimated time until the copy ends or else the lag is gone; -1 if
   *     unknown
   */
  public record SiteLag(
      int site,
      boolean reachable,
      long lagMessages,
      long lagMillis,
      double copyProgress,
      long remainingMillis) {}

  /**
   * Totals since the replica started. A failover is a promotion that was not a planned handover.
   */
  public record Counters(
      long requests,
      long commits,
      long moves,
      long forwards,
      long appends,
      long appendedBytes,
      long appliedMutations,
      long failovers,
      long checkpoints,
      long completedCopies,
      long copiedRecords,
      long copiedBytes,
      long damagedRecords,
      long repairedRecords) {}
}

package io.lineal.core.partition;

import io.lineal.core.ReplicaStatus;

/** The live values of {@link ReplicaStatus.Counters}. */
public final class Metrics {
  public long requests;
  public long commits;
  public long moves;
  public long forwards;
  public long appends;
  public long appendedBytes;
  public long appliedMutations;
  public long failovers;
  public long checkpoints;
  public long completedCopies;
  public long copiedRecords;
  public long copiedBytes;
  public long damagedRecords;
  public long repairedRecords;

  /** X5: the mutations that contradicted their record. It is logged, and not in the status. */
  public long versionGaps;

  /** F12: the rollbacks of the log that were reported. It is logged, and not in the status. */
  public long reportedRollbacks;

  public ReplicaStatus.Counters getCounters() {
    return new ReplicaStatus.Counters(
        requests,
        commits,
        moves,
        forwards,
        appends,
        appendedBytes,
        appliedMutations,
        failovers,
        checkpoints,
        completedCopies,
        copiedRecords,
        copiedBytes,
        damagedRecords,
        repairedRecords);
  }
}

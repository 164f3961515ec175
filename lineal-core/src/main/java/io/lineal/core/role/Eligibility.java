package io.lineal.core.role;

import io.lineal.core.health.RunClock;
import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The state that decides whether a replica may serve and lead. It outlives the replica's roles. */
public final class Eligibility {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long STABLE_LEADERSHIP_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MIN_HANDOVER_PENALTY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_HANDOVER_PENALTY_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MIN_PROBATION_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_PROBATION_NANOS = Duration.ofMinutes(1).toNanos();

  private final ReplicaRuntime runtime;
  private final BooleanSupplier isWarm;
  private long epoch;
  private boolean readable;
  private long backoffNanos;
  private long promotableNanos;
  private long handoverPenaltyNanos;
  private long probationNanos;
  private long remainingProbationNanos;
  private String problem = "waiting for the partition's leader";

  public Eligibility(ReplicaRuntime runtime, BooleanSupplier isWarm) {
    this.runtime = runtime;
    this.isWarm = isWarm;
    this.promotableNanos = runtime.getNanos();
  }

  /** Returns the highest epoch seen. */
  public long getEpoch() {
    return epoch;
  }

  /**
   * Returns true once this replica has applied everything that it could have served before its
   * restart, so that no read goes backwards (F4).
   */
  public boolean isReadable() {
    return readable;
  }

  /** Returns false if a replica in {@code role} may have an outdated membership. */
  public boolean hasCurrentMembership(Role role) {
    return role instanceof Leader || isReadable();
  }

  public String getProblem() {
    return problem;
  }

  void setEpoch(long epoch) {
    this.epoch = epoch;
  }

  void markReadable() {
    readable = true;
  }

  void setProblem(String problem) {
    this.problem = problem;
  }

  boolean isWarm() {
    return isWarm.getAsBoolean();
  }

  boolean isPromotable() {
    return readable && runtime.hasReached(promotableNanos);
  }

  /**
   * Makes this replica unpromotable for a while. Otherwise a healthy leader would hand over again
   * and again to a replica that cannot open the log.
   */
  void recordFailedHandover() {
    // The first penalty is short, because an impaired leader cannot hand over to this replica
    // during it either.
    handoverPenaltyNanos =
        Math.clamp(
            2 * handoverPenaltyNanos, MIN_HANDOVER_PENALTY_NANOS, MAX_HANDOVER_PENALTY_NANOS);
    promotableNanos = runtime.getNanos() + handoverPenaltyNanos;
  }

  public boolean isOnProbation() {
    return remainingProbationNanos > 0;
  }

  /**
   * Delays the return of the leadership to this replica after it has given it up as impaired (H3).
   * The delay doubles while its leaderships are short, because some faults show only under a
   * leader's load.
   */
  void startProbation(long leadershipNanos) {
    probationNanos =
        leadershipNanos >= MAX_PROBATION_NANOS
            ? 0
            : Math.clamp(2 * probationNanos, MIN_PROBATION_NANOS, MAX_PROBATION_NANOS);
    remainingProbationNanos = probationNanos;
  }

  /** Counts one tick in which the replica was a healthy standby. */
  void serveProbation() {
    remainingProbationNanos = Math.max(remainingProbationNanos - RunClock.TICK_NANOS, 0);
  }

  /**
   * Returns the extra wait before the next attempt to lead. It grows while leaderships are short,
   * as when two replicas reach the queue but not each other.
   */
  long computeBackoffNanos(long leadershipNanos) {
    backoffNanos =
        leadershipNanos >= STABLE_LEADERSHIP_NANOS
            ? MIN_BACKOFF_NANOS
            : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    return backoffNanos;
  }
}

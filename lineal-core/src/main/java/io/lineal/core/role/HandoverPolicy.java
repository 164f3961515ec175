package io.lineal.core.role;

import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.health.ReplicaHealth;
import io.lineal.core.log.StandbyFeed;
import io.lineal.core.log.Standbys;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides when a leader that can finish its requests hands over, and to whom. */
final class HandoverPolicy {
  // Lets a returning node warm its cache before it takes its partitions back.
  private static final long DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final ReplicaHealth health;
  private final Standbys standbys;
  private final long recoveredPosition;
  private long balancedNanos;
  private boolean handoverPlanned;

  HandoverPolicy(
      ReplicaView replica, ReplicaHealth health, Standbys standbys, long recoveredPosition) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.health = health;
    this.standbys = standbys;
    this.recoveredPosition = recoveredPosition;
    this.balancedNanos = runtime.getNanos();
  }

  /** Returns true while a preferred standby only waits for the delay, or to catch up. */
  boolean isHandoverPlanned() {
    return handoverPlanned;
  }

  /** Returns the standby that should lead now, or null. Runs once per tick. */
  @Nullable Integer selectSuccessor() {
    long missingCount = replica.state().getProgress().countMissingImports();
    // A standby that lacks fewer imports can serve records for which this leader must wait (B7).
    Integer moreComplete = standbys.findSuccessor(feed -> isEligible(feed, missingCount - 1));
    if (moreComplete != null) {
      return moreComplete;
    }
    Integer incomplete = findIncompleteSuccessor(missingCount);
    if (incomplete != null) {
      return incomplete;
    }
    Integer candidate =
        standbys.findSuccessor(feed -> isEligible(feed, missingCount) && !feed.isOnProbation());
    handoverPlanned =
        candidate != null
            && !health.isImpaired()
            && runtime.isPreferred(candidate, runtime.settings().node());
    if (!handoverPlanned) {
      balancedNanos = runtime.getNanos();
    }
    return runtime.hasReached(balancedNanos + DELAY_NANOS)
        ? standbys.findSuccessor(
            feed -> Objects.equals(feed.getNode(), candidate) && feed.isCaughtUp())
        : null;
  }

  /**
   * B7: returns a standby that lacks fewer imports than this leader but not none, or null. After a
   * restart it is not promotable, and stays so if the origin of those imports is lost. A rebuild
   * copies only from leaders, so it would give up what this standby has.
   */
  private @Nullable Integer findIncompleteSuccessor(long missingCount) {
    return standbys.getFeeds().stream()
        .filter(feed -> feed.isCurrent() && isEligible(feed, missingCount - 1))
        .filter(feed -> !isEligible(feed, 0) && isAnotherSiteRebuilding())
        .map(StandbyFeed::getNode)
        .findFirst()
        .orElse(null);
  }

  private boolean isAnotherSiteRebuilding() {
    Membership membership = replica.state().getMembership();
    return membership.getMember(runtime.getSite()).isServing()
        && membership.members().stream().anyMatch(Member::isRecovering);
  }

  /**
   * Returns true if the standby is healthy and lacks at most {@code maxMissingImportCount} imports.
   * Its count is comparable only from {@code recoveredPosition} on, because before that it has not
   * seen all entries whose imports this leader lacks.
   */
  private boolean isEligible(StandbyFeed feed, long maxMissingImportCount) {
    return feed.isHealthy()
        && feed.findMissingImportCount(recoveredPosition).orElse(Long.MAX_VALUE)
            <= maxMissingImportCount;
  }
}

package io.lineal.core.role;

import io.lineal.core.health.ReplicaHealth;
import io.lineal.core.health.SustainedCondition;
import io.lineal.core.log.StandbyFeed;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Impairment;
import io.lineal.core.message.Message.Handover;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** H2: decides when an impaired leader gives up its epoch, and to whom. */
final class EvacuationPolicy {
  // How long a standby must be healthier than its leader. A fault that both share starts and ends
  // at slightly different times for each, which must not cause a failover.
  private static final long COMPARISON_NANOS = Duration.ofMillis(300).toNanos();
  private static final long STABLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long OVERLOAD_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int SLOWER_DISK_FACTOR = 4;

  private final ReplicaHealth health;
  private final Standbys standbys;
  private final SustainedCondition standbyAdvantage;
  private final SustainedCondition stability;
  private long overloadEndNanos;
  private int minOverloadReadRate;

  /** {@code handover} is null unless the previous leader gave its epoch up. */
  EvacuationPolicy(ReplicaHealth health, Standbys standbys, @Nullable Handover handover) {
    this.health = health;
    this.standbys = standbys;
    this.standbyAdvantage = new SustainedCondition(health.getClock(), COMPARISON_NANOS);
    this.stability = new SustainedCondition(health.getClock(), STABLE_NANOS);
    if (handover != null && handover.cause().concernsStore()) {
      overloadEndNanos = health.getClock().getNanos() + OVERLOAD_TIMEOUT_NANOS;
      minOverloadReadRate = handover.peakReadRate() / SLOWER_DISK_FACTOR;
    }
  }

  /** Returns the standby that should lead at once, or null. Runs once per tick. */
  @Nullable Integer selectSuccessor() {
    if (stability.update(!health.isImpaired())) {
      overloadEndNanos = 0;
    }
    if (health.getImpairment() == Impairment.SITES_UNREACHABLE) {
      // SITES_UNREACHABLE already results from a sustained comparison, so no further wait is
      // needed.
      return standbys.findSuccessor(this::reachesMoreSites);
    }
    Integer successor = mustLeave(health.getImpairment()) ? standbys.findHealthySuccessor() : null;
    return standbyAdvantage.update(successor != null) ? successor : null;
  }

  /** Returns the stable sites of a standby that reaches more than this leader, or 0. */
  int findPeerSites() {
    return standbys.getFeeds().stream()
        .filter(feed -> feed.isSynchronized() && reachesMoreSites(feed))
        .mapToInt(StandbyFeed::getStableSites)
        .findFirst()
        .orElse(0);
  }

  private boolean reachesMoreSites(StandbyFeed feed) {
    return feed.isHealthy() && health.getSiteContacts().isExceededBy(feed.getStableSites());
  }

  /**
   * Returns true if another replica would do better. Until {@code overloadEndNanos}, slowness does
   * not count: the previous leader was slow too, so the cause is the load, which would follow a
   * handover. The exception is a disk that reads far less than the previous leader's did.
   */
  private boolean mustLeave(Impairment impairment) {
    return impairment.isSlowness()
        ? health.getClock().getNanos() >= overloadEndNanos
            || (impairment == Impairment.READS_SLOW
                && health.computePeakReadRate() < minOverloadReadRate)
        : impairment.concernsStore() || impairment == Impairment.QUEUE_UNREACHABLE;
  }
}

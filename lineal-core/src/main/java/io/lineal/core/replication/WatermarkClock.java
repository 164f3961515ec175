package io.lineal.core.replication;

import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;
import java.util.List;

/**
 * W4: the wall time up to which this leader knows every mutation that its site has ordered. Its
 * clock alone does not tell, because a successor may be ordering them. So a barrier confirms each
 * reading, but only while a feed is read at some site: an idle log otherwise stays idle.
 */
public final class WatermarkClock {
  private static final long BARRIER_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long REQUEST_DURATION_NANOS = Duration.ofSeconds(2).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final List<RemoteSite> sites;
  private long requestExpiryNanos;
  private long nextBarrierNanos;
  private long confirmedMillis;

  WatermarkClock(
      ReplicaView replica, CommitLog commitLog, Leadership leadership, List<RemoteSite> sites) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.sites = sites;
    this.requestExpiryNanos = runtime.getNanos();
    this.nextBarrierNanos = runtime.getNanos();
  }

  /** Makes the clocks of all sites advance for a while. */
  public void requestReadings() {
    runtime.ticks().requestTick();
    requestExpiryNanos = runtime.getNanos() + REQUEST_DURATION_NANOS;
  }

  /** Returns the last confirmed reading, or 0 if this epoch has none or the clock was set back. */
  public long getConfirmedMillis() {
    return confirmedMillis <= runtime.scheduler().getWallMillis() ? confirmedMillis : 0;
  }

  boolean isRequestedLocally() {
    return !runtime.hasReached(requestExpiryNanos);
  }

  /**
   * Confirms a reading by a barrier, if one is due. A site that is not admitted confirms none,
   * because it may have a new log, which lacks what the old one ordered (F8).
   */
  void tick() {
    if (isRequested()
        && runtime.hasReached(nextBarrierNanos)
        && leadership.isActive()
        && replica.state().getMembership().getMember(runtime.getSite()).isAdmitted()) {
      nextBarrierNanos = runtime.getNanos() + BARRIER_INTERVAL_NANOS;
      long wallMillis = runtime.scheduler().getWallMillis();
      commitLog.addBarrier(() -> confirmedMillis = wallMillis);
    }
  }

  private boolean isRequested() {
    return isRequestedLocally()
        || sites.stream().anyMatch(site -> site.isReceiving() && site.getStatus().needsWatermark());
  }
}

package io.lineal.core.health;

import io.lineal.core.message.Impairment;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.RecordStore;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** H1: combines what a replica observes of its store, its queue and its peers, across roles. */
public final class ReplicaHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHealth.class);

  /** H6: a steady replica notices a full cache or a stalled write up to 150 ms later. */
  private static final int PERIODS_PER_STORE_CHECK = 4;

  private static final long LEADER_ISOLATION_NANOS = Duration.ofMillis(250).toNanos();

  // A standby learns of another site's new leader later than its own leader does.
  private static final long STANDBY_ISOLATION_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long RECONNECTION_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long QUEUE_OUTAGE_NANOS = Duration.ofSeconds(3).toNanos();

  private final ReplicaRuntime runtime;
  private final PartitionLog log;
  private final RunClock clock;
  private final StoreMonitor storeMonitor;
  private final RecordStore monitoredStore;
  private final SiteContacts siteContacts;
  private final ColdStartMonitor coldStart;
  private final SustainedCondition leaderIsolation;
  private final SustainedCondition standbyIsolation;
  private final SustainedCondition reconnection;
  private final SustainedCondition queueSilence;
  private int peerSites;
  private boolean queueOnlyLate;
  private boolean isolated;
  private Impairment impairment = Impairment.NONE;

  public ReplicaHealth(ReplicaRuntime runtime, RecordStore store, PartitionLog log) {
    this.runtime = runtime;
    this.log = log;
    this.clock = new RunClock(runtime.scheduler());
    this.storeMonitor =
        new StoreMonitor(store, clock, runtime.ticks().getShardReads(), runtime.getSlots());
    this.monitoredStore = new MonitoredStore(store, storeMonitor);
    this.siteContacts = new SiteContacts(runtime, clock);
    this.coldStart = new ColdStartMonitor(runtime);
    this.leaderIsolation = new SustainedCondition(clock, LEADER_ISOLATION_NANOS);
    this.standbyIsolation = new SustainedCondition(clock, STANDBY_ISOLATION_NANOS);
    this.reconnection = new SustainedCondition(clock, RECONNECTION_NANOS);
    this.queueSilence = new SustainedCondition(clock, QUEUE_OUTAGE_NANOS);
  }

  /** Returns the store through which the replica must make its calls. */
  public RecordStore getMonitoredStore() {
    return monitoredStore;
  }

  public RunClock getClock() {
    return clock;
  }

  public SiteContacts getSiteContacts() {
    return siteContacts;
  }

  public ColdStartMonitor getColdStart() {
    return coldStart;
  }

  /** Returns the result of the last tick. */
  public Impairment getImpairment() {
    return impairment;
  }

  public boolean isImpaired() {
    return impairment != Impairment.NONE;
  }

  /**
   * Returns true if the node must not be ready. All nodes share a slow queue, so its silence counts
   * only after 3 s. A leader whose disk is only slow still leads because it has no better standby.
   */
  public boolean preventsReadiness(boolean isLeader) {
    return (isImpaired() && !queueOnlyLate)
        ? !(isLeader && impairment.isSlowness())
        : coldStart.isSlow();
  }

  /** Sets the stable sites of a replica that leads or could lead instead of this one, or 0. */
  public void setPeerSites(int peerSites) {
    this.peerSites = peerSites;
  }

  /** Runs in each period. H6: returns true if a steady replica must tick in it. */
  public boolean poll() {
    if (runtime.ticks().isCheckDue(PERIODS_PER_STORE_CHECK) || storeMonitor.isObserving()) {
      storeMonitor.tick();
    }
    siteContacts.renewContacts();
    return isStoreImpaired() || !log.isMajorityReachable() || siteContacts.needsTick();
  }

  /** Evaluates the replica. {@code roleImpairment} is what only the current role can observe. */
  public void tick(boolean isLeader, Impairment roleImpairment) {
    siteContacts.tick();
    boolean isExceeded = siteContacts.isExceededBy(peerSites);
    if (isExceeded) {
      runtime.ticks().requestTick();
    }
    isolated |= leaderIsolation.update(isExceeded && isLeader);
    isolated |= standbyIsolation.update(isExceeded && !isLeader);
    isolated &= !reconnection.update(!isExceeded);
    boolean isQueueSilent = !log.isMajorityReachable();
    // It is never true for a replica that was impaired before the queue became silent.
    queueOnlyLate =
        !queueSilence.update(isQueueSilent) && isQueueSilent && (queueOnlyLate || !isImpaired());
    if (isQueueSilent) {
      setImpairment(Impairment.QUEUE_UNREACHABLE);
    } else if (storeMonitor.getImpairment() != Impairment.NONE) {
      setImpairment(storeMonitor.getImpairment());
    } else {
      setImpairment(isolated ? Impairment.SITES_UNREACHABLE : roleImpairment);
    }
  }

  /** Returns true if the store is impaired, even if another impairment is reported. */
  public boolean isStoreImpaired() {
    return storeMonitor.getImpairment() != Impairment.NONE;
  }

  /** H2: returns the most reads per second that the disk has recently completed. */
  public int computePeakReadRate() {
    return storeMonitor.computePeakReadRate();
  }

  /** H3: returns true if the disk has recently served a burst of reads in time. */
  public boolean isDiskVerified() {
    return storeMonitor.getReadProbe().hasPassed();
  }

  /** Tests the disk unless it {@link #isDiskVerified}. A failure impairs the replica. */
  public void verifyDisk() {
    if (!isDiskVerified()) {
      storeMonitor.getReadProbe().startBurstIfDue();
    }
  }

  private void setImpairment(Impairment latest) {
    int partition = runtime.settings().partition();
    if (latest == Impairment.NONE && isImpaired()) {
      LOGGER.info("Partition {} is no longer impaired", partition);
    } else if (latest != impairment && !(latest.concernsStore() && impairment.concernsStore())) {
      LOGGER.warn("Partition {} is impaired: {}", partition, latest.getDescription());
    }
    impairment = latest;
  }
}

package io.lineal.core.health;

import io.lineal.core.partition.Host;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.RecordStore;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** H1: combines what a replica observes of its store, its queue and its peers, across roles. */
public final class ReplicaHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHealth.class);

  // Longer than the time between two pings, by which two replicas may notice a cut apart.
  private static final long SITE_COMPARISON_NANOS = Duration.ofMillis(600).toNanos();

  private final Host host;
  private final PartitionLog log;
  private final RunClock clock;
  private final StoreMonitor storeMonitor;
  private final RecordStore monitoredStore;
  private final SiteContacts siteContacts;
  private final SustainedCondition isolation;
  private Impairment impairment = Impairment.NONE;

  public ReplicaHealth(Host host, RecordStore store, PartitionLog log) {
    this.host = host;
    this.log = log;
    this.clock = new RunClock(host.scheduler());
    this.storeMonitor = new StoreMonitor(store, clock, host.getSlots());
    this.monitoredStore = new MonitoredStore(store, storeMonitor);
    this.siteContacts = new SiteContacts(host, clock);
    this.isolation = new SustainedCondition(clock, SITE_COMPARISON_NANOS);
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

  /** Returns the result of the last tick. */
  public Impairment getImpairment() {
    return impairment;
  }

  public boolean isImpaired() {
    return impairment != Impairment.NONE;
  }

  /**
   * Evaluates the replica.
   *
   * @param peerSites the stable sites of a replica that could lead instead of this one, or 0
   * @param roleImpairment what only the current role can observe
   */
  public void tick(int peerSites, Impairment roleImpairment) {
    storeMonitor.tick();
    boolean isIsolated = isolation.update(siteContacts.isExceededBy(peerSites));
    if (!log.isMajorityReachable()) {
      setImpairment(Impairment.QUEUE_UNREACHABLE);
    } else if (storeMonitor.getImpairment() != Impairment.NONE) {
      setImpairment(storeMonitor.getImpairment());
    } else {
      setImpairment(isIsolated ? Impairment.SITES_UNREACHABLE : roleImpairment);
    }
  }

  /** Returns true if the store is impaired, even if another impairment is reported. */
  public boolean isStoreImpaired() {
    return storeMonitor.getImpairment() != Impairment.NONE;
  }

  private void setImpairment(Impairment latest) {
    int partition = host.settings().partition();
    if (latest == Impairment.NONE && isImpaired()) {
      LOGGER.info("Partition {} is no longer impaired", partition);
    } else if (latest != impairment) {
      LOGGER.warn("Partition {} is impaired: {}", partition, latest.getDescription());
    }
    impairment = latest;
  }
}

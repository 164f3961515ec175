package io.lineal.core.replication;

import io.lineal.core.catchup.SourceSite;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.RecoveryStatus;
import io.lineal.core.message.Message.RoundTripProbe;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** What a leader knows of another site's leader, from the last status that it sent. */
public final class RemoteSite implements SourceSite {
  // Longer than a failover at that site, which requests wait out.
  private static final long REACHABILITY_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long LEADER_SEARCH_DELAY_NANOS = Duration.ofMillis(200).toNanos();
  private static final long BROADCAST_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long EPOCH_RETENTION_NANOS = Duration.ofSeconds(10).toNanos();

  /** H6: outlasts the choice of a relay and the wait for a copy, which follow a site's silence. */
  private static final long MAX_SEARCH_NANOS = Duration.ofSeconds(15).toNanos();

  private static final double MIN_CLOCK_RATE = 0.98;
  private static final int UNKNOWN_NODE = -1;

  private final ReplicaRuntime runtime;
  private final CongestionWindow window;
  private final RoundTripMeter roundTripMeter;
  private final PauseDetector pauseDetector;
  private final BulkFlow streamFlow;
  private final BulkFlow copyFlow;
  private final OriginTimeout originTimeout = new OriginTimeout();
  private SiteStatus status;
  private int leaderNode = UNKNOWN_NODE;
  private long statusNanos;

  /** The arrival of {@link #status}, or of the last shard heartbeat that repeats it (H6). */
  private long heardNanos;

  private long contactNanos;
  private long broadcastNanos;
  private boolean statusAwaited;

  /** Only an {@code active} site counts as reachable before its first status. */
  RemoteSite(ReplicaRuntime runtime, int site, boolean active) {
    SequenceVector zero = new SequenceVector();
    this.runtime = runtime;
    this.window = new CongestionWindow(runtime::getNanos, runtime.settings().partitionCount());
    this.roundTripMeter = new RoundTripMeter(runtime, window);
    this.pauseDetector =
        new PauseDetector(runtime.scheduler().getDeadlineClock(), runtime.getNanos());
    this.streamFlow = new BulkFlow(runtime::getNanos, window);
    this.copyFlow = new BulkFlow(runtime::getNanos, window);
    this.status =
        new SiteStatus(
            site,
            0,
            0,
            0,
            false,
            zero,
            zero,
            zero,
            zero,
            zero,
            0,
            zero,
            false,
            false,
            false,
            Membership.createInitial(
                runtime.settings().partition(), runtime.settings().configuredSites()),
            new RecoveryStatus(SiteSet.EMPTY, false, false, zero, zero, zero),
            new RoundTripProbe(0, 0, 0, 0));
    this.statusNanos = runtime.getNanos() - (active ? 0 : REACHABILITY_TIMEOUT_NANOS);
    this.heardNanos = statusNanos;
    this.contactNanos = statusNanos;
    this.broadcastNanos = statusNanos;
  }

  @Override
  public int getSite() {
    return status.site();
  }

  /** Returns the epoch of the site's leader, or 0 before the first status. */
  public long getEpoch() {
    return status.epoch();
  }

  /** F6: returns false once messages have failed for a while in either direction. */
  @Override
  public boolean isReachable() {
    return !runtime.hasReached(contactNanos + REACHABILITY_TIMEOUT_NANOS);
  }

  OriginTimeout getOriginTimeout() {
    return originTimeout;
  }

  public boolean hasApplied(int origin, long sequence) {
    return status.cursor().covers(origin, sequence);
  }

  /**
   * Returns true if the site counts for a multi-site write (T5). One that is new, leaving or
   * inactive does not, because its data may be gone when a rebuild needs it.
   */
  public boolean acknowledgesWrites() {
    return !getMember().isNew() && !getMember().isLeaving() && getMember().isActive();
  }

  /** Returns the last sequence that the site has reported of itself. */
  public long getLastSequence() {
    return status.cursor().get(getSite());
  }

  /** Returns the membership that the site has committed. */
  public Membership getMembership() {
    return status.membership();
  }

  public Member getMember() {
    return getMembership().getMember(getSite());
  }

  /** Returns what the site has ordered and imported, as of its last status. */
  public SequenceVector getAppended() {
    return status.appended();
  }

  /** W4: returns the site's last reading of its {@link WatermarkClock}, or 0. */
  public long getConfirmedMillis() {
    return status.confirmedMillis();
  }

  /**
   * T2: converts {@code deadlineNanos} to the deadline clock of the site's leader, rounding early.
   * The status's age is monotonic time, which a step of the wall clock cannot inflate.
   */
  public long toRemoteNanos(long deadlineNanos) {
    long ageNanos = getStatusAgeNanos();
    long remainingNanos = deadlineNanos - runtime.getDeadlineClockNanos();
    return status.clockNanos() + (long) ((ageNanos + remainingNanos) * MIN_CLOCK_RATE);
  }

  /** Sends {@code message} to the site's leader, which must be known. */
  public void send(Message message) {
    runtime.send(leaderNode, message);
  }

  /** Like {@link ReplicaRuntime#hasCallCapacity}, for the site's leader, which must be known. */
  public boolean hasCallCapacity(int byteCount) {
    return runtime.hasCallCapacity(leaderNode, byteCount);
  }

  /** Returns the flow of the batches that are sent to the site. */
  BulkFlow getStreamFlow() {
    return streamFlow;
  }

  @Override
  public int reservePage(int maxBytes, long inFlightBytes, int excessBytes) {
    if (!copyFlow.requestCapacity(inFlightBytes)) {
      return 0;
    }
    int pageBytes = Math.min(copyFlow.getMessageBytes(), maxBytes);
    copyFlow.recordMessage(pageBytes + (long) excessBytes, inFlightBytes);
    return pageBytes;
  }

  void recordServedPage(int byteCount) {
    window.recordServedPage(byteCount);
  }

  RoundTripMeter getRoundTripMeter() {
    return roundTripMeter;
  }

  PauseDetector getPauseDetector() {
    return pauseDetector;
  }

  void tick() {
    originTimeout.tick(runtime.getNanos(), isReachable());
    if (isReachable()) {
      window.tick();
    } else {
      window.reset();
    }
  }

  @Override
  public SiteStatus getStatus() {
    return status;
  }

  @Override
  public int getLeaderNode() {
    return leaderNode;
  }

  /** Returns the moving average of the round trip of statuses, or 0 before the first one. */
  public long getRoundTripNanos() {
    return roundTripMeter.getAverageNanos();
  }

  /** Returns the time since the site's leader last showed that it runs. */
  public long getSilenceNanos() {
    return runtime.getNanos() - heardNanos;
  }

  long getStatusAgeNanos() {
    return runtime.getNanos() - statusNanos;
  }

  /** H6: counts a heartbeat of the leader's shard as a repetition of its last status. */
  void renewContact() {
    heardNanos = runtime.ticks().renewContact(leaderNode, statusNanos, heardNanos);
    if (status.receiving() && heardNanos != statusNanos) {
      contactNanos = heardNanos;
    }
  }

  /** H6: returns true if the site has fallen silent, or has just ended a silence. */
  boolean needsTick() {
    long silenceNanos = getSilenceNanos();
    return silenceNanos > LEADER_SEARCH_DELAY_NANOS
        && (silenceNanos < MAX_SEARCH_NANOS || isSteady());
  }

  /** H6: returns true if the site's leader sends a status only once a second, or on request. */
  boolean isSteady() {
    return runtime.ticks().isPeerSteady(leaderNode, LEADER_SEARCH_DELAY_NANOS);
  }

  /** H6: returns for how long a status may have been held back, unless it was awaited. */
  long getStatusDelayNanos() {
    return heardNanos - statusNanos;
  }

  /** H6: makes a status arrive as soon as from a leader that is not steady. */
  void awaitStatus() {
    statusAwaited = true;
  }

  boolean isStatusAwaited() {
    return statusAwaited;
  }

  /** Follows this site's status, whose probe the reply then echoes at once. */
  void requestStatusIfAwaited() {
    if (statusAwaited && isSteady()) {
      send(new Message.StatusRequest(runtime.getSite()));
    }
    statusAwaited = false;
  }

  public boolean isReceiving() {
    return getSilenceNanos() < REACHABILITY_TIMEOUT_NANOS;
  }

  /**
   * Returns false, and keeps the previous status, if {@code latest} is not newer. After a long
   * silence any status counts, as it does for a new leader of this site, because a site that starts
   * on earlier copies of its disks repeats its epochs (F12).
   */
  boolean update(int node, SiteStatus latest) {
    boolean isOlder =
        latest.epoch() < status.epoch()
            || (latest.epoch() == status.epoch() && latest.clockNanos() - status.clockNanos() < 0);
    if (isOlder && getSilenceNanos() < EPOCH_RETENTION_NANOS) {
      return false;
    }
    if (!isReceiving()
        || latest.catchingUp()
        || latest.needsWatermark()
        || latest.needsCheckpoint()) {
      runtime.ticks().requestTick();
    }
    status = latest;
    leaderNode = node;
    statusNanos = runtime.getNanos();
    heardNanos = statusNanos;
    if (latest.receiving()) {
      contactNanos = statusNanos;
    }
    return true;
  }

  /** Starts from a status that arrived before this epoch. */
  void initialize(StatusInbox.Item item) {
    status = item.status();
    leaderNode = item.node();
    statusNanos = item.receivedNanos();
    heardNanos = runtime.ticks().renewContact(leaderNode, statusNanos, statusNanos);
  }

  /**
   * Sends to every replica of the site if its leader is silent, and now and then for their {@link
   * StatusInbox}. Otherwise sends to the leader.
   */
  void sendStatus(SiteStatus ownStatus) {
    if (leaderNode == UNKNOWN_NODE
        || getSilenceNanos() > LEADER_SEARCH_DELAY_NANOS
        || runtime.hasReached(broadcastNanos + BROADCAST_INTERVAL_NANOS)) {
      broadcastNanos = runtime.getNanos();
      runtime.broadcast(getSite(), ownStatus);
    } else {
      send(ownStatus);
    }
  }

  /** Returns the IDs of those {@code sites} that serve, the reachable ones first. */
  public static List<Integer> listServingSites(List<RemoteSite> sites) {
    return sites.stream()
        .filter(site -> site.getMember().isServing())
        .sorted(Comparator.comparing(site -> !site.isReachable()))
        .map(RemoteSite::getSite)
        .toList();
  }
}

package io.lineal.core.partition;

import static io.lineal.core.message.ClockReading.UNKNOWN;

import io.lineal.core.message.ClockReading;
import io.lineal.core.spi.Scheduler;
import io.lineal.protocol.RecordFormat;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * E4, E5: the time against which a replica expires records. It is the wall clock, unless the median
 * of the replica's and its peers' clocks differs from that. By itself it never runs faster than
 * twice the monotonic clock, so even a step of every wall clock deletes nothing at once.
 *
 * <p>A new clock is <em>untrusted</em>, until it has adopted a peer's trusted one or most sites
 * agree on the time. A wall clock that awaits its time daemon has no vote.
 */
public final class ExpiryClock {
  /** A wall clock that is wrong by no more than this is used as it is. */
  public static final long TOLERANCE_MILLIS = Duration.ofSeconds(2).toMillis();

  static final int MAX_RATE = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(ExpiryClock.class);
  private static final double MIN_RATE = 0.9;

  /** How long a majority of wall clocks waits for a peer that may have a trusted clock. */
  private static final long PEER_WAIT_MILLIS = Duration.ofSeconds(5).toMillis();

  /** The time for another site's status (1 s if it is steady), the next ping, and its pong. */
  private static final long FIRST_READING_MILLIS = Duration.ofSeconds(3).toMillis();

  /** A clock this far behind the deletion limit is wrong, even after days of drift in the limit. */
  private static final long MAX_BEHIND_LIMIT_MILLIS = Duration.ofMinutes(1).toMillis();

  /** An ordinary restart leaves the deletion limit no further behind the clock than this. */
  private static final long MAX_RESTART_LAG_MILLIS = Duration.ofMinutes(5).toMillis();

  private final Scheduler scheduler;
  private final long startNanos;
  private final long startWallMillis;
  private final PeerClocks peers = new PeerClocks();
  private final DeletionLimit deletionLimit = new DeletionLimit();

  /** The median, followed at between {@link #MIN_RATE} and {@link #MAX_RATE}, at the last tick. */
  private long slewedMillis;

  private long tickUptimeMillis;
  private long peerWaitEndMillis = PEER_WAIT_MILLIS;
  private boolean trusted;
  private boolean reportedDifference;
  private boolean hasOtherSites;
  private boolean wasAwaitingSync;

  public ExpiryClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.startNanos = scheduler.getNanos();
    this.startWallMillis = scheduler.getExpiryWallMillis();
    this.slewedMillis = startWallMillis;
    this.wasAwaitingSync = scheduler.isWallClockAwaitingSync();
  }

  /** Returns true if {@code record} has an expiry time that this clock has reached. */
  public boolean isExpired(byte[] record) {
    return RecordFormat.hasExpiry(record, 0)
        && RecordFormat.getExpiryMillis(record, 0) <= getEarliestMillis();
  }

  /** Returns the lower estimate of the current time, up to which records have expired. */
  public long getEarliestMillis() {
    return limitStep(
        computeLowerMedian(), slewedMillis + MAX_RATE * (getUptimeMillis() - tickUptimeMillis));
  }

  /** Returns the upper estimate of the current time, at which a time to live starts. */
  public long getLatestMillis() {
    long medianMillis = computeUpperMedian();
    long latestMillis = Math.max(medianMillis, getSlewedMillis() - TOLERANCE_MILLIS);
    if (trusted || !deletionLimit.isKnown()) {
      return latestMillis;
    }
    long passedMillis = deletionLimit.extrapolate(getUptimeMillis(), /* rate= */ 1);
    return passedMillis > medianMillis + TOLERANCE_MILLIS
        ? Math.max(passedMillis, latestMillis)
        : latestMillis;
  }

  /**
   * E6: returns the time up to which a leader may delete what no request asks for, or {@link
   * ClockReading#UNKNOWN}. A leader has read its log, so if that had no limit, it starts one.
   */
  public long getDeletionLimitMillis() {
    if (!deletionLimit.isKnown() && (trusted || getUptimeMillis() >= PEER_WAIT_MILLIS)) {
      // The slewed time omits a backward step, after which the limit would lag for an hour.
      long startMillis = trusted ? getSlewedMillis() : getEarliestMillis();
      deletionLimit.startAt(startMillis, trusted, getUptimeMillis());
    }
    int rate = trusted ? MAX_RATE : 1;
    return deletionLimit.isKnown()
        ? limitStep(getEarliestMillis(), deletionLimit.extrapolate(getUptimeMillis(), rate))
        : UNKNOWN;
  }

  /**
   * E6: returns true if a request may have a record with {@code expiryMillis} deleted. An untrusted
   * clock can be wrong about how long the outage was, but has measured the time since. A wall clock
   * that awaits its time daemon does not even tell which records the start preceded.
   */
  public boolean mayDeleteOnRequest(long expiryMillis) {
    return trusted
        || (expiryMillis > startWallMillis && !scheduler.isWallClockAwaitingSync())
        || expiryMillis <= getDeletionLimitMillis();
  }

  /**
   * E6: returns true if a read is to hide a record with {@code expiryMillis}, and not delete it.
   * The record has expired only if the cluster was down for long, and clocks that are all ahead
   * give the same impression.
   */
  public boolean keepsRecordOnRead(long expiryMillis) {
    long nowMillis = getEarliestMillis();
    long limitMillis = getDeletionLimitMillis();
    return trusted
        && nowMillis - limitMillis > MAX_RESTART_LAG_MILLIS
        && expiryMillis > limitMillis
        && expiryMillis <= nowMillis - getUptimeMillis();
  }

  /**
   * Returns the time for a new entry. It does not slew, because a replay takes the intervals
   * between entries for real time (T1).
   */
  public long getEntryMillis() {
    return trusted
        ? computeLowerMedian()
        : Math.max(computeLowerMedian(), deletionLimit.getMillis());
  }

  /** Returns the deletion limit for an entry or a checkpoint. */
  public long getStoredLimitMillis() {
    return deletionLimit.getStoredMillis();
  }

  /** Takes the result of {@link #getStoredLimitMillis} of another process. */
  public void addStoredLimit(long millis) {
    deletionLimit.raiseTo(millis, getUptimeMillis());
  }

  public void setHasOtherSites(boolean hasOtherSites) {
    this.hasOtherSites = hasOtherSites;
  }

  public boolean isTrusted() {
    return trusted;
  }

  /** E4: returns true while a new clock awaits the peers' readings, which may contradict it. */
  public boolean isAwaitingPeers() {
    return !trusted && getUptimeMillis() < peerWaitEndMillis;
  }

  /** Runs in each tick until the replica is readable, which can take longer than the peer wait. */
  public void extendPeerWait() {
    peerWaitEndMillis = Math.max(peerWaitEndMillis, getUptimeMillis() + FIRST_READING_MILLIS);
  }

  public ClockReading createReading() {
    return new ClockReading(
        scheduler.isWallClockAwaitingSync() ? UNKNOWN : scheduler.getExpiryWallMillis(),
        trusted ? getSlewedMillis() : UNKNOWN,
        getStoredLimitMillis());
  }

  /**
   * Adds a reading that was requested at {@code requestNanos}.
   *
   * @param peer a node of this replica's site if {@code isLocal}, and otherwise a site
   */
  public void addReading(boolean isLocal, int peer, ClockReading reading, long requestNanos) {
    long roundTripMillis = getMillisSince(requestNanos);
    if (roundTripMillis < 0 || roundTripMillis > TOLERANCE_MILLIS / 2) {
      return;
    }
    long uptimeMillis = getUptimeMillis();
    peers.addReading(isLocal, peer, reading, uptimeMillis);
    peers.selectVotes(scheduler.getExpiryWallMillis() - uptimeMillis);
    addStoredLimit(reading.deletionLimitMillis());
    peers.findTrustedOffset().ifPresent(offset -> followPeer(uptimeMillis + offset));
  }

  /**
   * A new clock adopts {@code peerMillis}. A trusted one that has missed some time, as in a
   * suspension, steps as far as both that and its wall clock, or the median, vouch for.
   */
  private void followPeer(long peerMillis) {
    long ownMillis = getSlewedMillis();
    long medianMillis = computeLowerMedian();
    long agreedMillis =
        Math.clamp(
            ownMillis, Math.min(peerMillis, medianMillis), Math.max(peerMillis, medianMillis));
    long reachedMillis = Math.min(peerMillis, scheduler.getExpiryWallMillis());
    if (!trusted) {
      trustTime(peerMillis);
    } else if (reachedMillis > ownMillis + TOLERANCE_MILLIS) {
      peers.clear(); // The uptime has missed the same time as this clock.
      trustTime(reachedMillis);
    } else if (!PeerClocks.isNear(agreedMillis, ownMillis)) {
      trustTime(agreedMillis);
    }
  }

  /**
   * Trusts a time on which most sites agree, or most replicas if there is only one site. Of two
   * medians, it trusts the upper if the log shows that the lower is wrong.
   */
  public void trustMajorityTime(int otherSiteCount, int localPeerCount) {
    long uptimeMillis = getUptimeMillis();
    if (trusted
        || (peers.getPeerCount() < otherSiteCount + localPeerCount
            && uptimeMillis < PEER_WAIT_MILLIS)) {
      return;
    }
    long medianMillis = computeLowerMedian();
    boolean countsSites = otherSiteCount > 0;
    long agreeingPeerCount = peers.countAgreeing(countsSites, medianMillis - uptimeMillis);
    long agreeingCount =
        agreeingPeerCount
            + (!scheduler.isWallClockAwaitingSync()
                    && PeerClocks.mayAgree(medianMillis, scheduler.getExpiryWallMillis())
                ? 1
                : 0);
    if (2 * agreeingCount > 1 + (countsSites ? otherSiteCount : localPeerCount)) {
      // E5: a step that no peer and no time daemon supports is slewed.
      trustTime(
          agreeingPeerCount > 0 || wasAwaitingSync
              ? medianMillis
              : Math.max(getEarliestMillis(), getSlewedMillis()));
    } else if (isBehindLimit(medianMillis) && !isBehindLimit(computeUpperMedian())) {
      trustTime(computeUpperMedian());
    }
  }

  private boolean isBehindLimit(long millis) {
    return getStoredLimitMillis() != UNKNOWN
        && millis < getStoredLimitMillis() - MAX_BEHIND_LIMIT_MILLIS;
  }

  private void trustTime(long millis) {
    trusted = true;
    slewedMillis = millis;
    tickUptimeMillis = getUptimeMillis();
  }

  public void tick() {
    long elapsedMillis = getUptimeMillis() - tickUptimeMillis;
    long medianMillis = computeLowerMedian();
    boolean isAwaitingSync = scheduler.isWallClockAwaitingSync();
    if (!trusted && (isAwaitingSync || wasAwaitingSync)) {
      // The time so far is from a wall clock without a vote, so there is nothing to slew from.
      slewedMillis = medianMillis - elapsedMillis;
    }
    wasAwaitingSync = isAwaitingSync;
    slewedMillis =
        Math.clamp(
            medianMillis,
            slewedMillis + (long) (MIN_RATE * elapsedMillis),
            slewedMillis + MAX_RATE * elapsedMillis);
    tickUptimeMillis += elapsedMillis;
    deletionLimit.follow(slewedMillis, trusted, tickUptimeMillis);
    if (!trusted) {
      // A wall clock that was behind at the start may be corrected up to the limit at once.
      slewedMillis = Math.max(slewedMillis, Math.min(medianMillis, deletionLimit.getMillis()));
    }
    reportDifference(scheduler.getExpiryWallMillis() - slewedMillis);
  }

  private void reportDifference(long differenceMillis) {
    if (Math.abs(differenceMillis) <= TOLERANCE_MILLIS) {
      reportedDifference = false;
    } else if (!reportedDifference && Math.abs(differenceMillis) > 2 * TOLERANCE_MILLIS) {
      reportedDifference = true;
      LOGGER.warn(
          "The wall clock differs by {} ms from the time at which records expire; check the"
              + " clocks of all storage nodes",
          differenceMillis);
    }
  }

  /** A larger step gets no tolerance, or that much of every time to live would end at once. */
  private static long limitStep(long millis, long limitMillis) {
    return millis <= limitMillis + TOLERANCE_MILLIS ? millis : limitMillis;
  }

  private long getSlewedMillis() {
    return slewedMillis + getUptimeMillis() - tickUptimeMillis;
  }

  private long getUptimeMillis() {
    return getMillisSince(startNanos);
  }

  private long getMillisSince(long nanos) {
    return Duration.ofNanos(scheduler.getNanos() - nanos).toMillis();
  }

  private long computeLowerMedian() {
    return computeMedian(Long.MIN_VALUE);
  }

  private long computeUpperMedian() {
    return computeMedian(Long.MAX_VALUE);
  }

  /** Of two medians, a trusted clock takes the time so far, and another {@code boundMillis}. */
  private long computeMedian(long boundMillis) {
    if (trusted && hasOtherSites && !peers.hasReadOtherSite()) {
      // After a start during a cut, only the adopted time has the other sites' votes in it. The
      // wall clocks of this site may all be wrong.
      long wallMillis = scheduler.getExpiryWallMillis();
      return PeerClocks.isNear(wallMillis, getSlewedMillis()) ? wallMillis : getSlewedMillis();
    }
    return peers.computeMedian(
        trusted ? getSlewedMillis() : boundMillis, getOwnVoteMillis(), getUptimeMillis());
  }

  /** Returns the wall clock or, while that has no vote, a time that changes no median. */
  private long getOwnVoteMillis() {
    if (!scheduler.isWallClockAwaitingSync()) {
      return scheduler.getExpiryWallMillis();
    }
    OptionalLong offset = peers.findMedianOffset();
    if (offset.isPresent()) {
      return getUptimeMillis() + offset.getAsLong();
    }
    return trusted ? getSlewedMillis() : scheduler.getExpiryWallMillis();
  }
}

package io.lineal.core.partition;

import io.lineal.core.spi.Scheduler;
import io.lineal.protocol.RecordFormat;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * E4, E5: the time against which a replica expires records. It is the wall clock, unless the median
 * of the replica's and its peers' clocks differs from that. It never runs faster than twice the
 * monotonic clock, so even a step of every wall clock deletes nothing at once.
 */
public final class ExpiryClock {
  /** A wall clock that is wrong by no more than this is used as it is. */
  public static final long TOLERANCE_MILLIS = Duration.ofSeconds(2).toMillis();

  private static final Logger LOGGER = LoggerFactory.getLogger(ExpiryClock.class);
  private static final long PEER_TIMEOUT_MILLIS = Duration.ofSeconds(30).toMillis();
  private static final double MIN_RATE = 0.9;
  private static final int MAX_RATE = 2;

  private final Scheduler scheduler;
  private final long startNanos;
  private final Map<Integer, Reading> readingsByNode = new HashMap<>();

  /** The peers' wall clocks minus the uptime, in ascending order. */
  private long[] peerOffsets = {};

  /** The median, followed at between {@link #MIN_RATE} and {@link #MAX_RATE}, at the last tick. */
  private long slewedMillis;

  private long tickUptimeMillis;
  private boolean hasAgreedWithPeers;
  private boolean reportedDifference;

  private record Reading(long wallMillis, long uptimeMillis) {}

  public ExpiryClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.startNanos = scheduler.getNanos();
    this.slewedMillis = scheduler.getExpiryWallMillis();
  }

  /** Returns true if {@code record} has an expiry time that this clock has reached. */
  public boolean isExpired(byte[] record) {
    return RecordFormat.hasExpiry(record, 0)
        && RecordFormat.getExpiryMillis(record, 0) <= getEarliestMillis();
  }

  /** Returns the lower estimate of the current time, up to which records have expired. */
  public long getEarliestMillis() {
    long limitMillis = slewedMillis + MAX_RATE * (getUptimeMillis() - tickUptimeMillis);
    long medianMillis = computeLowerMedian();
    // A larger step gets no tolerance, or that much of every time to live would end at once.
    return medianMillis <= limitMillis + TOLERANCE_MILLIS ? medianMillis : limitMillis;
  }

  /** Returns the upper estimate of the current time, at which a time to live starts. */
  public long getLatestMillis() {
    long limitMillis = slewedMillis + getUptimeMillis() - tickUptimeMillis;
    return Math.max(computeUpperMedian(), limitMillis - TOLERANCE_MILLIS);
  }

  /** Returns false while a process that may have started with a wrong clock waits for a peer's. */
  public boolean isVerified() {
    return peerOffsets.length > 0 || getUptimeMillis() >= PEER_TIMEOUT_MILLIS;
  }

  /** Adds the wall clock of {@code node}, which was requested at {@code requestNanos}. */
  public void addReading(int node, long wallMillis, long requestNanos) {
    long roundTripMillis = getMillisSince(requestNanos);
    if (roundTripMillis < 0 || roundTripMillis > TOLERANCE_MILLIS / 2) {
      return;
    }
    long uptimeMillis = getUptimeMillis();
    readingsByNode.put(node, new Reading(wallMillis, uptimeMillis));
    // Only a new reading removes old ones, so a replica that is cut off keeps its last ones.
    readingsByNode.values().removeIf(old -> uptimeMillis - old.uptimeMillis > PEER_TIMEOUT_MILLIS);
    peerOffsets =
        readingsByNode.values().stream()
            .mapToLong(reading -> reading.wallMillis - reading.uptimeMillis)
            .sorted()
            .toArray();
    // The first agreement corrects a clock that was wrong when the process started.
    if (!hasAgreedWithPeers && computeUpperMedian() - computeLowerMedian() <= TOLERANCE_MILLIS) {
      hasAgreedWithPeers = true;
      slewedMillis = computeLowerMedian();
      tickUptimeMillis = uptimeMillis;
    }
  }

  public void tick() {
    long elapsedMillis = getUptimeMillis() - tickUptimeMillis;
    slewedMillis =
        Math.clamp(
            computeLowerMedian(),
            slewedMillis + (long) (MIN_RATE * elapsedMillis),
            slewedMillis + MAX_RATE * elapsedMillis);
    tickUptimeMillis += elapsedMillis;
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

  /**
   * An even number of clocks has two medians. The time so far decides between them, or, while that
   * is unconfirmed, the one that is nearer to {@code preferredMillis} counts.
   */
  private long computeMedian(long preferredMillis) {
    long ownMillis = scheduler.getExpiryWallMillis();
    long uptimeMillis = getUptimeMillis();
    return Math.clamp(
        hasAgreedWithPeers ? slewedMillis + uptimeMillis - tickUptimeMillis : preferredMillis,
        selectClock(peerOffsets.length / 2, ownMillis, uptimeMillis),
        selectClock((peerOffsets.length + 1) / 2, ownMillis, uptimeMillis));
  }

  /** Returns the clock at {@code index} in the ascending order of the peers' and the own one. */
  private long selectClock(int index, long ownMillis, long uptimeMillis) {
    long selectedMillis =
        Math.clamp(
            ownMillis,
            index == 0 ? Long.MIN_VALUE : uptimeMillis + peerOffsets[index - 1],
            index == peerOffsets.length ? Long.MAX_VALUE : uptimeMillis + peerOffsets[index]);
    return Math.abs(selectedMillis - ownMillis) <= TOLERANCE_MILLIS ? ownMillis : selectedMillis;
  }
}

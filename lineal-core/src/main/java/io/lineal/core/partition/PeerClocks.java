package io.lineal.core.partition;

import static io.lineal.core.partition.ExpiryClock.TOLERANCE_MILLIS;

import io.lineal.core.message.ClockReading;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * E4: the recent readings of the clocks of a replica's peers. The nodes of a site share a time
 * server and a power supply, so they are often wrong together, and a site has one vote.
 */
final class PeerClocks {
  private static final long TIMEOUT_MILLIS = Duration.ofSeconds(30).toMillis();

  private final Map<Integer, Sample> samplesByOtherSite = new HashMap<>();
  private final Map<Integer, Sample> samplesByLocalNode = new HashMap<>();

  /** The wall clocks that vote, minus the uptime, in ascending order. */
  private long[] offsets = {};

  private boolean hasReadOtherSite;

  private record Sample(ClockReading reading, long uptimeMillis) {
    boolean hasWallClock() {
      return reading.wallMillis() != ClockReading.UNKNOWN;
    }

    long getWallOffset() {
      return reading.wallMillis() - uptimeMillis;
    }
  }

  /** {@code peer} is a node of this replica's site if {@code isLocal}, and otherwise a site. */
  void addReading(boolean isLocal, int peer, ClockReading reading, long uptimeMillis) {
    (isLocal ? samplesByLocalNode : samplesByOtherSite)
        .put(peer, new Sample(reading, uptimeMillis));
    // A replica that is cut off keeps the last readings of the other sites.
    if (!isLocal) {
      hasReadOtherSite |= reading.wallMillis() != ClockReading.UNKNOWN;
      samplesByOtherSite.values().removeIf(old -> uptimeMillis - old.uptimeMillis > TIMEOUT_MILLIS);
    }
    samplesByLocalNode.values().removeIf(old -> uptimeMillis - old.uptimeMillis > TIMEOUT_MILLIS);
  }

  /** Forgets all readings, whose age the uptime no longer tells. */
  void clear() {
    samplesByOtherSite.clear();
    samplesByLocalNode.clear();
    offsets = new long[0];
    hasReadOtherSite = false;
  }

  /** Beside another site, a local peer votes only if it contradicts {@code ownOffset}. */
  void selectVotes(long ownOffset) {
    long[] votes = new long[getPeerCount()];
    int count = 0;
    for (Sample sample : samplesByOtherSite.values()) {
      if (sample.hasWallClock()) {
        votes[count++] = sample.getWallOffset();
      }
    }
    for (Sample sample : samplesByLocalNode.values()) {
      if (sample.hasWallClock()
          && (samplesByOtherSite.isEmpty() || !isNear(sample.getWallOffset(), ownOffset))) {
        votes[count++] = sample.getWallOffset();
      }
    }
    offsets = count == votes.length ? votes : Arrays.copyOf(votes, count);
    Arrays.sort(offsets);
  }

  boolean hasReadOtherSite() {
    return hasReadOtherSite;
  }

  int getPeerCount() {
    return samplesByOtherSite.size() + samplesByLocalNode.size();
  }

  /** Counts the other sites, or else the local peers, whose wall clock has {@code offset}. */
  long countAgreeing(boolean countsSites, long offset) {
    return listWallOffsets(countsSites ? samplesByOtherSite : samplesByLocalNode)
        .filter(peerOffset -> mayAgree(peerOffset, offset))
        .count();
  }

  /** Returns the lower median of the votes, minus the uptime. */
  OptionalLong findMedianOffset() {
    return offsets.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(offsets[(offsets.length - 1) / 2]);
  }

  /** Returns the latest of the peers' trusted expiry clocks, minus the uptime. */
  OptionalLong findTrustedOffset() {
    long offset =
        Math.max(findTrustedOffset(samplesByOtherSite), findTrustedOffset(samplesByLocalNode));
    return offset == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(offset);
  }

  /** Runs for every status, so it uses no stream. Returns {@code Long.MIN_VALUE} for none. */
  private static long findTrustedOffset(Map<Integer, Sample> samples) {
    long offset = Long.MIN_VALUE;
    for (Sample sample : samples.values()) {
      if (sample.reading.trustedMillis() != ClockReading.UNKNOWN) {
        offset = Math.max(offset, sample.reading.trustedMillis() - sample.uptimeMillis);
      }
    }
    return offset;
  }

  /**
   * Returns the median of the votes and {@code ownMillis}. An even number of clocks has two
   * medians, and the result is then the time between them that is nearest to {@code
   * preferredMillis}.
   */
  long computeMedian(long preferredMillis, long ownMillis, long uptimeMillis) {
    return Math.clamp(
        preferredMillis,
        selectClock(offsets.length / 2, ownMillis, uptimeMillis),
        selectClock((offsets.length + 1) / 2, ownMillis, uptimeMillis));
  }

  /** Returns the clock at {@code index} in the ascending order of the votes and the own one. */
  private long selectClock(int index, long ownMillis, long uptimeMillis) {
    long selectedMillis =
        Math.clamp(
            ownMillis,
            index == 0 ? Long.MIN_VALUE : uptimeMillis + offsets[index - 1],
            index == offsets.length ? Long.MAX_VALUE : uptimeMillis + offsets[index]);
    return isNear(selectedMillis, ownMillis) ? ownMillis : selectedMillis;
  }

  private static LongStream listWallOffsets(Map<Integer, Sample> samples) {
    return samples.values().stream().filter(Sample::hasWallClock).mapToLong(Sample::getWallOffset);
  }

  /** Two clocks can err in opposite directions. */
  static boolean mayAgree(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= 2 * TOLERANCE_MILLIS;
  }

  static boolean isNear(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= TOLERANCE_MILLIS;
  }
}

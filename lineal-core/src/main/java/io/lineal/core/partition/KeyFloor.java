package io.lineal.core.partition;

import static io.lineal.protocol.IdempotencyStamp.MAX_AHEAD_MILLIS;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.KeyedWrite;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Status;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * T8: the <b>key floor</b> is a creation time above which a master has the result of every
 * idempotency key that was used on its records. It never falls. This class also computes the floor
 * for a replica that gets records without their results (T9).
 */
public final class KeyFloor {
  /** Allows for the difference between the expiry clocks of two sites. */
  private static final long CLOCK_MARGIN_MILLIS = 3000;

  private static final long MAX_REJECTION_AHEAD_MILLIS = Duration.ofMinutes(10).toMillis();

  /** By site, the latest creation time that this replica has seen among that site's results. */
  private final SequenceVector newestMillisBySite = new SequenceVector();

  private long floorMillis;
  private long newestRejectionMillis;
  private long newestAbsentRejectionMillis;
  private boolean hasRecordedWrite;

  public long getMillis() {
    return floorMillis;
  }

  void raiseTo(long millis) {
    floorMillis = Math.max(floorMillis, millis);
  }

  boolean isUnused() {
    return floorMillis == 0 && !hasRecordedWrite;
  }

  /** Notes that {@code masterSite} has the result {@code write}. */
  void recordWrite(int masterSite, KeyedWrite write) {
    hasRecordedWrite = true;
    if (!newestMillisBySite.covers(masterSite, write.getCreatedMillis())) {
      newestMillisBySite.set(masterSite, write.getCreatedMillis());
    }
  }

  /** Notes {@code write} if it took no version. A leader does so as soon as it has ordered it. */
  public void recordRejection(KeyedWrite write) {
    if (write.getStatus() != Status.OK) {
      newestRejectionMillis = Math.max(newestRejectionMillis, write.getCreatedMillis());
      if (!write.isPresent()) {
        newestAbsentRejectionMillis =
            Math.max(newestAbsentRejectionMillis, write.getCreatedMillis());
      }
    }
  }

  /**
   * Stops covering the rejections from before a large backward step of the clock. As a floor they
   * would refuse every new key for that long. Such a write can still be applied only once.
   */
  void limitRejections(long nowMillis) {
    if (newestRejectionMillis > nowMillis + MAX_REJECTION_AHEAD_MILLIS) {
      newestRejectionMillis = nowMillis;
      newestAbsentRejectionMillis = Math.min(newestAbsentRejectionMillis, nowMillis);
    }
  }

  /** For a standby's copy, which omits the unchanged records and so their rejections. */
  public long computeForLocalCopy() {
    return Math.max(floorMillis, newestRejectionMillis);
  }

  /** For the next master of an insert record, which gets nothing about the absent keys. */
  public long computeForInsertMove() {
    return Math.max(floorMillis, newestAbsentRejectionMillis);
  }

  /** G3: for a release of {@code site}'s tombstones that were written by {@code writtenMillis}. */
  public long computeForRelease(int site, long writtenMillis) {
    long newestMillis = Math.max(newestMillisBySite.get(site), newestRejectionMillis);
    return Math.max(
        computeForInsertMove(),
        Math.min(newestMillis, writtenMillis + MAX_AHEAD_MILLIS + CLOCK_MARGIN_MILLIS));
  }

  /** For the heirs of the sites that have lost their data. Every survivor contributes one. */
  public long computeForLostSites(Membership membership) {
    long millis = 0;
    for (int site = 0; site < newestMillisBySite.getSiteCount(); site++) {
      if (!membership.getMember(site).isServing()) {
        millis = Math.max(millis, newestMillisBySite.get(site));
      }
    }
    return millis;
  }

  /**
   * Follows the membership of an entry that was created at {@code entryMillis}. A lost range is
   * logged a whole retention of T1 after the lost site's last surviving write, so the clock bounds
   * the keys that no survivor has seen.
   */
  void handleEntry(Membership previous, Membership current, long entryMillis) {
    raiseTo(current.keyFloorMillis());
    if (current.lostRanges().size() > previous.lostRanges().size()
        && current.formatLevel() == FormatLevel.CURRENT) {
      raiseTo(entryMillis - RecentWrites.RETENTION_MILLIS + MAX_AHEAD_MILLIS + CLOCK_MARGIN_MILLIS);
    }
  }

  void write(ByteSink output) {
    output.putLong(floorMillis).putLong(newestRejectionMillis).putLong(newestAbsentRejectionMillis);
    newestMillisBySite.write(output);
  }

  void restore(ByteBuffer input) {
    hasRecordedWrite = true;
    raiseTo(input.getLong());
    newestRejectionMillis = input.getLong();
    newestAbsentRejectionMillis = input.getLong();
    newestMillisBySite.raiseTo(SequenceVector.read(input));
  }
}

package io.lineal.core.partition;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * T1: the log position up to which every write ID has expired. A standby that replays those entries
 * does not remember their IDs, of which a full log has more than the heap holds.
 *
 * <p>A replica that is to lead has nobody to tell it that position. So a write is also forgotten
 * once the <b>log time</b>, which sums the intervals between entries, has passed its retention.
 */
public final class WriteExpiry {
  private static final long RETENTION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RecentWrites.RETENTION_MILLIS);

  /**
   * The intervals are on wall clocks. A step of one, or a new leader's, adds at most this much. A
   * backward step subtracts as much, because a median can alternate between two clocks (E4).
   */
  private static final long MAX_INTERVAL_MILLIS = 200;

  /** Tolerates ten such steps within one retention. */
  private static final long LOG_RETENTION_MILLIS =
      RecentWrites.RETENTION_MILLIS + 10 * MAX_INTERVAL_MILLIS;

  private static final long MARK_INTERVAL_MILLIS = 500;

  /** The writes below {@code writeNumber} were logged by {@code logMillis}. */
  private record LogMark(long logMillis, long writeNumber) {}

  private final ReplicaRuntime runtime;
  private final RecentWrites recentWrites;
  private final ArrayDeque<LogMark> logMarks = new ArrayDeque<>();
  private long logMillis;
  private long lastCreatedMillis;
  private long aheadExpiryNanos;
  private long expiredPosition;
  private long markedPosition;
  private long markedNanos;

  WriteExpiry(ReplicaRuntime runtime, RecentWrites recentWrites) {
    this.recentWrites = recentWrites;
    this.aheadExpiryNanos = runtime.getNanos();
    this.runtime = runtime;
    this.markedNanos = runtime.getNanos();
  }

  public long getExpiredPosition() {
    return expiredPosition;
  }

  public void raiseTo(long position) {
    expiredPosition = Math.max(expiredPosition, position);
  }

  /** Notes a write that is newer than the log time, which must therefore not expire it. */
  void handleWriteAhead() {
    aheadExpiryNanos = runtime.getNanos() + RETENTION_NANOS;
  }

  /** Notes that the entry with {@code createdMillis} is applied. */
  void advanceLogTime(long createdMillis) {
    logMillis +=
        Math.clamp(createdMillis - lastCreatedMillis, -MAX_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    lastCreatedMillis = createdMillis;
    if (!logMarks.isEmpty() && logMillis - logMarks.getLast().logMillis() < MARK_INTERVAL_MILLIS) {
      return;
    }
    logMarks.add(new LogMark(logMillis, recentWrites.getNextNumber()));
    while (logMillis - logMarks.getFirst().logMillis() > LOG_RETENTION_MILLIS) {
      LogMark expired = logMarks.removeFirst();
      if (runtime.hasReached(aheadExpiryNanos)) {
        recentWrites.removeBefore(expired.writeNumber());
      }
    }
  }

  /** Notes that the entry at {@code position} is committed. */
  void handleCommit(long position) {
    if (runtime.hasReached(markedNanos + RETENTION_NANOS)) {
      raiseTo(markedPosition);
      markedPosition = position;
      markedNanos = runtime.getNanos();
    }
  }
}

package io.lineal.core.replication;

import io.lineal.core.ReplicaSettings;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Progress;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;

/**
 * W2: the end of the log that is kept for feeds and incremental backups, bounded by age and size.
 * See journal/change-feed.md for the choice of the bounds.
 *
 * @param minCreatedMillis the oldest {@link LogEntry#createdMillis} that is kept
 * @param currentMillis the current time, rounded like {@code minCreatedMillis}
 * @param minOffset the lowest offset that is kept, counting each entry's overhead
 */
record FeedRetention(long minCreatedMillis, long currentMillis, long minOffset) {

  /** Bounds the entry count, on which the memory and the recovery of a queue node depend. */
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  /**
   * Rounds {@code minCreatedMillis}, because {@link LogTrimmer} searches the log at each change of
   * it.
   */
  private static final long RESOLUTION_MILLIS = Duration.ofMinutes(1).toMillis();

  static final FeedRetention NONE = new FeedRetention(Long.MAX_VALUE, 0, Long.MAX_VALUE);

  static FeedRetention compute(ReplicaView replica) {
    ReplicaSettings settings = replica.runtime().settings();
    Progress progress = replica.state().getProgress();
    long expiryMillis =
        replica.runtime().expiryClock().getDeletionLimitMillis()
            - settings.feedRetention().toMillis();
    long minCreatedMillis = Math.ceilDiv(expiryMillis, RESOLUTION_MILLIS) * RESOLUTION_MILLIS;
    return new FeedRetention(
        minCreatedMillis,
        minCreatedMillis + settings.feedRetention().toMillis(),
        computeOffset(progress.position(), progress.loggedBytes())
            - settings.getLogLimits().feedBytes());
  }

  boolean includes(long position, LogEntry entry) {
    // The deletion limit does not step back with the wall clocks. One in the future is wrong.
    long limitMillis = entry.deletionLimitMillis();
    return (entry.createdMillis() >= minCreatedMillis
            || (limitMillis >= minCreatedMillis && limitMillis <= currentMillis))
        && computeOffset(position, entry.loggedBytes()) >= minOffset;
  }

  private static long computeOffset(long position, long loggedBytes) {
    return loggedBytes + position * ENTRY_OVERHEAD_BYTES;
  }
}

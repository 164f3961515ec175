package io.lineal.core.log;

import io.lineal.core.format.LogEntry;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S7: reads the entries that one standby lacks, and the history no longer has, from the queue. That
 * is far cheaper than a copy, which reads each changed record from the leader's disk.
 */
final class BacklogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(BacklogReader.class);
  private static final int READ_BYTES = 512 << 10;
  private static final long FAILURE_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final ReplicaRuntime runtime;
  private final ReplicaView replica;
  private final PartitionLog.Writer log;
  private final Runnable onRead;
  private List<byte[]> entries = List.of();
  private long firstPosition;
  private long firstCompletePosition;
  private long resumeNanos;
  private boolean reading;

  BacklogReader(ReplicaView replica, PartitionLog.Writer log, Runnable onRead) {
    this.runtime = replica.runtime();
    this.replica = replica;
    this.log = log;
    this.onRead = onRead;
    this.resumeNanos = runtime.getNanos();
  }

  /**
   * Returns the oldest position that can be read. A standby that is further behind takes a copy.
   */
  long getFirstPosition() {
    // A copy from memory is cheap too, and sends a record once however often it has changed.
    return !replica.store().isFullyCached() && runtime.hasReached(resumeNanos)
        ? Math.max(log.getFirstPosition(), firstCompletePosition)
        : Long.MAX_VALUE;
  }

  /** Returns the entry at {@code position}, or else null, and then reads it if that is possible. */
  byte @Nullable [] pollEntry(long position, long committedPosition) {
    long index = position - firstPosition;
    if (index >= 0 && index < entries.size()) {
      return entries.get((int) index);
    }
    if (!reading && position >= getFirstPosition()) {
      reading = true;
      log.read(
          position,
          committedPosition,
          READ_BYTES,
          read -> handleEntries(position, read),
          this::handleFailure);
    }
    return null;
  }

  private void handleEntries(long position, List<byte[]> read) {
    reading = false;
    // B1: a standby that takes a copy would raise its cursor past the missing imports.
    for (int index = 0; index < read.size(); index++) {
      if (LogEntry.mayOmitImports(read.get(index))) {
        firstCompletePosition = position + index + 1;
      }
    }
    firstPosition = position;
    entries = position < firstCompletePosition ? List.of() : read;
    onRead.run();
  }

  private void handleFailure(Exception cause) {
    LOGGER.info(
        "Partition {} cannot read its log for a standby: {}",
        runtime.settings().partition(),
        cause.toString());
    reading = false;
    resumeNanos = runtime.getNanos() + FAILURE_PAUSE_NANOS;
  }
}

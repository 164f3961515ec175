package io.lineal.core.replication;

import io.lineal.core.LogLimits;
import io.lineal.core.format.LogEntry;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.LogSearch;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * S4: limits a log's backlog, which is the part from the first mutation that no other site has, to
 * an equal share of the queue's space for each site. A backlog is trimmed only once another site
 * has imported it, so sites that had all filled their queues would wait for each other for ever.
 */
final class BacklogLimit {
  /** A site that lacks only the mutations of the last one or two of these is current. */
  private static final long MARK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SEARCH_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** The first entry with a mutation after {@code importedSequence}. */
  private record Start(long importedSequence, long position, long loggedBytes) {}

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer log;
  private final CommitLog commitLog;
  private @Nullable Start start;
  private long limitBytes = Long.MAX_VALUE;
  private long olderMarkSequence;
  private long newerMarkSequence;
  private long markNanos;
  private long searchNanos;
  private boolean searching;

  BacklogLimit(ReplicaView replica, PartitionLog.Writer log, CommitLog commitLog) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.log = log;
    this.commitLog = commitLog;
    this.markNanos = runtime.getNanos();
    this.searchNanos = runtime.getNanos();
  }

  /** Returns true if the backlog has reached its limit, counting each entry's header as given. */
  boolean isReached(int headerBytes) {
    return start != null
        && replica.state().getProgress().loggedBytes()
                - start.loggedBytes()
                + (replica.state().getPosition() - start.position()) * headerBytes
            >= limitBytes;
  }

  /**
   * Finds the backlog's start if no other site is current, and the log is large enough to matter.
   *
   * @param importedSequence the highest sequence of this site that one other site has
   * @param storedBytes the size of the whole log
   */
  void tick(long importedSequence, int siteCount, long storedBytes) {
    limitBytes = computeLimitBytes(siteCount);
    if (runtime.hasReached(markNanos + MARK_INTERVAL_NANOS)) {
      markNanos = runtime.getNanos();
      olderMarkSequence = newerMarkSequence;
      newerMarkSequence = replica.state().getProgress().cursor().get(runtime.getSite());
    }
    if (importedSequence >= olderMarkSequence || storedBytes < limitBytes / 2) {
      if (start != null) {
        // Logs the exported sequence, so that a later leader does not count the same backlog.
        commitLog.addBarrier(() -> {});
      }
      start = null;
    } else if ((start == null || start.importedSequence() != importedSequence)
        && !searching
        && runtime.hasReached(searchNanos + SEARCH_INTERVAL_NANOS)) {
      findStart(importedSequence);
    }
  }

  /** A log may borrow disk space only if the disks hold a full pool of logs for each site. */
  private long computeLimitBytes(int siteCount) {
    long shareBytes = log.getCapacityBytes() / siteCount;
    LogLimits limits = runtime.settings().getLogLimits();
    return shareBytes < limits.equalMaxBytes()
        ? shareBytes
        : Math.max(shareBytes, limits.maxBytes());
  }

  private void findStart(long importedSequence) {
    searching = true;
    searchNanos = runtime.getNanos();
    new LogSearch(
            log,
            (_, entry) -> entry.required().get(runtime.getSite()) > importedSequence,
            position -> readStart(importedSequence, position),
            _ -> searching = false)
        .findFirst(log.getFirstPosition(), replica.state().getPosition());
  }

  private void readStart(long importedSequence, long position) {
    log.read(
        position,
        position,
        1,
        entries -> {
          searching = false;
          long loggedBytes = LogEntry.parse(entries.getFirst()).loggedBytes();
          start = new Start(importedSequence, position, loggedBytes);
        },
        _ -> searching = false);
  }
}

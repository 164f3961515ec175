package io.lineal.core.replication;

import io.lineal.core.LogLimits;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.LogSearch;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * S4: limits a log's backlog, which is the part from the first mutation that no other site has, to
 * an equal share of the queue's space for each site. A backlog is trimmed only once another site
 * has imported it, so sites that had all filled their queues would wait for each other for ever.
 *
 * <p>Imports do not count while a reachable site has no backlog, because that site can always trim,
 * and so import this log. Otherwise they do, or new writes would take the space that the remaining
 * imports need. Those of an earlier leader always count, because the log does not record their
 * size.
 */
final class BacklogLimit {
  /** A site that lacks only the mutations of the last one or two of these is current. */
  private static final long MARK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SEARCH_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** The backlog is overestimated by at most this part of its limit. */
  private static final int IMPORT_SAMPLE_DIVISOR = 64;

  /** The first entry with a mutation after {@code importedSequence}. */
  private record Start(long importedSequence, long position, long loggedBytes) {}

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer log;
  private final CommitLog commitLog;

  /** Samples of {@link CommitLog#getAppliedImportBytes}, by the logged bytes at that time. */
  private final NavigableMap<Long, Long> importSamples = new TreeMap<>();

  private long sampledImportBytes;
  private @Nullable Start start;
  private long limitBytes = Long.MAX_VALUE;
  private SequenceVector olderMarks = new SequenceVector();
  private SequenceVector newerMarks = new SequenceVector();
  private boolean excludesImports;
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
                - (excludesImports ? countImportBytesSince(start.loggedBytes()) : 0)
                + (replica.state().getPosition() - start.position()) * headerBytes
            >= limitBytes;
  }

  /** Returns true if one other site has all but the latest mutations of this one. */
  boolean isExportCurrent(long importedSequence) {
    return importedSequence >= olderMarks.get(runtime.getSite());
  }

  /** Returns true if this site or another of {@code sites} is current with {@code origin}. */
  private boolean hasNoBacklog(RemoteSite origin, List<RemoteSite> sites) {
    long sequence = olderMarks.get(origin.getSite());
    return replica.state().getProgress().cursor().covers(origin.getSite(), sequence)
        || sites.stream()
            .anyMatch(site -> !site.equals(origin) && site.hasApplied(origin.getSite(), sequence));
  }

  /** Returns a lower bound. */
  private long countImportBytesSince(long loggedBytes) {
    Map.Entry<Long, Long> sample = importSamples.ceilingEntry(loggedBytes);
    return sample == null ? 0 : commitLog.getAppliedImportBytes() - sample.getValue();
  }

  private void sampleImports(long storedBytes) {
    long loggedBytes = replica.state().getProgress().loggedBytes();
    long importBytes = commitLog.getAppliedImportBytes();
    if (importBytes == sampledImportBytes) {
      importSamples.pollLastEntry(); // The new sample is valid for more starts.
    } else if (importBytes - sampledImportBytes < limitBytes / IMPORT_SAMPLE_DIVISOR) {
      return;
    }
    sampledImportBytes = importBytes;
    importSamples.put(loggedBytes, importBytes);
    importSamples.headMap(loggedBytes - storedBytes).clear();
  }

  /**
   * Finds the backlog's start if no other site is current, and the log is large enough to matter.
   *
   * @param importedSequence the highest sequence of this site that one other site has
   * @param importers the sites whose checkpoint allows a trim
   * @param storedBytes the size of the whole log
   */
  void tick(long importedSequence, List<RemoteSite> importers, int siteCount, long storedBytes) {
    limitBytes = computeLimitBytes(siteCount);
    sampleImports(storedBytes);
    if (runtime.hasReached(markNanos + MARK_INTERVAL_NANOS)) {
      markNanos = runtime.getNanos();
      olderMarks = newerMarks;
      newerMarks = replica.state().getProgress().cursor().copy();
      importers.forEach(site -> newerMarks.set(site.getSite(), site.getLastSequence()));
    }
    if (isExportCurrent(importedSequence) || storedBytes < limitBytes / 2) {
      if (start != null) {
        // Logs the exported sequence, so that a later leader does not count the same backlog.
        commitLog.addBarrier(() -> {});
      }
      start = null;
      return;
    }
    excludesImports =
        importers.stream().anyMatch(site -> site.isReachable() && hasNoBacklog(site, importers));
    if ((start == null || start.importedSequence() != importedSequence)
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

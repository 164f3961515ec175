package io.lineal.core.replication;

import io.lineal.core.LogLimits;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.LogSearch;
import io.lineal.core.log.StandbyFeed;
import io.lineal.core.log.Standbys;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.QueueSpace;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trims the log. An entry is always kept until the leader and one other site have checkpointed it.
 * Unless the log is nearly full, it is also kept for the standbys that make progress (S4, B9).
 * Within the retention, it is kept for every other site and standby (S5), and for feeds (W2).
 */
final class LogTrimmer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogTrimmer.class);

  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long URGENT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** H6: a search reads about ten entries, whatever the rate of the log. */
  private static final long STEADY_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * With more partitions, a log is searched that rarely until it has grown by a part of its
   * retention.
   */
  private static final int MAX_EAGER_PARTITION_COUNT = 16;

  private static final int GROWTH_DIVISOR = 8;

  private static final long MAX_CLOCK_ERROR_MILLIS = Duration.ofMinutes(1).toMillis();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer log;
  private final CommitLog commitLog;
  private final Runnable onReadFailure;
  private final Standbys standbys;
  private final List<RemoteSite> sites;
  private final BacklogLimit backlogLimit;
  private final CatchUpLimiter catchUpLimiter;
  private final long recoveredExportedSequence;
  private Bounds searchedBounds = new Bounds(-1, 0, 0, 0, 0, 0, new FeedRetention(0, 0, 0));
  private BiConsumer<Long, LogEntry> trimListener = (_, _) -> {};
  private long trimmedBytes;
  private long previousSequence;
  private long searchNanos;
  private long searchEndOffset;
  private long futureDatedPosition;
  private boolean searching;
  private boolean closed;

  /**
   * @param requiredPosition the lowest checkpoint of a local replica that the log waits for
   * @param retainedPosition the lowest checkpoint of any local replica
   * @param requiredSequence this site's sequence in the highest checkpoint of another site
   * @param retainedSequence this site's sequence in the lowest checkpoint of another site
   * @param expiredBytes the {@link LogEntry#loggedBytes} below which entries exceed the retention
   * @param expiredOffset the {@link #computeOffset} below which entries, with their headers, make
   *     the log nearly full. A barrier is only a header
   */
  private record Bounds(
      long requiredPosition,
      long retainedPosition,
      long requiredSequence,
      long retainedSequence,
      long expiredBytes,
      long expiredOffset,
      FeedRetention feedRetention) {}

  LogTrimmer(
      ReplicaView replica,
      PartitionLog.Writer log,
      CommitLog commitLog,
      Runnable onReadFailure,
      Standbys standbys,
      List<RemoteSite> sites) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.log = log;
    this.commitLog = commitLog;
    this.onReadFailure = onReadFailure;
    this.standbys = standbys;
    this.sites = sites;
    this.backlogLimit = new BacklogLimit(replica, log, commitLog);
    this.catchUpLimiter = new CatchUpLimiter(runtime);
    // An underestimate of the log until the first search, so that a new leader refuses no write.
    this.trimmedBytes = replica.getCheckpoint().loggedBytes();
    this.searchNanos = runtime.getNanos();
    this.previousSequence = replica.state().getProgress().cursor().get(runtime.getSite());
    long exportedSequence = replica.state().getExportedSequence();
    this.recoveredExportedSequence =
        exportedSequence == LogEntry.UNKNOWN_EXPORT ? previousSequence : exportedSequence;
  }

  /** {@code listener} gets the position and the entry that each trim is about to keep first. */
  void setTrimListener(BiConsumer<Long, LogEntry> listener) {
    trimListener = listener;
  }

  long getLogBytes() {
    return replica.state().getProgress().loggedBytes() - trimmedBytes;
  }

  /** Returns true if little of the log is left before writes are refused. */
  boolean isNearlyFull() {
    return getLogBytes() > getNearlyFullBytes() || isSpaceLow();
  }

  /**
   * Returns true if writes are refused: at the log's size limit, at that of the queue's disks, or
   * at that of the backlog.
   */
  boolean isFull() {
    return getLogBytes() >= runtime.settings().getLogLimits().maxBytes()
        || isSpaceLow()
        || backlogLimit.isReached(/* headerBytes= */ 0);
  }

  boolean isCatchUpPaused() {
    return needsCatchUpPause() && catchUpLimiter.isPauseAllowed();
  }

  /** Low disk space is no reason, because its reserve is for imports (S4). */
  private boolean needsCatchUpPause() {
    return getLogBytes() > getNearlyFullBytes() && sites.stream().anyMatch(RemoteSite::isReachable);
  }

  private boolean isSpaceLow() {
    return log.getSpace() != QueueSpace.AVAILABLE;
  }

  private long getNearlyFullBytes() {
    LogLimits limits = runtime.settings().getLogLimits();
    return (limits.extendedRetentionBytes() + limits.maxBytes()) / 2;
  }

  /** Returns the size of the entries up to {@code position}, with their headers. */
  private long computeOffset(long position, long loggedBytes) {
    return loggedBytes + position * commitLog.getEntryOverheadBytes();
  }

  /** Returns the size of the log, with the entries' headers. */
  private long computeStoredBytes() {
    return computeOffset(replica.state().getPosition() + 1 - log.getFirstPosition(), getLogBytes());
  }

  /** Returns true if the log is near its limit because no other site has checkpointed enough. */
  boolean needsRemoteCheckpoint() {
    long ownSequence = replica.getCheckpoint().cursor().get(runtime.getSite());
    return (getLogBytes() > runtime.settings().getLogLimits().extendedRetentionBytes()
            || computeStoredBytes() > getNearlyFullBytes()
            || isSpaceLow())
        && searchedBounds.requiredSequence() < ownSequence;
  }

  void close() {
    closed = true;
  }

  void tick() {
    List<RemoteSite> importers = listCheckpointingSites(replica.state().getMembership());
    long importedSequence = findImportedSequence(importers);
    commitLog.setExportedSequence(
        Math.min(importedSequence, commitLog.getAppended().get(runtime.getSite())));
    backlogLimit.tick(importedSequence, importers, sites.size() + 1, computeStoredBytes());
    catchUpLimiter.tick(
        needsCatchUpPause(),
        backlogLimit.isExportCurrent(importedSequence)
            ? 0
            : replica.state().getProgress().cursor().get(runtime.getSite()) - importedSequence);
    commitLog.setLogFull(
        computeStoredBytes() >= runtime.settings().getLogLimits().maxBytes()
            || isSpaceLow()
            || backlogLimit.isReached(commitLog.getEntryOverheadBytes()));
    if (searching || !runtime.hasReached(searchNanos + computeIntervalNanos())) {
      return;
    }
    searchNanos = runtime.getNanos();
    searchEndOffset = computeEndOffset();
    // Only changes make a checkpoint due, so a log of barriers would wait for the periodic one.
    if (computeStoredBytes() > getNearlyFullBytes()
        && computeOffset(replica.state().getPosition() - replica.getCheckpoint().position(), 0)
            > runtime.settings().getLogLimits().maxBytes() / 2) {
      replica.requestCheckpoint();
    }
    if (isSpaceLow()
        && replica.state().getProgress().loggedBytes() > replica.getCheckpoint().loggedBytes()) {
      replica.requestCheckpoint();
    }
    Bounds bounds = computeBounds();
    previousSequence = replica.state().getProgress().cursor().get(runtime.getSite());
    if (!bounds.equals(searchedBounds)) {
      searching = true;
      findFirstKeptEntry(bounds);
    }
  }

  private long computeEndOffset() {
    return computeOffset(
        replica.state().getPosition(), replica.state().getProgress().loggedBytes());
  }

  private long computeIntervalNanos() {
    if (isNearlyFull()) {
      return URGENT_INTERVAL_NANOS;
    }
    boolean hasLittleToTrim =
        runtime.settings().partitionCount() > MAX_EAGER_PARTITION_COUNT
            && computeEndOffset() - searchEndOffset
                < runtime.settings().getLogLimits().retentionBytes() / GROWTH_DIVISOR;
    return hasLittleToTrim || runtime.ticks().isSteady() ? STEADY_INTERVAL_NANOS : INTERVAL_NANOS;
  }

  private Bounds computeBounds() {
    long requiredPosition = replica.getCheckpoint().position();
    long retainedPosition = requiredPosition;
    for (StandbyFeed feed : standbys.getFeeds()) {
      retainedPosition = Math.min(retainedPosition, feed.getCheckpointPosition());
      // H1: a standby that checkpoints too slowly must not make the log refuse writes.
      if (feed.isLive() && !feed.isStalled() && !isNearlyFull()) {
        requiredPosition = Math.min(requiredPosition, feed.getCheckpointPosition());
      }
    }
    Membership membership = replica.state().getMembership();
    OptionalLong durableSequence =
        listCheckpointingSites(membership).stream().mapToLong(this::getCheckpointedSequence).max();
    // F8: during a rebuild, the log has none of this site's mutations that the others could import.
    boolean isRebuilding =
        membership.getMember(runtime.getSite()).phase() == Member.Phase.REBUILDING;
    long requiredSequence = isRebuilding ? Long.MAX_VALUE : durableSequence.orElse(Long.MAX_VALUE);
    // Use the extended retention for a silent standby, so that it can replay instead of copying
    // (S7). Its checkpoint can already be a whole retention old when it stops.
    boolean awaitsStandby =
        !replica.store().isFullyCached()
            && !standbys.getFeeds().stream().allMatch(StandbyFeed::isLive);
    boolean anyCatchingUp = awaitsStandby || sites.stream().anyMatch(this::isCatchingUp);
    long retentionBytes =
        anyCatchingUp
            ? runtime.settings().getLogLimits().extendedRetentionBytes()
            : runtime.settings().getLogLimits().retentionBytes();
    if (isSpaceLow()) {
      return new Bounds(
          requiredPosition,
          requiredPosition,
          requiredSequence,
          requiredSequence,
          0,
          0,
          FeedRetention.NONE);
    }
    long expiredBytes =
        getLogBytes() > retentionBytes
            ? replica.state().getProgress().loggedBytes() - retentionBytes
            : 0;
    return new Bounds(
        requiredPosition,
        retainedPosition,
        requiredSequence,
        sites.stream().mapToLong(this::getCheckpointedSequence).min().orElse(Long.MAX_VALUE),
        expiredBytes,
        computeStoredBytes() > getNearlyFullBytes() ? computeEndOffset() - getNearlyFullBytes() : 0,
        FeedRetention.compute(replica));
  }

  /**
   * Returns the sites of which one must checkpoint an entry before it is trimmed. A new site can be
   * removed at once, and its first copy may take hours (A3). So it counts only if there is no
   * established site, and no site is reachable. A site that reports that it serves is established,
   * even before this log has committed that.
   */
  private List<RemoteSite> listCheckpointingSites(Membership membership) {
    List<RemoteSite> established =
        sites.stream()
            .filter(
                site ->
                    !membership.getMember(site.getSite()).isNew() || site.getMember().isServing())
            .toList();
    return established.isEmpty() && sites.stream().noneMatch(RemoteSite::isReachable)
        ? sites
        : established;
  }

  /**
   * Returns the highest sequence of this site that one of {@code importers} has. A leader that has
   * heard none takes the one that its predecessor has logged.
   */
  private long findImportedSequence(List<RemoteSite> importers) {
    long sequence =
        importers.stream()
            .mapToLong(site -> site.getStatus().cursor().get(runtime.getSite()))
            .max()
            .orElse(Long.MAX_VALUE);
    return sequence == 0 ? recoveredExportedSequence : sequence;
  }

  private long getCheckpointedSequence(RemoteSite site) {
    return site.getStatus().checkpointed().get(runtime.getSite());
  }

  /**
   * Returns true if {@code site} takes a copy or replays a backlog. The extended retention lasts
   * through the replay after a copy, which would otherwise end in another copy (S2).
   */
  private boolean isCatchingUp(RemoteSite site) {
    return site.isReachable()
        && (site.getStatus().catchingUp() || !site.hasApplied(runtime.getSite(), previousSequence));
  }

  private void findFirstKeptEntry(Bounds bounds) {
    long firstPosition = log.getFirstPosition();
    long endPosition = Math.max(bounds.requiredPosition(), firstPosition);
    new LogSearch(
            log,
            (position, entry) -> isKept(bounds, position, entry),
            position -> trimTo(bounds, position),
            this::handleFailure)
        .findFirst(firstPosition, endPosition);
  }

  private boolean isKept(Bounds bounds, long position, LogEntry entry) {
    long sequence = entry.required().get(runtime.getSite());
    boolean needed = position > bounds.retainedPosition() || sequence > bounds.retainedSequence();
    return sequence > bounds.requiredSequence()
        || (needed
            && entry.loggedBytes() >= bounds.expiredBytes()
            && computeOffset(position, entry.loggedBytes()) >= bounds.expiredOffset())
        || bounds.feedRetention().includes(position, entry);
  }

  private void trimTo(Bounds bounds, long position) {
    if (closed || position > replica.state().getPosition()) {
      searching = false;
      return;
    }
    log.read(
        position,
        position,
        1,
        entries -> {
          searching = false;
          searchedBounds = bounds;
          LogEntry entry = LogEntry.parse(entries.getFirst());
          trimmedBytes = entry.loggedBytes();
          if (!closed) {
            trimListener.accept(position, entry);
            log.trim(position);
            releaseLastEntry(bounds, position, entry);
            if (isFutureDated(entry)) {
              searchPastFutureEntries(bounds, position);
            }
          }
        },
        this::handleFailure);
  }

  /**
   * A log keeps its last entry, whose changes can include an overwritten value. A barrier lets an
   * idle log trim it after the next checkpoint.
   */
  private void releaseLastEntry(Bounds bounds, long position, LogEntry entry) {
    if (position == replica.state().getPosition()
        && commitLog.isIdle()
        && entry.readChanges().hasNext()
        && !isKept(bounds, position, entry)) {
      commitLog.addBarrier(() -> {});
    }
  }

  /**
   * Entries that were written under clocks that were ahead would not expire until that time. They
   * are trimmed with the first later entry that does, and a barrier ensures that there is one.
   */
  private void searchPastFutureEntries(Bounds bounds, long position) {
    if (futureDatedPosition != position) {
      futureDatedPosition = position;
      commitLog.addBarrier(() -> {});
    }
    if (position < bounds.requiredPosition()) {
      searching = true;
      new LogSearch(
              log,
              (probed, entry) -> !isFutureDated(entry) && isKept(bounds, probed, entry),
              kept -> trimIfExpired(bounds, position, kept - 1),
              this::handleFailure)
          .findFirst(position + 1, bounds.requiredPosition() + 1);
    }
  }

  private boolean isFutureDated(LogEntry entry) {
    return entry.createdMillis() > runtime.expiryClock().getEntryMillis() + MAX_CLOCK_ERROR_MILLIS;
  }

  /** The entries before {@code position} are at least as old as it is, whatever their times. */
  private void trimIfExpired(Bounds bounds, long firstPosition, long position) {
    if (closed || position == firstPosition) {
      searching = false;
      return;
    }
    log.read(
        position,
        position,
        1,
        entries -> {
          if (isKept(bounds, position, LogEntry.parse(entries.getFirst()))) {
            searching = false;
          } else {
            trimTo(bounds, position);
          }
        },
        this::handleFailure);
  }

  private void handleFailure(Exception cause) {
    LOGGER.debug("Partition {} could not search its log", runtime.settings().partition(), cause);
    searching = false;
    onReadFailure.run();
  }
}

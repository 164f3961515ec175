package io.lineal.store.log;

import io.lineal.protocol.Key;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import java.time.Duration;
import java.util.List;

/**
 * Reclaims the space of overwritten records: it appends a segment's live entries to the log, and
 * retires the segment. It applies deltas to their records on the way, which frees their memory. A
 * segment that has a damaged record is kept until that record is repaired.
 */
public final class Cleaner implements SegmentWalk.Visitor {
  private static final long POLL_NANOS = Duration.ofMillis(100).toNanos();

  /** The poll period of a store that has had few changes for {@link #IDLE_DELAY_NANOS}. */
  private static final long IDLE_POLL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long IDLE_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  /** A lower rate, as in each of a node's many partitions, fills little of a segment per poll. */
  private static final int MIN_BUSY_CHANGES_PER_SECOND = 1000;

  private static final long DAMAGE_RETRY_NANOS = Duration.ofMinutes(1).toNanos();

  /** Under load a segment fills sooner, and its commit frees the retired ones. */
  private static final long MAX_COMMIT_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long MAX_SPARE_NANOS = Duration.ofMinutes(1).toNanos();

  /**
   * The period of steps at an urgency of 1, above which they are not paced. Below it the pace is
   * proportional, because cleaning in spurts delays clients' reads.
   */
  private static final long STEP_PERIOD_NANOS = Duration.ofMillis(4).dividedBy(3).toNanos();

  private static final double MIN_URGENCY = 0.2;

  private final RecordLog log;
  private final LogFiles files;
  private final StoreTasks tasks;
  private final CacheAccess cache;
  private final CleaningPolicy policy;
  private final SegmentWalk walk;
  private long stepNanos;
  private long urgencyNanos;
  private long changeCount;
  private long pollNanos;
  private long changeNanos;

  public Cleaner(RecordLog log, StoreTasks tasks, CacheAccess cache, Duration maxSegmentAge) {
    this.log = log;
    this.files = log.getFiles();
    this.tasks = tasks;
    this.cache = cache;
    this.policy = new CleaningPolicy(log, tasks, maxSegmentAge);
    this.walk = new SegmentWalk(log, tasks, cache, this);
    stepNanos = tasks.getNanos();
    pollNanos = stepNanos;
    changeNanos = stepNanos;
  }

  public void start() {
    tasks.schedule(POLL_NANOS, this::cleanNextSegment);
  }

  /** Returns true while other appends should wait, or the files would outgrow their limit. */
  public boolean isBehind() {
    return policy.isBehind();
  }

  /** Returns the part of its time in the log that a key's stored record probably has left. */
  public double estimateRemainingLifetime(Key key) {
    return policy.estimateRemainingLifetime(log.findSegment(key));
  }

  @Override
  public boolean isReady() {
    boolean isDiskBusy = tasks.isInReadBurst() || tasks.getWritePauseNanos() > 0;
    if (isDiskBusy && tasks.getNanos() - urgencyNanos > POLL_NANOS) {
      updateUrgency(listCandidates()); // A burst may never end, and dead entries keep accumulating.
    }
    double urgency = Math.max(policy.getUrgency(), MIN_URGENCY);
    boolean due = urgency * (tasks.getNanos() - stepNanos) > STEP_PERIOD_NANOS && !isDiskBusy;
    boolean ready = files.hasRoom() && (due || isUrgent());
    if (ready) {
      stepNanos = tasks.getNanos();
    }
    return ready;
  }

  @Override
  public boolean isUrgent() {
    return policy.getUrgency() > 1;
  }

  @Override
  public boolean needsRecord(Key key) {
    return !cache.tryWriteBack(key);
  }

  @Override
  public void visitRecord(Key key, IndexEntry entry, byte[] bytes, int offset) {
    if (cache.needsWarming() && !cache.isCached(key) && !log.hasDamagedDelta(key)) {
      // The warmer may have passed the segment to which the record moves.
      log.decodeRecord(
          key, bytes, offset, (record, length, _) -> cache.addRecord(key, record, length));
    }
    if (!cache.tryWriteBack(key)) { // The record may also have been cached during the read.
      log.relocateRecord(key, entry, bytes, offset);
    }
  }

  @Override
  public void visitDelta(Key key, IndexEntry entry) {
    long cell = log.findCurrentDelta(key, entry);
    if (cell != RecordCache.NONE && log.getDeltas().hasBody(cell)) {
      log.appendDelta(cell);
    } else if (cell != RecordCache.NONE) {
      cache.writeChanges(key);
    }
  }

  /** A removal is needed until the key is written again, or no segment can have its record. */
  @Override
  public void visitRemoval(Key key, IndexEntry entry, Segment segment) {
    IndexEntry current = log.getIndex().find(key);
    if (current != null && current.isWritten()) {
      return;
    }
    if (current != null) {
      cache.tryWriteBack(key); // The key was created again, and this hides its old record too.
    } else if (hasSegmentBefore(entry.version(), segment)) {
      log.appendRemoval(key, entry.version());
    }
  }

  @Override
  public void visitDamaged(Key key) {
    cache.reportDamage(key);
  }

  @Override
  public void finishSegment(Segment segment) {
    segment.removalBytes = 0;
    segment.retryNanos = tasks.getNanos() + DAMAGE_RETRY_NANOS;
    cleanNextSegment();
  }

  private boolean hasSegmentBefore(long ordinal, Segment victim) {
    return files.getSealedSegments().stream()
        .filter(segment -> segment != victim && !segment.retired)
        .findFirst()
        .map(segment -> segment.ordinal < ordinal)
        .orElse(false);
  }

  private void cleanNextSegment() {
    boolean hasRetired = false;
    boolean isOldest = true;
    for (Segment segment : files.getSealedSegments()) {
      if (isOldest) {
        segment.removalBytes = 0; // No earlier segment has a record that they must hide.
      }
      segment.retired = segment.durable && segment.getLiveBytes() == 0;
      isOldest &= segment.retired;
      hasRetired |= segment.retired;
    }
    long idleNanos = tasks.getNanos() - files.getCommitNanos();
    if (hasRetired && idleNanos > MAX_COMMIT_DELAY_NANOS) {
      files.commit(() -> {});
    }
    files.deleteSpareFiles(MAX_SPARE_NANOS);
    files.applyActiveKey();
    List<Segment> candidates = listCandidates();
    updateUrgency(candidates);
    Segment victim = policy.selectVictim(candidates, log.getLiveBytes());
    if (victim == null) {
      tasks.schedule(isIdle() ? IDLE_POLL_NANOS : POLL_NANOS, this::cleanNextSegment);
    } else {
      walk.start(victim);
    }
  }

  private boolean isIdle() {
    long nowNanos = tasks.getNanos();
    long elapsedMillis = Duration.ofNanos(nowNanos - pollNanos).toMillis();
    if ((log.getChangeCount() - changeCount) * 1000 > MIN_BUSY_CHANGES_PER_SECOND * elapsedMillis) {
      changeNanos = nowNanos;
    }
    changeCount = log.getChangeCount();
    pollNanos = nowNanos;
    return nowNanos - changeNanos > IDLE_DELAY_NANOS;
  }

  private List<Segment> listCandidates() {
    return files.getSealedSegments().stream()
        .filter(segment -> segment.durable && !segment.retired)
        .filter(segment -> segment.retryNanos == null || tasks.getNanos() - segment.retryNanos > 0)
        .toList();
  }

  private void updateUrgency(List<Segment> candidates) {
    urgencyNanos = tasks.getNanos();
    policy.addMergeBudget(cache.getMaxDeltaBytes());
    policy.updateUrgency(candidates, log.getLiveBytes());
  }
}

package io.lineal.store.log;

import io.lineal.store.disk.StoreTasks;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which segment is cleaned next. */
final class CleaningPolicy {
  /** Less space costs more writes: see journal/log-structured-store.md. */
  private static final double TARGET_SPACE_FACTOR = 1.45;

  private static final double MAX_SPACE_FACTOR = 1.55;

  /**
   * Of the live entries. It bounds what a restart must read, however much memory deltas may use.
   */
  private static final double MAX_DELTA_FRACTION = 0.5;

  /**
   * How often all records are rewritten while as many deltas arrive as fit, if the deltas are at
   * their limit. Below 0.59 they would overflow after a bulk load
   * (journal/log-structured-store.md).
   */
  private static final double PASSES_PER_DELTA_CAPACITY = 0.72;

  /** Rewriting more records for each delta would cost more than reading one for each update. */
  private static final double MAX_REWRITES_PER_DELTA = 4;

  /** Above this part of their limit, merges are not postponed: updates would soon need reads. */
  private static final double URGENT_DELTA_USAGE = 0.92;

  /** The cleaning that may be postponed, as a fraction of the live records. */
  private static final double MAX_POSTPONED_FRACTION = 0.03;

  /**
   * Under sustained writes, cleaning for space is always due, and never selects a segment that is
   * nearly all live. Old segments therefore get a share of the victims.
   */
  private static final int EMPTIEST_VICTIMS_PER_OLD_ONE = 3;

  /**
   * Lengthens the estimated lifetimes while no cleaning is due. More postpones rewrites until they
   * come in a burst, and less wastes them (journal/smooth-cleaning.md).
   */
  private static final double HEADROOM_WEIGHT = 0.6;

  private static final long OLD_SEGMENT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RANK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int LIVE_BYTES_PER_SLACK_BYTE = 8;
  private static final int MIN_SLACK_BYTES = 1 << 20;
  private static final int MAX_SMALL_SEGMENT_COUNT = 32;
  private static final int SMALL_SEGMENT_DIVISOR = 16;

  private final RecordLog log;
  private final StoreTasks tasks;
  private final int segmentBytes;
  private final Comparator<Segment> victimOrder =
      Comparator.comparingDouble(this::computeCleaningCost);

  /** Bounds how long an overwritten value stays on disk, and how long damage goes unnoticed. */
  private final Duration maxSegmentAge;

  private long oldSegmentNanos;
  private long emptiestVictimCount;
  private long budgetedOutdatedBytes;
  private long budgetedGrowthBytes;
  private long mergeBudgetBytes;
  private long deadBytes;
  private long dueBytes;
  private double deltaUsage;
  private double urgency;

  /** The dead entries that may be added before cleaning starts, over the live ones. */
  private double headroomFraction = TARGET_SPACE_FACTOR - 1;

  private long rankNanos;
  private boolean behind;

  CleaningPolicy(RecordLog log, StoreTasks tasks, Duration maxSegmentAge) {
    this.maxSegmentAge = maxSegmentAge;
    this.tasks = tasks;
    this.log = log;
    this.segmentBytes = log.getFiles().getSegmentBytes();
    budgetedGrowthBytes = log.getTotalDeltaGrowthBytes();
    budgetedOutdatedBytes = log.getTotalOutdatedBytes();
    oldSegmentNanos = tasks.getNanos();
    rankNanos = tasks.getNanos();
  }

  /** Returns true if the last selection found more dead entries than the limit on space allows. */
  boolean isBehind() {
    return behind;
  }

  /** Returns the cleaning that was due at the last update, over what may be postponed. */
  double getUrgency() {
    return urgency;
  }

  /**
   * Returns about 0 for the next victim, and at least 1 for the last. It uses the segment's rank
   * instead of its live fraction, which all segments of a bulk load have in common: all their
   * changed records would be written whole at the same time.
   */
  double estimateRemainingLifetime(Segment segment) {
    return segment.cleaningRank + HEADROOM_WEIGHT * headroomFraction;
  }

  /**
   * Allows cleaning for the deltas since the last call, in proportion to how near all deltas are to
   * their limits. After a bulk load, waiting for a segment that is worth cleaning is too late.
   */
  void addMergeBudget(long maxDeltaBytes) {
    double liveBytes = (double) log.getLiveBytes();
    double capacityBytes = Math.min((double) maxDeltaBytes, MAX_DELTA_FRACTION * liveBytes) + 1;
    deltaUsage = Math.min(1, log.getDeltas().getCells().getUsedBytes() / capacityBytes);
    double passCount =
        PASSES_PER_DELTA_CAPACITY
            * (log.getTotalDeltaGrowthBytes() - budgetedGrowthBytes)
            / capacityBytes;
    double maxBytes =
        MAX_REWRITES_PER_DELTA * (log.getTotalOutdatedBytes() - budgetedOutdatedBytes);
    mergeBudgetBytes =
        Math.max(
            0, mergeBudgetBytes + (long) (deltaUsage * Math.min(passCount * liveBytes, maxBytes)));
    budgetedGrowthBytes = log.getTotalDeltaGrowthBytes();
    budgetedOutdatedBytes = log.getTotalOutdatedBytes();
  }

  /** Measures the cleaning that {@code candidates} need, in a store with {@code liveBytes}. */
  void updateUrgency(List<Segment> candidates, long liveBytes) {
    deadBytes = 0;
    for (Segment segment : candidates) {
      deadBytes += segment.dataLength - segment.getLiveBytes();
    }
    long excessBytes = deadBytes - (long) ((TARGET_SPACE_FACTOR - 1) * liveBytes);
    headroomFraction = Math.max(getSlackBytes(liveBytes) - excessBytes, 0) / (liveBytes + 1.0);
    dueBytes = Math.max(excessBytes, mergeBudgetBytes);
    urgency = dueBytes / (MAX_POSTPONED_FRACTION * liveBytes + 2 * getSlackBytes(liveBytes));
    if (deltaUsage > URGENT_DELTA_USAGE && mergeBudgetBytes > 0) {
      urgency++;
    }
    if (tasks.getNanos() - rankNanos >= RANK_INTERVAL_NANOS) {
      rankNanos = tasks.getNanos();
      rankSegments(candidates, liveBytes);
    }
  }

  private void rankSegments(List<Segment> candidates, long liveBytes) {
    double targetBytes = TARGET_SPACE_FACTOR * liveBytes + 1;
    long precedingBytes = 0;
    for (Segment segment : candidates.stream().sorted(victimOrder).toList()) {
      segment.cleaningRank = (precedingBytes + segment.dataLength / 2.0) / targetBytes;
      precedingBytes += segment.dataLength;
    }
  }

  /** Selects among the {@code candidates} of the last {@link #updateUrgency}, oldest first. */
  @Nullable Segment selectVictim(List<Segment> candidates, long liveBytes) {
    behind = deadBytes > (MAX_SPACE_FACTOR - 1) * liveBytes + 4 * getSlackBytes(liveBytes);
    Segment emptiest = candidates.stream().min(victimOrder).orElse(null);
    if (emptiest == null || dueBytes <= getSlackBytes(liveBytes)) {
      markSmallSegments(candidates);
      return selectMarkedOrOld(candidates);
    }
    Segment old =
        emptiestVictimCount >= EMPTIEST_VICTIMS_PER_OLD_ONE && !behind
            ? selectMarkedOrOld(candidates)
            : null;
    if (old != null) {
      return old;
    }
    emptiestVictimCount++;
    mergeBudgetBytes = Math.clamp(mergeBudgetBytes - emptiest.getLiveBytes(), 0, liveBytes);
    return emptiest;
  }

  /** Returns the cleaning that is not worth starting: a segment, or less in a small store. */
  private long getSlackBytes(long liveBytes) {
    return Math.min(segmentBytes, Math.max(liveBytes / LIVE_BYTES_PER_SLACK_BYTE, MIN_SLACK_BYTES));
  }

  private @Nullable Segment selectMarkedOrOld(List<Segment> candidates) {
    for (Segment segment : candidates) {
      if (segment.needsCleaning || tryTakeOldSegment(segment)) {
        emptiestVictimCount = 0;
        return segment;
      }
    }
    return null;
  }

  /** Each checkpoint seals a segment, so a store with few writes collects small ones. */
  private void markSmallSegments(List<Segment> candidates) {
    List<Segment> small =
        candidates.stream()
            .filter(segment -> segment.dataLength < segmentBytes / SMALL_SEGMENT_DIVISOR)
            .toList();
    if (small.size() > MAX_SMALL_SEGMENT_COUNT) {
      small.forEach(segment -> segment.needsCleaning = true);
    }
  }

  /**
   * Paces old segments, because after a bulk load, a clock step or a new master key all are due at
   * once.
   */
  private boolean tryTakeOldSegment(Segment segment) {
    boolean due =
        (Math.abs(tasks.getWallMillis() - segment.createdMillis) > maxSegmentAge.toMillis()
                || log.getFiles().hasInactiveKey(segment))
            && tasks.getNanos() - oldSegmentNanos > OLD_SEGMENT_INTERVAL_NANOS;
    if (due) {
      oldSegmentNanos = tasks.getNanos();
    }
    return due;
  }

  /**
   * Returns the part of the segment that would be written again. As the deltas near their limit, a
   * record with a delta must be written again anyway, and so costs no more than a dead one.
   */
  private double computeCleaningCost(Segment segment) {
    return (segment.getLiveBytes() - deltaUsage * segment.outdatedBytes) / segment.dataLength;
  }
}

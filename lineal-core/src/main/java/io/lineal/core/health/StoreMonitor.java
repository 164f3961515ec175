package io.lineal.core.health;

import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Impairment;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.tick.ReadCounter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges a store by the operations that {@link MonitoredStore} reports. A store is slow only if
 * operations wait long and few complete, so one that is overloaded at a high rate is not.
 */
final class StoreMonitor {
  private static final long WAIT_TIMEOUT_NANOS = Duration.ofMillis(600).toNanos();
  private static final long SUSPECT_WAIT_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_LOAD_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int BYTES_PER_OPERATION = 4096;

  // Requests wait for a stalled disk only through loads or a full cache, which are judged sooner.
  private static final long STALLED_DISK_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long CHECKPOINT_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long BUSY_DISK_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RECOVERY_NANOS = Duration.ofSeconds(1).toNanos();

  private final RecordStore store;
  private final RunClock clock;
  private final ReadCounter shardReads;
  private final ReadProbe readProbe;
  private final PeakRate readRate;
  private final SustainedCondition diskStall;
  private final SustainedCondition recovery;
  private final ArrayDeque<LoadGroup> loadGroups = new ArrayDeque<>();
  private final Set<CheckpointStep> checkpointSteps = new LinkedHashSet<>();
  private long firstStepDeadlineNanos = Long.MAX_VALUE;
  private long readCompletionNanos;
  private long changeCount;

  /** When the cache became full, or last took changes at a normal rate. */
  private long changeNanos;

  private @Nullable Sample fullSample;
  private Impairment fullImpairment = Impairment.NONE;
  private Impairment impairment = Impairment.NONE;

  /** A counter's value at one time. */
  private record Sample(long nanos, long count) {}

  /** The loads that started in one tick. */
  static final class LoadGroup {
    private final long startNanos;
    private final ReadWait readWait;
    private int pendingCount;

    private LoadGroup(long startNanos, ReadWait readWait) {
      this.startNanos = startNanos;
      this.readWait = readWait;
    }
  }

  /** A flush, or a write of the checkpoint metadata. */
  static final class CheckpointStep {
    private long deadlineNanos;
  }

  StoreMonitor(RecordStore store, RunClock clock, ReadCounter shardReads, SlotRange slots) {
    this.store = store;
    this.clock = clock;
    this.shardReads = shardReads;
    this.readProbe =
        new ReadProbe(store, clock, shardReads, slots, WAIT_TIMEOUT_NANOS, this::recordRead);
    this.readRate = new PeakRate(clock);
    this.diskStall = new SustainedCondition(clock, STALLED_DISK_TIMEOUT_NANOS);
    this.recovery = new SustainedCondition(clock, RECOVERY_NANOS);
  }

  Impairment getImpairment() {
    return impairment;
  }

  /** Returns true while a load or a full cache is being timed. */
  boolean isObserving() {
    return !loadGroups.isEmpty() || fullSample != null;
  }

  ReadProbe getReadProbe() {
    return readProbe;
  }

  int computePeakReadRate() {
    return readRate.computeEventsPerSecond();
  }

  LoadGroup startLoad() {
    if (loadGroups.isEmpty() || loadGroups.getLast().startNanos != clock.getNanos()) {
      loadGroups.add(new LoadGroup(clock.getNanos(), ReadWait.start(clock, shardReads)));
    }
    loadGroups.getLast().pendingCount++;
    return loadGroups.getLast();
  }

  void finishLoad(LoadGroup group) {
    group.pendingCount--;
    shardReads.countRead();
    recordRead();
  }

  /** The probe's reads count too, since a load that waits behind them is slow, not stalled. */
  private void recordRead() {
    readCompletionNanos = clock.getNanos();
    readRate.countEvent();
  }

  void countChange(int length) {
    changeCount += 1 + length / BYTES_PER_OPERATION;
  }

  /** Expects a step of a checkpoint to end in about {@code durationNanos}, or sooner. */
  CheckpointStep startCheckpointStep(long durationNanos) {
    CheckpointStep step = new CheckpointStep();
    // A paced flush yields to requests, and so can take twice its duration.
    step.deadlineNanos = clock.getNanos() + 2 * durationNanos + CHECKPOINT_TIMEOUT_NANOS;
    checkpointSteps.add(step);
    updateFirstStepDeadline();
    return step;
  }

  void expediteOldestCheckpointStep() {
    if (!checkpointSteps.isEmpty()) {
      CheckpointStep step = checkpointSteps.iterator().next();
      step.deadlineNanos =
          Math.min(step.deadlineNanos, clock.getNanos() + CHECKPOINT_TIMEOUT_NANOS);
      updateFirstStepDeadline();
    }
  }

  void finishCheckpointStep(CheckpointStep step) {
    checkpointSteps.remove(step);
    updateFirstStepDeadline();
  }

  private void updateFirstStepDeadline() {
    firstStepDeadlineNanos = Long.MAX_VALUE;
    for (CheckpointStep step : checkpointSteps) {
      firstStepDeadlineNanos = Math.min(firstStepDeadlineNanos, step.deadlineNanos);
    }
  }

  void tick() {
    readRate.tick();
    Impairment reads = checkLoads();
    Impairment writes = checkWrites();
    if (reads != Impairment.NONE) {
      readProbe.require();
    } else if (isDiskSuspect()) {
      readProbe.startBurstIfDue();
    }
    readProbe.tick();
    Impairment current =
        reads == Impairment.NONE || writes == Impairment.WRITES_STALLED ? writes : reads;
    boolean isRecovered = recovery.update(current == Impairment.NONE);
    if (current != Impairment.NONE) {
      impairment = current;
    } else if (readProbe.isRequired()) {
      impairment = Impairment.READS_SLOW;
    } else if (isRecovered) {
      impairment = Impairment.NONE;
    } else if (impairment == Impairment.WRITES_STALLED) {
      impairment = Impairment.WRITES_SLOW;
    }
  }

  private Impairment checkLoads() {
    while (!loadGroups.isEmpty() && loadGroups.getFirst().pendingCount == 0) {
      loadGroups.removeFirst();
    }
    LoadGroup oldest = loadGroups.peekFirst();
    if (oldest == null || clock.getNanosSince(oldest.startNanos) < WAIT_TIMEOUT_NANOS) {
      return Impairment.NONE;
    }
    if (oldest.readWait.isDiskSlow(WAIT_TIMEOUT_NANOS)) {
      return clock.getNanosSince(readCompletionNanos) >= WAIT_TIMEOUT_NANOS
          ? Impairment.READS_STALLED
          : Impairment.READS_SLOW;
    }
    return oldest.readWait.getPunctualNanos() >= MAX_LOAD_NANOS
        ? Impairment.READS_SLOW
        : Impairment.NONE;
  }

  /** A disk that serves slightly fewer loads than arrive takes seconds to reach the timeout. */
  private boolean isDiskSuspect() {
    LoadGroup oldest = loadGroups.peekFirst();
    return oldest != null && oldest.readWait.isDiskSlow(SUSPECT_WAIT_NANOS);
  }

  private Impairment checkWrites() {
    boolean isDiskStalled = diskStall.update(store.isDiskStalled());
    checkFullCache();
    if (fullImpairment != Impairment.NONE) {
      return fullImpairment;
    }
    if (isDiskStalled) {
      return Impairment.WRITES_SLOW;
    }
    return clock.getNanos() >= firstStepDeadlineNanos
        ? Impairment.CHECKPOINT_OVERDUE
        : Impairment.NONE;
  }

  /** While the cache stays full, changes enter it at the rate at which the disk takes them. */
  private void checkFullCache() {
    if (!store.isFull()) {
      fullSample = null;
      fullImpairment = Impairment.NONE;
    } else if (fullSample == null) {
      fullSample = new Sample(clock.getNanos(), changeCount);
      changeNanos = clock.getNanos();
    } else if (clock.getNanosSince(fullSample.nanos) >= WAIT_TIMEOUT_NANOS) {
      boolean isRateLow = isRateLow(fullSample, changeCount);
      changeNanos = isRateLow ? changeNanos : clock.getNanos();
      if (!isRateLow || isWaitingForBusyDisk()) {
        fullImpairment = Impairment.NONE;
      } else {
        fullImpairment =
            changeCount == fullSample.count ? Impairment.WRITES_STALLED : Impairment.WRITES_SLOW;
      }
      fullSample = new Sample(clock.getNanos(), changeCount);
    }
  }

  /** A load or a catch-up fills the caches of all replicas, which then wait for each other. */
  private boolean isWaitingForBusyDisk() {
    return store.isDiskWriting() && clock.getNanosSince(changeNanos) < BUSY_DISK_TIMEOUT_NANOS;
  }

  private boolean isRateLow(Sample start, long count) {
    long elapsedMillis = Duration.ofNanos(clock.getNanosSince(start.nanos)).toMillis();
    return (count - start.count) * 1000 < ReadWait.MIN_OPERATIONS_PER_SECOND * elapsedMillis;
  }
}

package io.lineal.core.log;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.QueueSpace;
import io.lineal.core.spi.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** C1: gathers changes into entries, appends them, and applies each one once it is committed. */
public final class Appender implements CommitLog, PartitionLog.Listener {
  // X6: imports have this share of the pipeline, so neither they nor client writes starve.
  private static final int MAX_PENDING_IMPORT_BYTES = 1 << 20;

  // X7: catch-up work leaves a part of that share to live imports.
  private static final int MAX_PENDING_CATCH_UP_BYTES = MAX_PENDING_IMPORT_BYTES * 3 / 4;

  /** About what a queue node adds to an entry: its address, checksums and padding. */
  private static final int QUEUE_HEADER_BYTES = 64;

  private final Partition partition;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer writer;
  private final Lease lease;
  private final Listener listener;
  private final BatchPolicy policy;
  private final EpochConfirmer confirmer;
  private final ImportLimit liveLimit = ImportLimit.forLiveImports(MAX_PENDING_IMPORT_BYTES);
  private final ImportLimit catchUpLimit = ImportLimit.forCatchUp(MAX_PENDING_CATCH_UP_BYTES);
  private final SequenceVector appended;
  private final ByteSink changes = new ByteSink(1024);
  private final ArrayDeque<Batch> sealed = new ArrayDeque<>();
  private final ArrayDeque<Batch> uncommitted = new ArrayDeque<>();
  private final ArrayDeque<Batch> unapplied = new ArrayDeque<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private List<Runnable> commitCallbacks = new ArrayList<>();
  private Membership membership;
  private int itemCount;
  private int importBytes;
  private int writeBytes;
  private int entryOverheadBytes = QUEUE_HEADER_BYTES;
  private long nextPosition;
  private long lastChangePosition;
  private long loggedBytes;
  private long exportedSequence;
  private long addedBytes;
  private long writeAllowanceBytes = Long.MAX_VALUE;
  private long importAllowanceBytes = Long.MAX_VALUE;
  private long pendingImportBytes;
  private long pendingWriteBytes;
  private long uncommittedBytes;
  private long timerNanos;
  private boolean timerSet;
  private boolean awaited;
  private boolean logFull;
  private boolean closed;

  /** The events of an appender. */
  public interface Listener {
    void onAppended();

    /** {@code waitNanos} is the time since the entry's commit. */
    void onApplied(long waitNanos);

    void onFailed(Exception cause);

    /** Returns true if a request waits for a change that another site has yet to deliver. */
    boolean isImportAwaited();
  }

  private static final class Batch {
    private final long position;
    private final LogEntry entry;
    private final int importBytes;
    private final int writeBytes;
    private final List<Runnable> callbacks;
    private final List<Runnable> commitCallbacks;
    private long sentNanos;
    private long committedNanos;

    private Batch(
        long position,
        LogEntry entry,
        int importBytes,
        int writeBytes,
        List<Runnable> callbacks,
        List<Runnable> commitCallbacks) {
      this.position = position;
      this.entry = entry;
      this.importBytes = importBytes;
      this.writeBytes = writeBytes;
      this.callbacks = callbacks;
      this.commitCallbacks = commitCallbacks;
    }
  }

  /** Continues the log after the recovered entries, all of which {@code partition} has applied. */
  public Appender(Partition partition, PartitionLog.Writer writer, Lease lease, Listener listener) {
    this.partition = partition;
    this.runtime = partition.runtime();
    this.writer = writer;
    this.lease = lease;
    this.listener = listener;
    this.policy = new BatchPolicy(runtime);
    this.appended = partition.state().getProgress().cursor().copy();
    this.membership = partition.state().getMembership();
    this.confirmer = new EpochConfirmer(runtime, writer, lease, () -> listener.onApplied(0));
    this.lastChangePosition = writer.getRecoveredPosition();
    this.nextPosition = writer.getRecoveredPosition() + 1;
    this.loggedBytes = partition.state().getProgress().loggedBytes();
    this.exportedSequence = partition.state().getExportedSequence();
  }

  @Override
  public SequenceVector getAppended() {
    return appended;
  }

  /** Returns the membership, counting changes not committed yet. */
  public Membership getMembership() {
    return membership;
  }

  /** Commits {@code changed} with or after the changes that were added before. */
  public void setMembership(Membership changed) {
    membership = changed;
    lastChangePosition = nextPosition;
    countItem(/* isAwaited= */ true);
  }

  @Override
  public boolean hasWriteCapacity() {
    return writeAllowanceBytes > 0;
  }

  @Override
  public boolean hasImportCapacity() {
    // Where this site's writes are what delays the applier, imports keep an equal share.
    long limitBytes = Math.clamp(pendingWriteBytes, liveLimit.getBytes(), MAX_PENDING_IMPORT_BYTES);
    return pendingImportBytes < limitBytes && mayImport();
  }

  private boolean mayImport() {
    return importAllowanceBytes > 0 && writer.getSpace() != QueueSpace.CRITICAL;
  }

  @Override
  public int getCatchUpCapacityBytes() {
    return mayImport() ? (int) Math.max(catchUpLimit.getBytes() - pendingImportBytes, 0) : 0;
  }

  @Override
  public boolean hasRecordCopyCapacity() {
    return hasWriteCapacity()
        && pendingImportBytes
            < MAX_PENDING_IMPORT_BYTES + runtime.settings().memoryLimits().getCopyBytes();
  }

  /** Returns the size of all changes that have been added. */
  long getAddedBytes() {
    return addedBytes;
  }

  /** Returns the size of the appended entries up to {@code position} that are not applied yet. */
  long countUnappliedBytes(long position) {
    long byteCount = 0;
    for (Batch batch : unapplied) {
      byteCount += batch.position <= position ? batch.entry.bytes().length : 0;
    }
    return byteCount;
  }

  /** O3: limits further changes. Writes and imports get half each, so that neither starves. */
  void setAllowance(long byteCount) {
    writeAllowanceBytes = byteCount / 2;
    importAllowanceBytes = byteCount / 2;
  }

  @Override
  public void appendCatchUpEntryIfFull() {
    if (!closed && changes.size() >= Transport.CATCH_UP_MESSAGE_BYTES) {
      sealEntry();
      appendSealedEntries();
    }
  }

  @Override
  public boolean isIdle() {
    return itemCount == 0 && sealed.isEmpty() && unapplied.isEmpty();
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the entry at {@code position} if it has been appended and not applied yet. */
  byte @Nullable [] findUnappliedEntry(long position) {
    for (Batch batch : unapplied) {
      if (batch.position == position) {
        return batch.entry.bytes();
      }
    }
    return null;
  }

  @Override
  public void addOwnMutation(Change mutation, Runnable onApplied) {
    addChange(mutation);
    countItem(/* isAwaited= */ true);
    policy.recordRequest();
    appended.set(mutation.getOrigin(), mutation.getSequence());
    writeAllowanceBytes -= mutation.getLength();
    writeBytes += mutation.getLength();
    pendingWriteBytes += mutation.getLength();
    callbacks.add(onApplied);
  }

  @Override
  public void addImport(Change mutation) {
    boolean critical = mutation.getNextMasterSite() == runtime.getSite() || mutation.isMultiSite();
    addImportedChange(mutation);
    countItem(
        critical || !BatchPolicy.mayPostponeImports(importBytes) || listener.isImportAwaited());
    appended.set(mutation.getOrigin(), mutation.getSequence());
  }

  @Override
  public void addCopy(Change copy) {
    addImportedChange(copy);
    countItem(/* isAwaited= */ true);
  }

  @Override
  public void addCopyEnd(SequenceVector base, SequenceVector target, SequenceVector predecessors) {
    addCopy(Change.createCopyEnd(base, target, predecessors));
    appended.raiseTo(target);
  }

  /** While space is low, periodic barriers would use up the reserve that a failover needs. */
  @Override
  public void addBarrier(Runnable onApplied) {
    if (confirmsWithoutEntry() && writer.getSpace() != QueueSpace.AVAILABLE) {
      confirmer.addWaiter(onApplied);
      return;
    }
    callbacks.add(onApplied);
    countItem(/* isAwaited= */ true);
    policy.recordRequest();
  }

  @Override
  public void addReadBarrier(Runnable onConfirmed) {
    if (confirmsWithoutEntry()) {
      confirmer.addWaiter(onConfirmed);
    } else {
      addBarrier(onConfirmed);
    }
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    if (confirmsWithoutEntry()) {
      confirmer.addWaiter(onConfirmed);
    } else {
      commitCallbacks.add(onConfirmed);
      countItem(/* isAwaited= */ true);
      policy.recordRequest();
    }
  }

  /**
   * One barrier follows the last change, so that the entry which a confirmation repeats is small.
   */
  private boolean confirmsWithoutEntry() {
    return logFull && partition.state().getPosition() > lastChangePosition;
  }

  @Override
  public void setLogFull(boolean isFull) {
    logFull = isFull;
  }

  @Override
  public void setExportedSequence(long sequence) {
    exportedSequence = sequence;
  }

  @Override
  public int getEntryOverheadBytes() {
    return entryOverheadBytes;
  }

  @Override
  public void expediteImports() {
    if (itemCount > 0 && !awaited) {
      awaited = true;
      runtime.scheduler().execute(this::flushEntry);
    }
  }

  /** Stops appending. Entries known to be committed are still applied, with no callbacks. */
  public void close() {
    closed = true;
    confirmer.close();
    writer.close();
  }

  private void addImportedChange(Change change) {
    addChange(change);
    importBytes += change.getLength();
    pendingImportBytes += change.getLength();
    importAllowanceBytes -= change.getLength();
  }

  private void addChange(Change change) {
    if (BatchPolicy.isEntryFull(changes.size())) {
      sealEntry();
    }
    lastChangePosition = nextPosition;
    change.write(changes);
    addedBytes += change.getLength();
  }

  private void countItem(boolean isAwaited) {
    if (itemCount++ == 0 || (isAwaited && !awaited)) {
      awaited = isAwaited;
      runtime.scheduler().execute(this::flushEntry);
    }
  }

  private void flushEntry() {
    if (closed) {
      return;
    }
    appendSealedEntries();
    if (itemCount == 0 || !hasAppendCapacity()) {
      return; // The next commit flushes.
    }
    long dueNanos = policy.computeDueNanos(!uncommitted.isEmpty(), awaited);
    long delayNanos = dueNanos - runtime.getNanos();
    if (delayNanos <= 0) {
      sealEntry();
      appendSealedEntries();
    } else if (!timerSet || dueNanos - timerNanos < 0) {
      timerSet = true;
      timerNanos = dueNanos;
      runtime.scheduler().schedule(delayNanos, () -> handleTimer(dueNanos));
    }
  }

  private void handleTimer(long dueNanos) {
    if (dueNanos == timerNanos) {
      timerSet = false;
      flushEntry();
    }
  }

  private void sealEntry() {
    loggedBytes += changes.size();
    SequenceVector required = appended.copy();
    required.raiseTo(partition.state().getProgress().required());
    long limitMillis = runtime.expiryClock().getStoredLimitMillis();
    long nowMillis = runtime.expiryClock().getEntryMillis();
    LogEntry entry =
        LogEntry.create(
            writer.getEpoch(),
            loggedBytes,
            nowMillis,
            limitMillis,
            exportedSequence,
            required,
            membership,
            changes);
    sealed.add(
        new Batch(nextPosition++, entry, importBytes, writeBytes, callbacks, commitCallbacks));
    entryOverheadBytes = QUEUE_HEADER_BYTES + entry.changesOffset();
    policy.recordSeal(itemCount);
    callbacks = new ArrayList<>();
    commitCallbacks = new ArrayList<>();
    changes.clear();
    itemCount = 0;
    importBytes = 0;
    writeBytes = 0;
  }

  private boolean hasAppendCapacity() {
    return BatchPolicy.hasAppendCapacity(uncommitted.size(), uncommittedBytes);
  }

  private void appendSealedEntries() {
    while (!sealed.isEmpty() && hasAppendCapacity()) {
      Batch batch = sealed.removeFirst();
      batch.sentNanos = runtime.getDeadlineClockNanos();
      uncommitted.add(batch);
      unapplied.add(batch);
      uncommittedBytes += batch.entry.bytes().length;
      runtime.metrics().appends++;
      runtime.metrics().appendedBytes += batch.entry.bytes().length;
      writer.append(batch.entry.bytes());
      listener.onAppended();
    }
  }

  @Override
  public void onCommitted(long position) {
    while (!closed && !uncommitted.isEmpty() && uncommitted.getFirst().position <= position) {
      Batch batch = uncommitted.removeFirst();
      uncommittedBytes -= batch.entry.bytes().length;
      lease.extend(batch.sentNanos);
      batch.committedNanos = runtime.getNanos();
      batch.commitCallbacks.forEach(Runnable::run);
      partition.applier().submitEntry(batch.entry, this::handleApplied);
    }
    flushEntry();
  }

  @Override
  public void onFailed(Exception cause) {
    listener.onFailed(cause);
  }

  private void handleApplied() {
    if (closed) {
      return;
    }
    Batch batch = unapplied.removeFirst();

    pendingImportBytes -= batch.importBytes;
    pendingWriteBytes -= batch.writeBytes;
    long waitNanos = runtime.getNanos() - batch.committedNanos;
    liveLimit.recordEntry(batch.importBytes, waitNanos);
    catchUpLimit.recordEntry(batch.importBytes, waitNanos);
    batch.callbacks.forEach(Runnable::run);
    listener.onApplied(waitNanos);
  }
}

package io.lineal.core.log;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.QueueSpace;
import io.lineal.core.spi.Transport;

/**
 * C1: gathers changes into entries, and passes each to the {@link EntryPipeline} when it is due.
 */
public final class Appender implements CommitLog, PartitionLog.Listener {
  private final Partition partition;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer writer;

  private final Listener listener;
  private final BatchPolicy policy;
  private final EpochConfirmer confirmer;
  private final AppendBudget budget;
  private final SequenceVector appended;
  private final OpenEntry changes = new OpenEntry();
  private final EntryEncoder encoder;
  private final EntryPipeline pipeline;
  private final Runnable flushTask = this::flushEntry;

  private PendingEntry.Waiters waiters = new PendingEntry.Waiters();
  private Membership membership;
  private int itemCount;

  private long lastChangePosition;

  private long timerNanos;
  private boolean timerSet;
  private boolean awaited;
  private boolean logFull;

  /** The events of an appender. */
  public interface Listener {
    void onAppended();

    /** {@code waitNanos} is the time since the entry's commit. */
    void onApplied(long waitNanos);

    void onFailed(Exception cause);

    /** Returns true if a request waits for a change that another site has yet to deliver. */
    boolean isImportAwaited();
  }

  /** Continues the log after the recovered entries, all of which {@code partition} has applied. */
  public Appender(
      Partition partition, PartitionLog.Writer writer, Leadership leadership, Listener listener) {
    this.partition = partition;
    this.runtime = partition.runtime();
    this.writer = writer;

    this.listener = listener;
    this.policy = new BatchPolicy(runtime);
    this.budget = new AppendBudget(runtime.settings().memoryLimits().getCopyBytes());
    this.appended = partition.state().getProgress().cursor().copy();
    this.membership = partition.state().getMembership();
    this.confirmer = new EpochConfirmer(runtime, writer, leadership, () -> listener.onApplied(0));
    this.lastChangePosition = writer.getRecoveredPosition();
    this.encoder = new EntryEncoder(partition, writer);
    this.pipeline = new EntryPipeline(partition, writer, leadership, budget, policy, listener);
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
    runtime.ticks().wake();
    lastChangePosition = encoder.getNextPosition();
    countItems(1, /* isAwaited= */ true);
  }

  @Override
  public boolean hasWriteCapacity() {
    return budget.hasWriteCapacity();
  }

  @Override
  public boolean hasImportCapacity() {
    return budget.hasImportCapacity() && hasImportSpace();
  }

  private boolean hasImportSpace() {
    return writer.getSpace() != QueueSpace.CRITICAL;
  }

  @Override
  public int getCatchUpCapacityBytes() {
    return hasImportSpace() ? budget.getCatchUpCapacityBytes() : 0;
  }

  @Override
  public boolean tryAdmitRecordCopy(int byteCount) {
    return budget.tryAdmitRecordCopy(byteCount);
  }

  AppendBudget getBudget() {
    return budget;
  }

  EntryPipeline getPipeline() {
    return pipeline;
  }

  @Override
  public void appendCatchUpEntryIfFull() {
    if (!pipeline.isClosed() && changes.getByteCount() >= Transport.CATCH_UP_MESSAGE_BYTES) {
      sealEntry();
      pipeline.appendSealedEntries();
    }
  }

  @Override
  public boolean isIdle() {
    return itemCount == 0 && pipeline.isEmpty();
  }

  @Override
  public void addOwnMutation(Change mutation, Runnable onApplied) {
    prepareChange();
    changes.addOwnMutation(mutation);
    appended.set(mutation.getOrigin(), mutation.getSequence());
    countWrite(mutation, onApplied);
  }

  @Override
  public void addOutcome(Change outcome, Runnable onApplied) {
    prepareChange();
    changes.addChange(outcome);
    countWrite(outcome, onApplied);
  }

  private void countWrite(Change change, Runnable onApplied) {
    budget.addWriteBytes(change.getLength());
    waiters.writeBytes += change.getLength();
    waiters.applyCallbacks.add(onApplied);
    countRequest();
  }

  @Override
  public void addImport(Change mutation) {
    prepareImport(mutation.getLength());
    changes.addChange(mutation);
    appended.set(mutation.getOrigin(), mutation.getSequence());
    countImports(1, isAwaited(mutation));
  }

  @Override
  public void addImports(ChangeRun mutations) {
    prepareImport(mutations.changes().length);
    changes.addImports(mutations);
    int count = 0;
    boolean isAwaited = false;
    for (ChangeReader reader = mutations.readChanges(); reader.hasNext(); count++) {
      Change mutation = reader.next();
      appended.set(mutation.getOrigin(), mutation.getSequence());
      isAwaited |= isAwaited(mutation);
    }
    countImports(count, isAwaited);
  }

  private boolean isAwaited(Change imported) {
    return imported.getNextMasterSite() == runtime.getSite() || imported.isMultiSite();
  }

  @Override
  public void addCopy(Change copy) {
    prepareImport(copy.getLength());
    changes.addChange(copy);
    countItems(1, /* isAwaited= */ true);
  }

  @Override
  public void addCopyEnd(SequenceVector base, SequenceVector target, SequenceVector predecessors) {
    addCopy(Change.createCopyEnd(base, target, predecessors));
    appended.raiseTo(target);
  }

  @Override
  public void addLoadEnd(int origin, long sequence) {
    SequenceVector target = new SequenceVector();
    target.set(origin, sequence);
    addCopy(Change.createLoadEnd(target));
    appended.raiseTo(target);
  }

  /** While space is low, periodic barriers would use up the reserve that a failover needs. */
  @Override
  public void addBarrier(Runnable onApplied) {
    if (confirmsWithoutEntry() && writer.getSpace() != QueueSpace.AVAILABLE) {
      confirmer.addWaiter(onApplied);
      return;
    }
    waiters.applyCallbacks.add(onApplied);
    countRequest();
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
      waiters.commitCallbacks.add(onConfirmed);
      countRequest();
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
    encoder.setExportedSequence(sequence);
  }

  @Override
  public long getAppliedImportBytes() {
    return budget.getAppliedImportBytes();
  }

  @Override
  public int getEntryOverheadBytes() {
    return encoder.getOverheadBytes();
  }

  @Override
  public void expediteImports() {
    if (itemCount > 0 && !awaited) {
      awaited = true;
      runtime.scheduler().execute(flushTask);
    }
  }

  /** Stops appending. Entries known to be committed are still applied, with no callbacks. */
  public void close() {
    pipeline.close();
    confirmer.close();
    writer.close();
  }

  private void prepareImport(int byteCount) {
    prepareChange();
    budget.addImportBytes(byteCount);
    waiters.importBytes += byteCount;
  }

  private void prepareChange() {
    if (BatchPolicy.isEntryFull(changes.getByteCount())) {
      sealEntry();
    }
    lastChangePosition = encoder.getNextPosition();
  }

  private void countRequest() {
    countItems(1, /* isAwaited= */ true);
    policy.recordRequest();
  }

  private void countImports(int count, boolean isAwaited) {
    countItems(
        count,
        isAwaited
            || !BatchPolicy.mayPostponeImports(waiters.importBytes)
            || listener.isImportAwaited());
  }

  private void countItems(int count, boolean isAwaited) {
    if (itemCount == 0 || (isAwaited && !awaited)) {
      awaited = isAwaited;
      runtime.scheduler().execute(flushTask);
    }
    itemCount += count;
  }

  private void flushEntry() {
    if (pipeline.isClosed()) {
      return;
    }
    pipeline.appendSealedEntries();
    if (itemCount == 0 || !pipeline.hasAppendCapacity()) {
      return; // The next commit flushes.
    }
    long dueNanos = policy.computeDueNanos(pipeline.hasUncommittedEntry(), awaited);
    if (runtime.hasReached(dueNanos)) {
      sealEntry();
      pipeline.appendSealedEntries();
    } else if (!timerSet || dueNanos - timerNanos < 0) {
      timerSet = true;
      timerNanos = dueNanos;
      runtime.ticks().scheduleTogether(dueNanos, new Timer(this, dueNanos));
    }
  }

  private record Timer(Appender appender, long dueNanos) implements Runnable {
    @Override
    public void run() {
      appender.handleTimer(dueNanos);
    }
  }

  private void handleTimer(long dueNanos) {
    if (dueNanos == timerNanos) {
      timerSet = false;
      flushEntry();
    }
  }

  private void sealEntry() {
    pipeline.addSealedEntry(encoder.encodeEntry(changes, appended, membership, waiters));
    policy.recordSeal(itemCount);
    waiters = new PendingEntry.Waiters();
    itemCount = 0;
  }

  @Override
  public void onCommitted(long position) {
    pipeline.commitEntries(position);
    flushEntry();
  }

  @Override
  public void onFailed(Exception cause) {
    listener.onFailed(cause);
  }
}

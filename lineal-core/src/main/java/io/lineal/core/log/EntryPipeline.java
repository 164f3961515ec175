package io.lineal.core.log;

import io.lineal.core.format.ChangeRun;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.PartitionLog;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** C1: appends a leader's sealed entries in order, and applies each one once it is committed. */
final class EntryPipeline {

  private final Partition partition;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer writer;
  private final Leadership leadership;
  private final AppendBudget budget;
  private final BatchPolicy policy;
  private final Appender.Listener listener;
  private final ArrayDeque<PendingEntry> sealed = new ArrayDeque<>(1);
  private final ArrayDeque<PendingEntry> uncommitted = new ArrayDeque<>(1);
  private final ArrayDeque<PendingEntry> unapplied = new ArrayDeque<>(1);
  private final Runnable appliedTask = this::handleApplied;
  private long uncommittedBytes;
  private boolean closed;

  EntryPipeline(
      Partition partition,
      PartitionLog.Writer writer,
      Leadership leadership,
      AppendBudget budget,
      BatchPolicy policy,
      Appender.Listener listener) {
    this.partition = partition;
    this.runtime = partition.runtime();
    this.writer = writer;
    this.leadership = leadership;
    this.budget = budget;
    this.policy = policy;
    this.listener = listener;
  }

  boolean isEmpty() {
    return sealed.isEmpty() && unapplied.isEmpty();
  }

  boolean isClosed() {
    return closed;
  }

  boolean hasUncommittedEntry() {
    return !uncommitted.isEmpty();
  }

  boolean hasAppendCapacity() {
    return BatchPolicy.hasAppendCapacity(uncommitted.size(), uncommittedBytes);
  }

  /** Returns the size of the appended entries up to {@code position} that are not applied yet. */
  long countUnappliedBytes(long position) {
    long byteCount = 0;
    for (PendingEntry pending : unapplied) {
      byteCount += pending.position <= position ? pending.getLength() : 0;
    }
    return byteCount;
  }

  /** Returns the entry at {@code position} if it has been appended and not applied yet. */
  @Nullable PendingEntry findUnappliedEntry(long position) {
    for (PendingEntry pending : unapplied) {
      if (pending.position == position) {
        return pending;
      }
    }
    return null;
  }

  /** Queues {@code entry} for {@link #appendSealedEntries}. */
  void addSealedEntry(PendingEntry entry) {
    sealed.add(entry);
  }

  void appendSealedEntries() {
    while (!sealed.isEmpty() && hasAppendCapacity()) {
      PendingEntry pending = sealed.removeFirst();
      pending.sentNanos = runtime.getDeadlineClockNanos();
      uncommitted.add(pending);
      unapplied.add(pending);
      uncommittedBytes += pending.getLength();
      runtime.metrics().appends++;
      runtime.metrics().appendedBytes += pending.getLength();
      if (pending.packedEntry.length > 0) {
        writer.appendPacked(pending.entry.bytes(), pending.packedEntry);
      } else {
        writer.append(pending.entry.bytes());
      }
      listener.onAppended();
    }
  }

  void commitEntries(long lastPosition) {
    while (!closed && !uncommitted.isEmpty() && uncommitted.getFirst().position <= lastPosition) {
      PendingEntry pending = uncommitted.removeFirst();
      uncommittedBytes -= pending.getLength();
      leadership.recordCommit(pending.sentNanos);
      pending.committedNanos = runtime.getNanos();
      pending.waiters.commitCallbacks.forEach(Runnable::run);
      partition.applier().submitEntry(pending.entry, appliedTask);
    }
  }

  /** Entries known to be committed are still applied, with no callbacks. */
  void close() {
    closed = true;
  }

  private void handleApplied() {
    if (closed) {
      return;
    }
    PendingEntry pending = unapplied.removeFirst();
    long waitNanos = runtime.getNanos() - pending.committedNanos;
    long latencyNanos = runtime.getDeadlineClockNanos() - pending.sentNanos;
    budget.releaseEntry(
        pending.waiters.writeBytes,
        pending.waiters.importBytes,
        Math.max(waitNanos, latencyNanos / 2));
    partition.state().getHistory().setLatestOwnRun(pending.ownMutations);
    policy.recordAnswers();
    pending.waiters.applyCallbacks.forEach(Runnable::run);
    listener.onApplied(waitNanos);
    partition.state().getHistory().setLatestOwnRun(ChangeRun.EMPTY);
  }
}

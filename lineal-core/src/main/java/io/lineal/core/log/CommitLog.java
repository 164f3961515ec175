package io.lineal.core.log;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.SequenceVector;

/** C1: a leader's log. What is added commits and is applied in that order, or the epoch ends. */
public interface CommitLog {
  /** Returns the cursor vector, counting changes not committed yet. It changes with each append. */
  SequenceVector getAppended();

  boolean hasWriteCapacity();

  boolean hasImportCapacity();

  /** X7: returns how much of a backlog or a copy may be added now. */
  int getCatchUpCapacityBytes();

  /**
   * Returns true if a record that a master has attached to its reply may be added (S6). A request
   * waits for it, so it may exceed the imports' share of the pipeline and, within a credit that
   * {@code byteCount} is charged to, a standby's throttle (O3).
   */
  boolean tryAdmitRecordCopy(int byteCount);

  /** Returns true if everything that was added has been applied. */
  boolean isIdle();

  /** Adds the next mutation of this site, and runs {@code onApplied} after its commit. */
  void addOwnMutation(Change mutation, Runnable onApplied);

  /** T7: like {@link #addOwnMutation}, for the result of a keyed write that takes no version. */
  void addOutcome(Change outcome, Runnable onApplied);

  /** X1: adds another origin's mutation. */
  void addImport(Change mutation);

  /** Like {@link #addImport} for each of {@code mutations}, but logs their packed encoding. */
  void addImports(ChangeRun mutations);

  void addCopy(Change copy);

  void addCopyEnd(SequenceVector base, SequenceVector target, SequenceVector predecessors);

  /** L4: raises the cursor of {@code origin} to {@code sequence}, past the loaded rows. */
  void addLoadEnd(int origin, long sequence);

  /** Runs {@code onApplied} after the commit of an entry that has not been appended yet (R4). */
  void addBarrier(Runnable onApplied);

  /**
   * Runs {@code onConfirmed} once the earlier changes are applied, and the leadership is confirmed
   * anew. That takes a barrier, unless the log is full: reads must not grow it without a bound.
   */
  void addReadBarrier(Runnable onConfirmed);

  /**
   * R2: like {@link #addReadBarrier}, but does not wait until the earlier changes are applied. None
   * of those has been acknowledged or read, and a backlog of imports would delay every read.
   */
  void confirmLeadership(Runnable onConfirmed);

  /** Tells whether the log's entries, with their headers, have reached its size limit. */
  void setLogFull(boolean isFull);

  /** Sets {@link io.lineal.core.format.LogEntry#exportedSequence} for the next entries. */
  void setExportedSequence(long sequence);

  /** Returns the size of the imports and copies that this leader has added and applied. */
  long getAppliedImportBytes();

  /** Returns the bytes that the queue stores with each entry, besides its changes. */
  int getEntryOverheadBytes();

  /**
   * Appends the open entry if it has reached the size of a catch-up message. Such entries are kept
   * short, because the live writes in one wait until all of it is applied (X7).
   */
  void appendCatchUpEntryIfFull();

  /** Stops postponing the imports that have been added, because something waits for them. */
  void expediteImports();
}

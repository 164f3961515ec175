package io.lineal.core.log;

import io.lineal.core.format.Change;
import io.lineal.core.format.SequenceVector;

/** C1: a leader's log. What is added commits and is applied in that order, or the epoch ends. */
public interface CommitLog {
  /** Returns the cursor vector, counting changes not committed yet. It changes with each append. */
  SequenceVector getAppended();

  boolean hasWriteCapacity();

  boolean hasImportCapacity();

  boolean hasCatchUpCapacity();

  /** S6: a request waits for such a copy, so it need not wait for the share of the imports. */
  boolean hasRecordCopyCapacity();

  /** Returns true if everything that was added has been applied. */
  boolean isIdle();

  /** Adds the next mutation of this site, and runs {@code onApplied} after its commit. */
  void addOwnMutation(Change mutation, Runnable onApplied);

  /** B1, B3, T5: the payload is logged only if this site may have to recover it alone. */
  void addImport(Change mutation);

  void addCopy(Change copy);

  void addCopyEnd(SequenceVector base, SequenceVector target, SequenceVector predecessors);

  /** Runs {@code onApplied} after the commit of an entry that has not been appended yet (R4). */
  void addBarrier(Runnable onApplied);

  /** X7: keeps entries short, because the live writes in one wait until all of it is applied. */
  void appendCatchUpEntryIfFull();

  /** Stops postponing the imports that have been added, because something waits for them. */
  void expediteImports();
}

package io.lineal.core.log;

import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import io.lineal.protocol.FormatLevel;
import java.util.List;

/** Gives the entries of one epoch their positions and headers. */
final class EntryEncoder {
  /** About what a queue node adds to an entry: its address, checksums and padding. */
  private static final int QUEUE_HEADER_BYTES = 64;

  private final PartitionState state;
  private final ExpiryClock expiryClock;
  private final long epoch;
  private int overheadBytes = QUEUE_HEADER_BYTES;
  private long nextPosition;
  private long loggedBytes;
  private long exportedSequence;

  EntryEncoder(ReplicaView replica, PartitionLog.Writer writer) {
    this.state = replica.state();
    this.expiryClock = replica.runtime().expiryClock();
    this.epoch = writer.getEpoch();
    this.nextPosition = writer.getRecoveredPosition() + 1;
    this.loggedBytes = state.getProgress().loggedBytes();
    this.exportedSequence = state.getExportedSequence();
  }

  long getNextPosition() {
    return nextPosition;
  }

  /** Returns the bytes that the queue stores with each entry, besides its changes. */
  int getOverheadBytes() {
    return overheadBytes;
  }

  void setExportedSequence(long sequence) {
    exportedSequence = sequence;
  }

  /** Empties {@code changes} into the next entry. {@code appended} includes them. */
  PendingEntry encodeEntry(
      OpenEntry changes,
      SequenceVector appended,
      Membership membership,
      PendingEntry.Waiters waiters) {
    loggedBytes += changes.getByteCount();
    boolean isPacked = changes.getByteCount() > 0 && state.getFormatLevel() == FormatLevel.CURRENT;
    List<ChangeRun> runs = changes.takeRuns(isPacked);
    SequenceVector required = appended.copy();
    required.raiseTo(state.getProgress().required());
    LogEntry entry =
        LogEntry.create(
            epoch,
            loggedBytes,
            expiryClock.getEntryMillis(),
            expiryClock.getStoredLimitMillis(),
            exportedSequence,
            required,
            membership,
            runs);
    overheadBytes = QUEUE_HEADER_BYTES + entry.changesOffset();
    return new PendingEntry(nextPosition++, entry, runs, isPacked, waiters);
  }
}

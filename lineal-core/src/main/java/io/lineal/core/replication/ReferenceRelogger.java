package io.lineal.core.replication;

import static java.util.Objects.requireNonNullElse;

import io.lineal.core.catchup.SweepBuilder;
import io.lineal.core.format.Change;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.PartitionWalk;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * B12: tracks whether the log has entries of an earlier release. Those of 0.1.0 have even moves and
 * tombstones by reference, so this logs a copy of each record that another site has changed since
 * the log's first entry. A later leader starts again, until those entries are trimmed.
 */
final class ReferenceRelogger {
  /** More imports than one entry holds. Its header has only the sequences at its end. */
  private static final long MAX_ENTRY_IMPORT_COUNT = 1 << 15;

  /** The first version of {@link LogEntry} whose writer logged all moves in full. */
  private static final int FULL_MOVES_FORMAT_VERSION = 4;

  private static final int SWEEP_KEY_COUNT = 256;

  private final ReplicaView replica;
  private final PartitionLog.Writer log;
  private final CommitLog commitLog;
  private final BooleanSupplier hasCopyCapacity;
  private @Nullable PartitionWalk walk;
  private @Nullable ScanPosition sweepPosition;
  private long inspectedPosition;
  private boolean hasSeenTrim;
  private boolean reading;
  private boolean sweeping;
  private boolean closed;
  private boolean mayHaveReferences = true;
  private boolean mayOmitMoves = true;

  ReferenceRelogger(
      ReplicaView replica,
      PartitionLog.Writer log,
      CommitLog commitLog,
      BooleanSupplier hasCopyCapacity) {
    this.replica = replica;
    this.log = log;
    this.commitLog = commitLog;
    this.hasCopyCapacity = hasCopyCapacity;
  }

  /** B1: returns false if a replay of the log needs no other site. */
  boolean mayHaveReferences() {
    return mayHaveReferences;
  }

  /** B3, B10: returns true if a replay of the log yields every imported move and tombstone. */
  boolean isFinished() {
    return !mayOmitMoves || (walk != null && walk.isFinished());
  }

  /** B10: returns false once the log is known to have no entry of release 0.1.0. */
  boolean mayOmitTombstones() {
    return mayOmitMoves;
  }

  /** Takes the entry up to which the log is about to be trimmed, which often saves a read. */
  void handleTrim(long position, LogEntry entry) {
    hasSeenTrim = true;
    if (mayHaveReferences && position == log.getFirstPosition()) {
      inspectFirstEntry(position, entry);
    }
  }

  void tick() {
    long position = log.getFirstPosition();
    // A later leader may have trimmed past this one's last entry.
    boolean isReadable = position <= replica.state().getPosition();
    if (mayHaveReferences
        && hasSeenTrim
        && !reading
        && position != inspectedPosition
        && isReadable) {
      reading = true;
      log.read(
          position,
          position,
          1,
          entries -> {
            reading = false;
            inspectFirstEntry(position, LogEntry.parse(entries.getFirst()));
          },
          _ -> reading = false);
    }
    if (walk != null) {
      walk.step();
      if (walk.isFinished()) {
        logSweep();
      }
    }
  }

  void close() {
    closed = true;
  }

  private void inspectFirstEntry(long position, LogEntry entry) {
    inspectedPosition = position;
    int formatVersion = entry.bytes()[0];
    mayHaveReferences = LogEntry.mayOmitImports(entry.bytes());
    mayOmitMoves = formatVersion < FULL_MOVES_FORMAT_VERSION;
    if (mayOmitMoves && walk == null) {
      SequenceVector first = entry.required();
      walk =
          new PartitionWalk(
              replica,
              (origin, sequence) -> isImportedSince(first, origin, sequence),
              this::canContinue,
              this::logCopies);
      if (replica.state().getPurge().hasStarted()) {
        sweepPosition = ScanPosition.atSlot(replica.runtime().getSlots().firstSlot());
      }
    }
  }

  private boolean canContinue() {
    return !closed && mayOmitMoves && hasCopyCapacity.getAsBoolean();
  }

  /** G6: a tombstone that release 0.2.0 has purged cannot be copied, so sweeps stand in for it. */
  private void logSweep() {
    ScanPosition from = sweepPosition;
    Progress progress = replica.state().getProgress();
    if (from == null
        || sweeping
        || !canContinue()
        || !progress.cursor().covers(progress.membership().purge().completed().end())) {
      return;
    }
    sweepPosition = replica.store().scanHeaders(from, SWEEP_KEY_COUNT).next();
    ScanPosition to =
        requireNonNullElse(
            sweepPosition, ScanPosition.atSlot(replica.runtime().getSlots().endSlot()));
    sweeping = true;
    commitLog.addCopy(new SweepBuilder(replica, from, to).createSweep(to));
    commitLog.addBarrier(
        () -> {
          sweeping = false;
          logSweep();
        });
  }

  /** A record beyond the required sequences is a copy, which the log has in full. */
  private boolean isImportedSince(SequenceVector first, int origin, long sequence) {
    return origin != replica.runtime().getSite()
        && !first.covers(origin, sequence + MAX_ENTRY_IMPORT_COUNT)
        && replica.state().getProgress().required().covers(origin, sequence);
  }

  private void logCopies(List<ScanPage.Entry> records, Consumer<Boolean> onHandled) {
    for (ScanPage.Entry entry : records) {
      commitLog.addCopy(Change.createCopy(entry.key(), entry.record(), List.of()));
    }
    commitLog.addBarrier(() -> onHandled.accept(true));
  }
}

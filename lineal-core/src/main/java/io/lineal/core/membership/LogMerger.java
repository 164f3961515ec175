package io.lineal.core.membership;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.LogReplay;
import io.lineal.core.log.Standbys;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F8: logs this incarnation's mutations again, as copies, if no other site can import them. The
 * next rebuild then merges them like the records of any source. A later leader starts again.
 */
final class LogMerger {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogMerger.class);

  private final ReplicaView replica;
  private final CommitLog commitLog;
  private final Standbys standbys;
  private final LogReplay replay;
  private long mergedSequence;
  private boolean busy;
  private boolean failed;

  LogMerger(ReplicaView replica, CommitLog commitLog, Standbys standbys, PartitionLog.Writer log) {
    this.replica = replica;
    this.commitLog = commitLog;
    this.standbys = standbys;
    this.replay = new LogReplay(replica, log);
  }

  /**
   * Continues with the mutations after {@code baseSequence}. Returns true once all up to {@code
   * lastSequence} are committed again, and no replica would skip them (TrimmedLogRecovery).
   */
  boolean mergeMutations(long baseSequence, long lastSequence) {
    mergedSequence = Math.max(mergedSequence, baseSequence);
    if (!busy && !failed && mergedSequence < lastSequence) {
      busy = true;
      replay.readRun(mergedSequence + 1, this::addCopies, _ -> busy = false);
    }
    return lastSequence <= baseSequence
        || (mergedSequence >= lastSequence && standbys.canAllReplicasReplay());
  }

  private void addCopies(LogReplay.@Nullable Run run) {
    if (run == null) {
      stopMerge("its first mutations are trimmed");
      return;
    }
    for (ChangeReader changes = new ChangeReader(run.mutations(), 0); changes.hasNext(); ) {
      Change change = changes.next();
      if (change.getKind() != Change.Kind.IMAGE) {
        stopMerge("a mutation has only the changed fields of its record");
        return;
      }
      byte[] record =
          Arrays.copyOfRange(change.bytes(), change.getRecordOffset(), change.getEndOffset());
      commitLog.addCopy(Change.createCopy(change.getKey(), record, List.of()));
      commitLog.appendCatchUpEntryIfFull();
    }
    commitLog.addBarrier(
        () -> {
          mergedSequence = run.endSequence() - 1;
          busy = false;
        });
  }

  private void stopMerge(String cause) {
    failed = true;
    LOGGER.warn(
        "Partition {} can neither export its log nor rebuild from it: {}",
        replica.runtime().settings().partition(),
        cause);
  }
}

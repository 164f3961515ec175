package io.lineal.core.log;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.LogEntry;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads this site's own mutations back from its queue, one run at a time. */
public final class LogReplay {
  private static final int READ_BYTES = 1 << 20;
  private static final long UNKNOWN_POSITION = 0;

  private final ReplicaView replica;
  private final PartitionLog.Writer log;
  private final int origin;
  private final int maxRunBytes;
  private final ArrayDeque<byte[]> bufferedEntries = new ArrayDeque<>();
  private long nextPosition = UNKNOWN_POSITION;
  private long nextSequence;

  /** Consecutive mutations, possibly none, up to but without {@code endSequence}. */
  public record Run(ByteSink mutations, long endSequence) {}

  /** Creates a replay whose runs each have all that one read of the queue returns. */
  public LogReplay(ReplicaView replica, PartitionLog.Writer log) {
    this(replica, log, Integer.MAX_VALUE);
  }

  /** Creates a replay whose runs have one entry, or as many as fit in {@code maxRunBytes}. */
  public LogReplay(ReplicaView replica, PartitionLog.Writer log, int maxRunBytes) {
    this.maxRunBytes = maxRunBytes;
    this.replica = replica;
    this.log = log;
    this.origin = replica.runtime().getSite();
  }

  /**
   * Reads from {@code firstSequence}, which must be applied. A read that continues the previous one
   * needs no search, and calls {@code onRun} at once if that one left entries.
   *
   * @param onRun receives null if that mutation has been trimmed
   */
  public void readRun(
      long firstSequence, Consumer<@Nullable Run> onRun, Consumer<Exception> onFailure) {
    if (firstSequence == nextSequence && !bufferedEntries.isEmpty()) {
      onRun.accept(collectMutations(takeEntries()));
      return;
    }
    bufferedEntries.clear();
    long knownPosition = firstSequence == nextSequence ? nextPosition : UNKNOWN_POSITION;
    nextPosition = UNKNOWN_POSITION;
    nextSequence = firstSequence;
    if (knownPosition != UNKNOWN_POSITION) {
      readFrom(knownPosition, onRun, onFailure);
      return;
    }
    new LogSearch(
            log,
            (_, entry) -> entry.required().covers(origin, firstSequence),
            position -> readFrom(position, onRun, onFailure),
            onFailure)
        .findFirst(log.getFirstPosition(), replica.state().getPosition());
  }

  private void readFrom(
      long position, Consumer<@Nullable Run> onRun, Consumer<Exception> onFailure) {
    log.read(
        position,
        replica.state().getPosition(),
        READ_BYTES,
        entries -> {
          nextPosition = position + entries.size();
          bufferedEntries.addAll(entries);
          onRun.accept(collectMutations(takeEntries()));
        },
        onFailure);
  }

  private List<byte[]> takeEntries() {
    List<byte[]> entries = new ArrayList<>();
    long byteCount = 0;
    do {
      entries.add(bufferedEntries.removeFirst());
      byteCount += entries.getLast().length;
    } while (!bufferedEntries.isEmpty()
        && byteCount + bufferedEntries.getFirst().length <= maxRunBytes);
    return entries;
  }

  private @Nullable Run collectMutations(List<byte[]> entries) {
    ByteSink mutations = new ByteSink(entries.stream().mapToInt(entry -> entry.length).sum());
    for (byte[] bytes : entries) {
      LogEntry entry = LogEntry.parse(bytes);
      for (ChangeReader changes = entry.readChanges(); changes.hasNext(); ) {
        Change change = changes.next();
        if (change.isMutation()
            && change.getOrigin() == origin
            && change.getSequence() == nextSequence) {
          change.write(mutations);
          nextSequence++;
        }
      }
      if (entry.required().covers(origin, nextSequence)) {
        return null; // It was in an earlier entry.
      }
    }
    return new Run(mutations, nextSequence);
  }
}

package io.lineal.core.log;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.LogEntry;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one origin's mutations back from this site's queue, one read at a time. */
public final class LogReplay {
  public static final int MAX_READ_BYTES = 1 << 20;

  private static final long UNKNOWN_POSITION = 0;

  private final ReplicaView replica;
  private final PartitionLog.Writer log;
  private final int origin;
  private final int readBytes;
  private final int maxRunBytes;
  private long nextPosition = UNKNOWN_POSITION;
  private long nextSequence;

  /** Consecutive mutations, possibly none, up to but without {@code endSequence}. */
  public record Run(byte[] mutations, long endSequence) {}

  /** Creates a replay of this site's mutations, for {@link #readRun}. */
  public LogReplay(ReplicaView replica, PartitionLog.Writer log) {
    this(replica, log, replica.runtime().getSite(), MAX_READ_BYTES, Integer.MAX_VALUE);
  }

  /**
   * Creates a replay for {@link #readRuns}.
   *
   * @param readBytes the size of the entries, of all origins, that one read requests
   * @param maxRunBytes the size at which a run ends, with the mutation that reaches it
   */
  public LogReplay(
      ReplicaView replica, PartitionLog.Writer log, int origin, int readBytes, int maxRunBytes) {
    this.replica = replica;
    this.log = log;
    this.origin = origin;
    this.readBytes = readBytes;
    this.maxRunBytes = maxRunBytes;
  }

  /** Like {@link #readRuns}, for a replay that does not split a read. It passes null for none. */
  public void readRun(
      long firstSequence, Consumer<@Nullable Run> onRun, Consumer<Exception> onFailure) {
    readRuns(
        firstSequence, runs -> onRun.accept(runs.isEmpty() ? null : runs.getFirst()), onFailure);
  }

  /**
   * Reads from {@code firstSequence}, which must be applied. A read that continues the previous one
   * needs no search.
   *
   * @param onRuns receives an empty list if the log lacks that mutation: it has been trimmed, or it
   *     reached this site in a copy
   */
  public void readRuns(
      long firstSequence, Consumer<List<Run>> onRuns, Consumer<Exception> onFailure) {
    long knownPosition = firstSequence == nextSequence ? nextPosition : UNKNOWN_POSITION;
    nextPosition = UNKNOWN_POSITION;
    nextSequence = firstSequence;
    if (knownPosition != UNKNOWN_POSITION) {
      readFrom(knownPosition, onRuns, onFailure);
      return;
    }
    new LogSearch(
            log,
            (_, entry) -> entry.required().covers(origin, firstSequence),
            position -> readFrom(position, onRuns, onFailure),
            onFailure)
        .findFirst(log.getFirstPosition(), replica.state().getPosition());
  }

  private void readFrom(long position, Consumer<List<Run>> onRuns, Consumer<Exception> onFailure) {
    log.read(
        position,
        replica.state().getPosition(),
        readBytes,
        entries -> onRuns.accept(collectRuns(position, entries)),
        onFailure);
  }

  private List<Run> collectRuns(long position, List<byte[]> entries) {
    List<Change> mutations = new ArrayList<>();
    nextPosition = position;
    for (byte[] bytes : entries) {
      LogEntry entry = LogEntry.parse(bytes);
      for (ChangeReader changes = entry.readChanges(); changes.hasNext(); ) {
        Change change = changes.next();
        if (change.isMutation()
            && change.getOrigin() == origin
            && change.getSequence() == nextSequence) {
          mutations.add(change);
          nextSequence++;
        }
      }
      if (entry.required().covers(origin, nextSequence)) {
        return mutations.isEmpty() ? List.of() : splitIntoRuns(mutations);
      }
      nextPosition++;
    }
    return splitIntoRuns(mutations);
  }

  /** Returns at least one run. */
  private List<Run> splitIntoRuns(List<Change> mutations) {
    List<Run> runs = new ArrayList<>();
    int startIndex = 0;
    do {
      int endIndex = startIndex;
      int byteCount = 0;
      while (endIndex < mutations.size() && byteCount < maxRunBytes) {
        byteCount += mutations.get(endIndex++).getLength();
      }
      ByteSink output = new ByteSink(byteCount);
      mutations.subList(startIndex, endIndex).forEach(mutation -> mutation.write(output));
      runs.add(new Run(output.finish(), nextSequence - (mutations.size() - endIndex)));
      startIndex = endIndex;
    } while (startIndex < mutations.size());
    return runs;
  }
}

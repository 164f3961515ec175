package io.lineal.core.partition;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The most recently applied entries, in bounded memory. Standbys are fed from it by position, and
 * other sites by origin and sequence (X1, X4), so a healthy cluster never reads its queue.
 */
public final class History {
  // Bounds the memory of the index when entries are small.
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final long maxBytes;
  private final TreeMap<Long, byte[]> entriesByPosition = new TreeMap<>();
  private final List<TreeMap<Long, Run>> runsByOrigin;
  private final List<Run> openRuns = new ArrayList<>();
  private long retainedBytes;

  /** Mutations of one origin with consecutive sequences, adjacent in one entry. */
  private static final class Run {
    private final Change first;
    private int endOffset;
    private long lastSequence;
    private long position;

    private Run(Change first) {
      this.first = first;
    }
  }

  History(int siteCount, long maxBytes) {
    this.maxBytes = maxBytes;
    this.runsByOrigin = Stream.generate(TreeMap<Long, Run>::new).limit(siteCount).toList();
  }

  /** Records a mutation of the entry being applied, which has advanced the cursor. */
  void addMutation(Change mutation) {
    Run run = openRuns.isEmpty() ? null : openRuns.getLast();
    if (run == null
        || run.endOffset != mutation.offset()
        || run.first.getOrigin() != mutation.getOrigin()) {
      run = new Run(mutation);
      openRuns.add(run);
    }
    run.endOffset = mutation.getEndOffset();
    run.lastSequence = mutation.getSequence();
  }

  void addEntry(long position, byte[] entry) {
    for (Run run : openRuns) {
      run.position = position;
      runsByOrigin.get(run.first.getOrigin()).put(run.first.getSequence(), run);
    }
    openRuns.clear();
    entriesByPosition.put(position, entry);
    retainedBytes += entry.length + ENTRY_OVERHEAD_BYTES;
    while (retainedBytes > maxBytes && entriesByPosition.size() > 1) {
      evictOldestEntry();
    }
  }

  void clear() {
    while (!entriesByPosition.isEmpty()) {
      evictOldestEntry();
    }
  }

  private void evictOldestEntry() {
    Map.Entry<Long, byte[]> oldest = entriesByPosition.pollFirstEntry();
    retainedBytes -= oldest.getValue().length + ENTRY_OVERHEAD_BYTES;
    for (TreeMap<Long, Run> runs : runsByOrigin) {
      while (!runs.isEmpty() && runs.firstEntry().getValue().position <= oldest.getKey()) {
        runs.pollFirstEntry();
      }
    }
  }

  public byte @Nullable [] findEntry(long position) {
    return entriesByPosition.get(position);
  }

  public int getEntryCount() {
    return entriesByPosition.size();
  }

  /**
   * Writes consecutive mutations of {@code origin} from {@code firstSequence}, until {@code output}
   * has {@code maxBytes}. Returns the first sequence not written.
   */
  public long writeMutations(int origin, long firstSequence, int maxBytes, ByteSink output) {
    long nextSequence = firstSequence;
    while (output.size() < maxBytes) {
      Map.Entry<Long, Run> floor = runsByOrigin.get(origin).floorEntry(nextSequence);
      if (floor == null || floor.getValue().lastSequence < nextSequence) {
        break;
      }
      Run run = floor.getValue();
      Change mutation = run.first;
      while (mutation.getSequence() < nextSequence) {
        mutation = new Change(mutation.bytes(), mutation.getEndOffset());
      }
      output.put(mutation.bytes(), mutation.offset(), run.endOffset - mutation.offset());
      nextSequence = run.lastSequence + 1;
    }
    return nextSequence;
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.ChangeRun;
import io.lineal.protocol.Limits;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The most recently applied entries, in bounded memory. Standbys are fed from it by position, and
 * other sites by origin and sequence (X1, X4), so a healthy cluster never reads its queue.
 */
public final class History {
  private final ByteRing bytes;
  private final SpanIndex entries = new SpanIndex();
  private final List<SpanIndex> runsByOrigin;
  private ChangeRun latestOwnRun = ChangeRun.EMPTY;
  private long removedOffset;

  /** Adds {@code shareBytes} to {@code pool}, all of which this history may then use. */
  History(ChunkPool pool, long shareBytes) {
    this.bytes = new ByteRing(pool, shareBytes, this::removeOverwritten);
    this.runsByOrigin = Stream.generate(SpanIndex::new).limit(Limits.MAX_SITE_COUNT).toList();
  }

  /** Indexes a mutation of the entry that {@link #addEntry} receives next. */
  void addMutation(Change mutation) {
    long entryOffset = bytes.getEndOffset();
    runsByOrigin
        .get(mutation.getOrigin())
        .addOrExtend(
            mutation.getSequence(),
            entryOffset + mutation.offset(),
            entryOffset + mutation.getEndOffset());
  }

  void addEntry(long position, byte[] entry) {
    entries.add(position, bytes.getEndOffset(), bytes.getEndOffset() + entry.length);
    bytes.append(entry);

    if (bytes.getStartOffset() > removedOffset) {
      removeOverwritten();
    }
  }

  private void removeOverwritten() {
    removedOffset = bytes.getStartOffset();
    removeBefore(removedOffset);
  }

  /** Returns how many bytes of further entries the history can be expected to retain. */
  public long getCapacityBytes() {
    return Math.max(bytes.getShareBytes(), bytes.getEndOffset() - bytes.getStartOffset());
  }

  /** Returns the memory to the shard's other histories. This one must not be used afterwards. */
  public void release() {
    bytes.release();
  }

  /** Offers this site's mutations of the last entry to the streams, which then need no copy. */
  public void setLatestOwnRun(ChangeRun mutations) {
    latestOwnRun = mutations;
  }

  /** Returns the run of {@link #setLatestOwnRun} if it starts at {@code firstSequence}. */
  public @Nullable ChangeRun findLatestOwnRun(long firstSequence) {
    ChangeReader mutations = latestOwnRun.readChanges();
    return mutations.hasNext() && mutations.peek().getSequence() == firstSequence
        ? latestOwnRun
        : null;
  }

  void clear() {
    removeBefore(bytes.getEndOffset());
  }

  private void removeBefore(long offset) {
    entries.removeBefore(offset);
    for (SpanIndex runs : runsByOrigin) {
      runs.removeBefore(offset);
    }
  }

  public byte @Nullable [] findEntry(long position) {
    long span = entries.find(position);
    if (span == SpanIndex.NOT_FOUND) {
      return null;
    }
    ByteSink entry =
        new ByteSink((int) (entries.getEndOffset(span) - entries.getStartOffset(span)));
    bytes.copyTo(entries.getStartOffset(span), entries.getEndOffset(span), entry);
    return entry.finish();
  }

  /**
   * Returns the size of the entries from {@code position} on, or 0 if it does not hold that one.
   */
  public long countBytesFrom(long position) {
    long span = entries.find(position);
    return span == SpanIndex.NOT_FOUND ? 0 : bytes.getEndOffset() - entries.getStartOffset(span);
  }

  public int getEntryCount() {
    return entries.size();
  }

  public boolean hasMutation(int origin, long sequence) {
    SpanIndex runs = runsByOrigin.get(origin);
    return runs.holds(runs.find(sequence), sequence);
  }

  /**
   * Writes consecutive mutations of {@code origin} that include {@code firstSequence}, and may
   * start earlier, until {@code output} has {@code maxBytes}. Returns the first sequence not
   * written.
   */
  public long writeMutations(int origin, long firstSequence, int maxBytes, ByteSink output) {
    SpanIndex runs = runsByOrigin.get(origin);
    long firstRun = runs.find(firstSequence);
    long endRun = firstRun;
    long nextSequence = firstSequence;
    int size = output.size();
    for (;
        runs.holds(endRun, nextSequence)
            && runs.getEndOffset(endRun) <= bytes.getEndOffset()
            && size < maxBytes;
        endRun++) {
      size += (int) (runs.getEndOffset(endRun) - runs.getStartOffset(endRun));
      nextSequence = runs.getLastNumber(endRun) + 1;
    }
    // Growing run by run allocated four times the batch.
    output.ensureCapacity(size);
    for (long run = firstRun; run < endRun; run++) {
      bytes.copyTo(runs.getStartOffset(run), runs.getEndOffset(run), output);
    }
    return nextSequence;
  }
}

package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.SEGMENT_BYTES;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;

/**
 * Recycles sealed segments whose entries are trimmed. Partitions share segments, so a few entries
 * of an idle partition can keep one in use: when most of the space is unused, those are rewritten.
 * So are the entries of an expired file.
 */
final class SegmentReclaimer {
  /** Segments that trimming is about to empty are not worth rewriting. */
  private static final long TOLERATED_UNUSED_BYTES = 2L * SEGMENT_BYTES;

  /** More would delay the appends of the same batch, and outlive the heap's young generation. */
  private static final int MAX_RELOCATING_BYTES = 512 << 10;

  private final SegmentPool pool;
  private final JournalIndex index;
  private final Set<JournalSegment> sealed = ConcurrentHashMap.newKeySet();
  private final Set<JournalSegment> damaged = ConcurrentHashMap.newKeySet();

  SegmentReclaimer(SegmentPool pool, JournalIndex index) {
    this.pool = pool;
    this.index = index;
  }

  void addSealed(JournalSegment segment) {
    sealed.add(segment);
  }

  /** Has the segment rewritten once it is sealed, so that later starts find no damage. */
  void markDamaged(JournalSegment segment) {
    damaged.add(segment);
  }

  /** Recycles every empty segment, and empties at most one more. Returns true if it did so. */
  boolean reclaimSegments(JournalWriter writer) throws IOException, InterruptedException {
    for (JournalSegment segment : List.copyOf(sealed)) {
      if (index.getLiveBytes(segment) == 0) {
        sealed.remove(segment);
        damaged.remove(segment);
        pool.recycle(segment);
      }
    }
    for (JournalSegment segment : damaged) {
      if (sealed.contains(segment)) {
        return relocateEntries(segment, writer);
      }
    }
    JournalSegment expired = pool.findExpired().orElse(null);
    if (expired != null) {
      writer.sealIfActive(expired);
      if (sealed.contains(expired)) {
        return relocateEntries(expired, writer);
      }
    }
    long liveBytes = sealed.stream().mapToLong(index::getLiveBytes).sum();
    if ((long) sealed.size() * SEGMENT_BYTES <= 2 * liveBytes + TOLERATED_UNUSED_BYTES) {
      return false;
    }
    return relocateEntries(
        Collections.min(sealed, Comparator.comparingLong(index::getLiveBytes)), writer);
  }

  /** Returns false if the disk is full. */
  private boolean relocateEntries(JournalSegment segment, JournalWriter writer) throws IOException {
    Relocation relocation = new Relocation(writer);
    segment.scan(relocation);
    relocation.awaitWrites();
    if (relocation.diskFull) {
      return false;
    }
    if (index.getLiveBytes(segment) > 0) {
      // The scan skipped these entries, so they are corrupt. Repair fetches them from a peer.
      index.markSegmentCorrupt(segment);
    }
    return true;
  }

  /** Appends the live entries of a scan again. */
  private final class Relocation implements JournalSegment.RecordVisitor {
    private final JournalWriter writer;
    private final List<CompletableFuture<?>> writes = new ArrayList<>();
    private int pendingBytes;
    private boolean diskFull;

    Relocation(JournalWriter writer) {
      this.writer = writer;
    }

    @Override
    public void visit(JournalRecord record, long location) throws IOException {
      if (diskFull || record.isFence() || index.getLocation(record.getAddress()) != location) {
        return;
      }
      ByteBuffer copy = ByteBuffer.allocate(record.payload().remaining());
      copy.put(record.payload()).flip();
      pendingBytes += Locations.getSize(location);
      writes.add(writer.submit(new JournalRecord(record.ledgerId(), record.entryId(), copy)));
      if (pendingBytes > MAX_RELOCATING_BYTES) {
        awaitWrites();
      }
    }

    void awaitWrites() throws InterruptedIOException {
      try {
        CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)).get();
      } catch (ExecutionException _) {
        diskFull = true;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while entries were relocated");
      }
      writes.clear();
      pendingBytes = 0;
    }
  }
}

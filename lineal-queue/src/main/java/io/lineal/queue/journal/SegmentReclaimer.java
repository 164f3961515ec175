package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.SEGMENT_BYTES;

import io.lineal.core.spi.QueueSpace;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
  private final Set<JournalSegment> retained = ConcurrentHashMap.newKeySet();
  private List<EntryAddress> storedTrimPoints = List.of();

  SegmentReclaimer(SegmentPool pool, JournalIndex index) {
    this.pool = pool;
    this.index = index;
  }

  void addSealed(JournalSegment segment) {
    sealed.add(segment);
  }

  /** Has the segment sealed, rewritten and deleted, so that later starts find no damage. */
  void markDamaged(JournalSegment segment) {
    damaged.add(segment);
  }

  /** Keeps a segment whose lost entries are unknown, until {@link #discardRetained}. */
  void retainSegment(JournalSegment segment) {
    retained.add(segment);
  }

  /** Rewrites the retained segments. If the disk is full, later rounds do it. */
  synchronized void discardRetained(JournalWriter writer) throws IOException, InterruptedException {
    damaged.addAll(retained);
    retained.clear();
    while (rewriteDamaged(writer)) {
      recycleUnused(writer);
    }
    recycleUnused(writer);
  }

  /** Recycles every empty segment, and empties at most one more. Returns true if it did so. */
  synchronized boolean reclaimSegments(JournalWriter writer)
      throws IOException, InterruptedException {
    recycleUnused(writer);
    if (rewriteDamaged(writer)) {
      return true;
    }
    JournalSegment expired = pool.findExpired().orElse(null);
    if (expired != null) {
      if (pool.hasAllSpares()) {
        writer.sealIfActive(expired);
      }
      if (isRelocatable(expired)) {
        return relocateEntries(expired, writer);
      }
    }
    List<JournalSegment> candidates = sealed.stream().filter(this::isRelocatable).toList();
    long liveBytes = candidates.stream().mapToLong(index::getLiveBytes).sum();
    boolean isMostlyUnused =
        (long) candidates.size() * SEGMENT_BYTES > 2 * liveBytes + TOLERATED_UNUSED_BYTES;
    JournalSegment sparsest =
        candidates.stream().min(Comparator.comparingLong(index::getLiveBytes)).orElse(null);
    return sparsest != null
        && (isMostlyUnused
            || (pool.getSpace() != QueueSpace.AVAILABLE
                && index.getLiveBytes(sparsest) < SEGMENT_BYTES / 2))
        && relocateEntries(sparsest, writer);
  }

  private void recycleUnused(JournalWriter writer) throws IOException {
    List<JournalSegment> unused =
        sealed.stream()
            .filter(segment -> !retained.contains(segment) && index.isUnused(segment))
            .toList();
    if (!unused.isEmpty()) {
      storeTrimPoints(writer);
    }
    for (JournalSegment segment : unused) {
      sealed.remove(segment);
      if (damaged.remove(segment)) {
        pool.deleteDamaged(segment);
      } else {
        pool.recycle(segment);
      }
    }
  }

  /**
   * Without its trim points, a restarted node would copy the freed entries back from a stale peer.
   * If the disk is full, the segment that the recycling makes possible begins with them.
   */
  private void storeTrimPoints(JournalWriter writer) throws InterruptedIOException {
    List<EntryAddress> trimPoints = index.getTrimPoints();
    if (!trimPoints.equals(storedTrimPoints)) {
      Relocation relocation = new Relocation(writer);
      for (EntryAddress trimPoint : trimPoints) {
        relocation.submitRecord(JournalRecord.createTrimPoint(trimPoint));
      }
      relocation.awaitWrites();
      storedTrimPoints = relocation.diskFull ? List.of() : trimPoints;
    }
  }

  /** Returns true if it has relocated the readable entries of a damaged segment. */
  private boolean rewriteDamaged(JournalWriter writer) throws IOException, InterruptedException {
    for (JournalSegment segment : damaged) {
      if (!sealed.contains(segment)) {
        writer.sealIfActive(segment);
      }
      if (isRelocatable(segment)) {
        return relocateEntries(segment, writer);
      }
    }
    return false;
  }

  private boolean isRelocatable(JournalSegment segment) {
    return sealed.contains(segment)
        && !retained.contains(segment)
        && index.getLiveBytes(segment) > 0;
  }

  /** Returns false if the disk is full. */
  private boolean relocateEntries(JournalSegment segment, JournalWriter writer) throws IOException {
    if (!hasSpaceFor(segment, writer)) {
      return false;
    }
    Relocation relocation = new Relocation(writer);
    try (Arena arena = Arena.ofConfined()) {
      segment.scan(
          JournalSegment.allocateScanBuffer(arena),
          (record, location) -> {
            // Appends take space meanwhile.
            relocation.diskFull |= index.getLiveBytes(segment) > 0 && !hasSpaceFor(segment, writer);
            relocation.visit(record, location);
          });
    }
    relocation.awaitWrites();
    if (relocation.diskFull) {
      return false;
    }
    if (index.getLiveBytes(segment) > 0) {
      // The scan skipped these entries, so they are corrupt. Repair fetches them from a peer.
      index.markSegmentCorrupt(segment);
      damaged.add(segment);
    }
    return true;
  }

  /** A relocation that runs out of space frees nothing, and would leave none for fences. */
  private boolean hasSpaceFor(JournalSegment segment, JournalWriter writer) {
    return pool.getSpace() != QueueSpace.CRITICAL
        || index.getLiveBytes(segment) + JournalWriter.RESERVED_BYTES <= writer.getUnwrittenBytes();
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
      if (diskFull
          || !record.isEntry()
          || Locations.toReadable(index.getLocation(record.getAddress())) != location) {
        return;
      }
      ByteBuffer copy = ByteBuffer.allocate(record.payload().remaining());
      copy.put(record.payload()).flip();
      pendingBytes += Locations.getSize(location);
      submitRecord(new JournalRecord(record.ledgerId(), record.entryId(), copy));
      if (pendingBytes > MAX_RELOCATING_BYTES) {
        awaitWrites();
      }
    }

    void submitRecord(JournalRecord record) throws InterruptedIOException {
      writes.add(writer.submit(record));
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

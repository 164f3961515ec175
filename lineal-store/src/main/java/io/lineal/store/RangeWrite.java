package io.lineal.store;

import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * The write-back of one slot range, batch by batch. An incremental write puts the dirty records in
 * RocksDB's memtable. A rewrite puts all records in a new file that replaces the range's old files,
 * and so needs no compaction.
 */
final class RangeWrite {
  /** For a smaller range, the fixed cost of a file and its fsyncs outweighs the gain. */
  private static final long MIN_REWRITE_BYTES = 1 << 20;

  private final RecordCache cache;
  private final int range;
  private final int endSlot;
  private final boolean rewrite;
  private final double writtenFraction;
  private final Set<Integer> idsInBatch = new HashSet<>();
  private ScanPosition position;
  private long remainingBytes;
  private long batchBytes;

  /**
   * Plans the write of a range that has dirty records.
   *
   * @param rewriteDirtyFraction the dirty fraction from which a fully cached range is rewritten
   */
  RangeWrite(RecordCache cache, int range, double rewriteDirtyFraction) {
    this.cache = cache;
    this.range = range;
    position = ScanPosition.atSlot(cache.getRanges().getFirstSlot(range));
    endSlot = cache.getRanges().getEndSlot(range);
    long recordBytes = cache.getRecordBytes(range);
    rewrite =
        cache.findIncompleteSlot(position.slot()) >= endSlot
            && recordBytes >= MIN_REWRITE_BYTES
            && cache.getDirtyBytes(range) >= rewriteDirtyFraction * recordBytes;
    remainingBytes = rewrite ? recordBytes : cache.getDirtyBytes(range);
    writtenFraction = (double) remainingBytes / recordBytes;
  }

  /** Copies the next records to {@code batch}, marks them clean, and returns their cache bytes. */
  long fillBatch(RecordBatch batch) {
    batchBytes = 0;
    position =
        cache.walk(
            position, endSlot, id -> rewrite || cache.isDirty(id), id -> copyRecord(id, batch));
    remainingBytes = Math.max(0, remainingBytes - batchBytes);
    return batchBytes;
  }

  /** Writes the batch just filled. It runs on a background thread. */
  void writeBatch(RecordBatch batch, RangeDatabase database) throws IOException {
    if (!rewrite) {
      database.writeIncrementally(range, batch);
      return;
    }
    database.appendToRewrite(range, batch);
    if (isFinished()) {
      database.commitRewrite(range);
    }
  }

  void onBatchWritten() {
    idsInBatch.clear();
  }

  /** Returns true once the last batch has been filled. */
  boolean isFinished() {
    return position.slot() == endSlot;
  }

  /** Returns true if the disk may lack the value in {@code cell}, or the rewrite may need it. */
  boolean isPinned(long cell) {
    return rewrite
        ? cache.getRange(cell) == range
        : idsInBatch.contains(cache.getHeap().getId(cell));
  }

  /**
   * Estimates what is left to write of this range and of later ranges that hold {@code
   * laterRecordBytes}, assuming that those will be as dirty as this one when their turn comes.
   */
  double estimateRemainingBytes(long laterRecordBytes) {
    return remainingBytes + writtenFraction * laterRecordBytes;
  }

  private boolean copyRecord(int id, RecordBatch batch) {
    long cell = cache.getEntries().getCell(id);
    batch.add(cache.getHeap(), cell);
    cache.setDirty(cell, false);
    batchBytes += CellHeap.getCellBytes(cell);
    if (!rewrite) {
      idsInBatch.add(id);
    }
    return !batch.isFull();
  }
}

package io.lineal.bench.verify;

import io.lineal.bench.workload.RecordCodec;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The write that each field of each record must come from, by the acknowledgements. Only a record
 * that differs from a loaded one has an entry. Each cell of an entry has a relative version in its
 * high half and only rises, so acknowledgements may arrive in any order. Thread-safe.
 */
final class ContentsTable {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();

  private final int fieldCount;
  private final int entryBytes;
  private final int entriesPerChunk;

  /** For each row, the index of its entry plus 1, or 0. */
  private final AtomicIntegerArray entryNumbers;

  private final MemorySegment[] chunks;
  private int entryCount;

  /** An entry has one cell for each field, and then one for the master. */
  ContentsTable(int rowCount, int fieldCount) {
    this.fieldCount = fieldCount;
    entryBytes = (fieldCount + 1) * Long.BYTES;
    entriesPerChunk = Math.ceilDiv(CHUNK_BYTES, entryBytes);
    entryNumbers = new AtomicIntegerArray(rowCount);
    chunks = new MemorySegment[Math.ceilDiv(rowCount, entriesPerChunk)];
  }

  boolean hasEntry(int row) {
    return entryNumbers.get(row) != 0;
  }

  void addCommit(int row, int version, int masterSite, SentWrite write) {
    int entry = getOrCreateEntry(row);
    for (int field : write.fields()) {
      raiseCell(entry, field, version, write.writeId());
    }
    raiseCell(entry, fieldCount, version, masterSite);
  }

  /** Replaces what is known of {@code row}. No write to it may be in flight. */
  void setContents(int row, int version, int masterSite, int[] writeIds) {
    int entry = getOrCreateEntry(row);
    for (int cell = 0; cell <= fieldCount; cell++) {
      setCell(entry, cell, version, cell < fieldCount ? writeIds[cell] : masterSite);
    }
  }

  /** Returns the newest version of a row that has an entry. */
  int getVersion(int row) {
    return (int) (getCell(entryNumbers.get(row) - 1, fieldCount) >>> 32);
  }

  /** Returns the index of the master site of a row that has an entry. */
  int getMasterSite(int row) {
    return (int) getCell(entryNumbers.get(row) - 1, fieldCount);
  }

  void copyWriteIds(int row, int[] writeIds) {
    int entry = entryNumbers.get(row) - 1;
    Arrays.setAll(writeIds, field -> (int) getCell(entry, field));
  }

  private int getOrCreateEntry(int row) {
    return hasEntry(row) ? entryNumbers.get(row) - 1 : createEntry(row);
  }

  private synchronized int createEntry(int row) {
    if (!hasEntry(row)) {
      if (entryCount % entriesPerChunk == 0) {
        chunks[entryCount / entriesPerChunk] =
            Arena.ofAuto().allocate((long) entriesPerChunk * entryBytes, Long.BYTES);
      }
      for (int field = 0; field < fieldCount; field++) {
        setCell(entryCount, field, 0, RecordCodec.LOAD_WRITE_ID);
      }
      entryNumbers.set(row, ++entryCount);
    }
    return entryNumbers.get(row) - 1;
  }

  private void raiseCell(int entry, int cell, int version, int value) {
    MemorySegment chunk = chunks[entry / entriesPerChunk];
    long raised = packCell(version, value);
    long current = getCell(entry, cell);
    while (current < raised
        && !LONG.compareAndSet(chunk, getOffset(entry, cell), current, raised)) {
      current = getCell(entry, cell);
    }
  }

  private long getCell(int entry, int cell) {
    return (long) LONG.getVolatile(chunks[entry / entriesPerChunk], getOffset(entry, cell));
  }

  private void setCell(int entry, int cell, int version, int value) {
    LONG.setRelease(
        chunks[entry / entriesPerChunk], getOffset(entry, cell), packCell(version, value));
  }

  private long getOffset(int entry, int cell) {
    return (long) (entry % entriesPerChunk) * entryBytes + (long) cell * Long.BYTES;
  }

  private static long packCell(int version, int value) {
    return (long) version << 32 | Integer.toUnsignedLong(value);
  }
}

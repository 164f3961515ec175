package io.lineal.store;

import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;
import org.rocksdb.RocksDBException;

/**
 * Copies of records on their way to disk, in a reusable direct buffer that RocksDB reads in place.
 * The owner thread fills it, and then a background thread drains it.
 */
final class RecordBatch {
  /** Copying this much occupies the owner thread for about 200 microseconds. */
  private static final int FULL_BYTES = 384 << 10;

  /**
   * Compressing this much takes about 50 microseconds. A low priority is not enough: once Linux has
   * picked a thread, a shard on that CPU can wait for the next 4 ms tick (journal/tail-latency.md).
   */
  private static final int YIELD_INTERVAL_BYTES = 16 << 10;

  private static final int MAX_ENTRY_BYTES =
      2 * Integer.BYTES + StoredKeys.PREFIX_BYTES + Limits.MAX_KEY_BYTES + RecordFormat.MAX_BYTES;

  /** Per record: the stored key's length, the value's length, the stored key, the value. */
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(FULL_BYTES + MAX_ENTRY_BYTES);

  private boolean yielding;

  /** Receives a stored key and its value, each between a buffer's position and limit. */
  @FunctionalInterface
  interface Sink {
    void put(ByteBuffer storedKey, ByteBuffer value) throws RocksDBException;
  }

  /** Appends the record in {@code cell}. The batch must not be full. */
  void add(CellHeap heap, long cell) {
    buffer.putInt(StoredKeys.PREFIX_BYTES + heap.getKeyLength(cell));
    buffer.putInt(heap.getValueLength(cell));
    StoredKeys.putPrefix(buffer, /* generation= */ 0, heap.getSlot(cell));
    heap.readKeyAndValue(cell, buffer);
  }

  /**
   * On busy CPUs a yield takes milliseconds, so only a write with time to spare can afford them.
   */
  void setYielding(boolean value) {
    yielding = value;
  }

  boolean isFull() {
    return buffer.position() >= FULL_BYTES;
  }

  /** Passes each record to {@code sink} as part of {@code generation}, and empties the batch. */
  @SuppressWarnings("ThreadPriorityCheck") // Correctness does not depend on the yield.
  void drain(long generation, Sink sink) throws RocksDBException {
    ByteBuffer key = buffer.duplicate();
    ByteBuffer value = buffer.duplicate();
    int yieldOffset = 0;
    for (int offset = 0; offset < buffer.position(); ) {
      int keyOffset = offset + 2 * Integer.BYTES;
      int valueOffset = keyOffset + buffer.getInt(offset);
      offset = valueOffset + buffer.getInt(offset + Integer.BYTES);
      buffer.putLong(keyOffset, generation);
      sink.put(
          key.limit(valueOffset).position(keyOffset), value.limit(offset).position(valueOffset));
      if (yielding && offset - yieldOffset >= YIELD_INTERVAL_BYTES) {
        yieldOffset = offset;
        Thread.yield();
      }
    }
    buffer.clear();
  }
}

package io.lineal.core.spi;

import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition replica: a bounded write-back cache over durable storage.
 *
 * <p>Values are {@link io.lineal.protocol.RecordFormat} encodings. There is no write-ahead log
 * (C4): after a crash each key has, whole, some value that it held at or after the start of the
 * last completed {@link #flush}.
 *
 * <p>A store never returns a damaged or rolled-back value. For a record that it cannot read, it
 * returns a {@linkplain io.lineal.protocol.RecordFormat#createDamaged placeholder}.
 */
public interface RecordStore extends RecordReader {
  /** Hints that these keys are about to be used, so that their CPU cache misses can overlap. */
  default void prefetch(List<Key> keys) {}

  /** Like the other {@code prefetch}, for the first {@code count} of {@link Key#getHash} values. */
  default void prefetch(long[] keyHashes, int count) {}

  /**
   * Returns the handle of a cached value, or else {@link #NOT_CACHED}, without allocating. No
   * filter of the core applies, so the value may be a placeholder, or one that {@link #find} hides.
   *
   * @param key starts with the key's {@code keyLength} bytes
   * @param keyHash the key's {@link Key#getHash}
   */
  default long findCached(byte[] key, int keyLength, long keyHash) {
    long handle = find(Key.copyOf(key, 0, keyLength));
    return handle < 0 ? NOT_CACHED : handle;
  }

  /** Puts the whole value at the position of {@code target}, and advances that. */
  default void copyValue(long handle, ByteBuffer target) {
    byte[] value = new byte[getLength(handle)];
    read(handle, 0, value, 0, value.length);
    target.put(value);
  }

  int getLength(long handle);

  void read(long handle, int offset, byte[] target, int targetOffset, int length);

  /**
   * Applies a record header and field changes to the present record that {@link #find} has returned
   * for {@code key}. Like {@link #put}, it invalidates handles.
   */
  void applyDelta(Key key, long handle, byte[] source, int sourceOffset, int length);

  /**
   * Stores a value. {@link #find}, {@link #peekUncached} or {@link #scanHeaders} must have known
   * {@code key}.
   */
  void put(Key key, byte[] source, int sourceOffset, int length);

  /**
   * Like {@link #put} of the first {@code length} of {@code record}, for a key that is {@link
   * #ABSENT}. The store may write {@code body} instead of compressing the record itself.
   *
   * @param bodyLength that of the record as one LZ4 block, or {@code length} if it is uncompressed
   */
  default void insertCompressed(
      Key key, byte[] record, int length, byte[] body, int bodyOffset, int bodyLength) {
    put(key, record, 0, length);
  }

  /** Makes {@code key} absent. Like {@link #put}, it invalidates handles. */
  void remove(Key key);

  /**
   * Returns true if a key that is {@link #NOT_CACHED} can be changed without a {@link #load}, and
   * then sets the version, origin and sequence of {@code header} to its record's.
   *
   * @param deltaLength that of a {@link #putDelta}, or 0 for a {@link #put}
   */
  boolean peekUncached(Key key, int deltaLength, byte[] header);

  /**
   * Returns the <b>outline</b> of a record that is {@link #NOT_CACHED}: its header, and its fields
   * with empty values. Returns null unless that is known without a {@link #load}, and a delta of
   * {@code deltaLength} cannot take the record over its size limit. A cached placeholder has none,
   * nor has a record with an expiry time.
   */
  byte @Nullable [] findOutline(Key key, int deltaLength);

  /**
   * Applies a record header and field changes to a present record, directly after {@link
   * #peekUncached} or {@link #hasDeltaCapacity} has allowed that.
   */
  void putDelta(Key key, byte[] source, int sourceOffset, int length);

  /**
   * Returns true if the key's cached placeholder stands in for a record that is still on the disk.
   * A later read may succeed, unless a {@link #put} has replaced that record.
   */
  default boolean isUnreadable(Key key) {
    return false;
  }

  /** Returns true if a record that {@link #isUnreadable} can take a {@link #putDelta}. */
  default boolean hasDeltaCapacity(Key key, int deltaLength) {
    return false;
  }

  /**
   * Returns true while unflushed values fill the cache. The caller then postpones further changes,
   * and the store writes values back by itself until this is false.
   */
  boolean isFull();

  /** Returns true while the disk fails writes, or is very late with an operation. */
  default boolean isDiskStalled() {
    return false;
  }

  /** Returns true while the disk takes the writes of any store of this node at a normal rate. */
  default boolean isDiskWriting() {
    return false;
  }

  /**
   * Sets the receiver of the keys whose stored record is damaged or a placeholder. It is told
   * before {@link #find} can return one that was loaded, and must not use the store.
   */
  void setDamageListener(Consumer<Key> listener);

  /**
   * Makes every earlier change durable, spreading the work over at most about {@code
   * durationNanos}. Flushes may overlap. They finish in order, so a shorter duration also applies
   * to the earlier ones.
   */
  void flush(long durationNanos, Runnable onDurable);

  /** Finishes the oldest flush in progress, if any, as fast as possible. */
  void expediteFlush();

  /** Atomically and durably replaces the checkpoint metadata. */
  void saveMetadata(byte[] metadata, Runnable onDurable);

  /** Returns the metadata that the store held when it was opened, or null if it had none. */
  byte @Nullable [] getInitialMetadata();
}

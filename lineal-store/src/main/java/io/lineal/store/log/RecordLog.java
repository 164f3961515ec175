package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreDirectory;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Appends and reads the records and deltas of one store. {@link LogFiles} makes them durable. */
public final class RecordLog {
  public static final int FORMAT_VERSION = Manifest.FORMAT_VERSION;
  public static final int ENCRYPTED_FORMAT_VERSION = Manifest.ENCRYPTED_FORMAT_VERSION;

  private final StoreTasks tasks;
  private final LogFiles files;
  private final LogContents contents;
  private final SegmentTable segments;
  private final EntryCodec codec = new EntryCodec();
  private final SegmentWriter writer;
  private final KeyIndex index;
  private final List<Key> damagedDeltaKeys;
  private long changeCount;

  /** Receives a stored record. */
  @FunctionalInterface
  public interface RecordCallback {
    /**
     * Handles the first {@code length} of {@code record}, which are valid only during the call.
     * {@code length} is 0 if the key has no stored record, and may be if its record is cached.
     *
     * @param intact false if {@code record} stands in for one that is damaged on the disk
     */
    void handleRecord(byte[] record, int length, boolean intact);
  }

  private RecordLog(
      LogFiles files, LogContents contents, StoreTasks tasks, List<Key> damagedDeltaKeys) {
    this.files = files;
    this.contents = contents;
    this.tasks = tasks;
    this.damagedDeltaKeys = damagedDeltaKeys;
    writer = files.getWriter();
    segments = contents.segments;
    index = contents.index;
  }

  /** Opens or creates a log, and rebuilds its index. It blocks, and any thread may call it. */
  public static RecordLog open(
      StoreDirectory directory,
      SlotRange slots,
      int segmentBytes,
      PagePool pool,
      StoreTasks tasks,
      Executor writeThreads,
      Keyring keyring)
      throws IOException {
    LogContents contents = new LogContents(pool, slots.getSlotCount());
    LogFiles files =
        new LogFiles(directory, slots, segmentBytes, contents, tasks, writeThreads, keyring);
    try {
      return new RecordLog(files, contents, tasks, files.recoverContents());
    } catch (IOException | RuntimeException e) {
      contents.release();
      files.closeFiles();
      throw e;
    }
  }

  public static void checkSlots(Object directory, SlotRange stored, SlotRange expected)
      throws IOException {
    if (!stored.equals(expected)) {
      throw new IOException(
          "the store in %s has %s; expected %s. The partition count of a cluster cannot change"
              .formatted(directory, stored, expected));
    }
  }

  /** Starts the writes. The owner thread calls it once. */
  public void start() {
    files.startWrites();
    new DeltaRetries(contents, tasks, damagedDeltaKeys).scheduleRound();
  }

  public LogFiles getFiles() {
    return files;
  }

  public KeyIndex getIndex() {
    return index;
  }

  /** Makes the following lookups of the index entries and deltas of {@code keys} faster. */
  public void prefetch(List<Key> keys) {
    contents.prefetch(keys);
  }

  /** Each listener receives the key and the address of every entry that is replaced or removed. */
  public List<ObjLongConsumer<Key>> getMoveListeners() {
    return contents.moveListeners;
  }

  public ExpiryTable getExpiries() {
    return contents.expiries;
  }

  /** Returns the keys whose delta was damaged when the log was opened. */
  public List<Key> getDamagedDeltaKeys() {
    return damagedDeltaKeys;
  }

  /** Returns the address of a current entry. That of an unwritten one is above all others. */
  public long getAddress(IndexEntry entry) {
    return entry.isWritten()
        ? segments.getSegment(entry.fileNumber()).getAddress(entry.offset())
        : Long.MAX_VALUE;
  }

  /** Makes the first {@code length} of {@code record} the stored record of {@code key}. */
  public void appendRecord(Key key, byte[] record, int length) {
    SegmentWriter.Buffer buffer =
        reserveRoom(EntryCodec.getMaxLength(key.getBytes().length, length));
    EntryCodec.encodeRecord(key, record, length, buffer.bytes(), buffer.getEndIndex());
    addRecordEntry(buffer, key, record, length);
  }

  /** Like {@link #appendRecord}, with the body that {@link EntryCodec} would store. */
  public void appendCompressed(
      Key key, byte[] record, int length, byte[] body, int bodyOffset, int bodyLength) {
    SegmentWriter.Buffer buffer =
        reserveRoom(EntryCodec.getMaxLength(key.getBytes().length, bodyLength));
    int offset = buffer.getEndIndex();
    System.arraycopy(
        body, bodyOffset, buffer.bytes(), EntryCodec.getBodyOffset(key, offset), bodyLength);
    EntryCodec.encodeHeader(key, length, bodyLength, buffer.bytes(), offset);
    addRecordEntry(buffer, key, record, length);
  }

  private void addRecordEntry(SegmentWriter.Buffer buffer, Key key, byte[] record, int length) {
    contents.addEntry(
        key,
        writer.addEntry(
            buffer,
            key,
            IndexEntry.describeRecord(record, length, contents.computeFieldMask(record)),
            RecordFormat.getExpiryMillis(record, 0)));
  }

  /** Returns true if the key has a stored record that is larger than its deltas would become. */
  public boolean canAddDelta(Key key, IndexEntry entry, int length) {
    return hasDeltaCapacity(key, length, entry.recordLength());
  }

  /** Returns true if the key's deltas would stay below {@code limitBytes} and their own limit. */
  public boolean hasDeltaCapacity(Key key, int length, int limitBytes) {
    long cell = contents.deltas.find(key);
    int earlierLength = cell == RecordCache.NONE ? 0 : contents.deltas.getLength(cell);
    return earlierLength != RecordFormat.HEADER_BYTES // The placeholder of a damaged delta.
        && (cell == RecordCache.NONE || contents.deltas.hasBody(cell))
        && earlierLength + length < Math.min(limitBytes, DeltaTable.MAX_DELTA_BYTES);
  }

  /** Implements {@link io.lineal.core.spi.RecordStore#findOutline} for a key's current entry. */
  public byte @Nullable [] createOutline(Key key, IndexEntry entry, int deltaLength) {
    if (entry.fieldMask() == FieldNames.UNKNOWN
        || entry.recordLength() > Limits.MAX_RECORD_BYTES - DeltaTable.MAX_DELTA_BYTES
        || !canAddDelta(key, entry, deltaLength)) {
      return null;
    }
    byte[] outline =
        entry.recordLength() == RecordFormat.HEADER_BYTES
            ? new byte[RecordFormat.HEADER_BYTES]
            : contents.fieldNames.createOutline(entry.fieldMask());
    entry.writeHeader(outline);
    return outline;
  }

  /**
   * Changes a stored record without reading it. It needs {@link #hasDeltaCapacity}.
   *
   * @param compresses true to spend CPU time on saving memory
   */
  public void addDelta(Key key, byte[] source, int offset, int length, boolean compresses) {
    changeCount++;
    contents.addDelta(key, source, offset, length, compresses);
  }

  /** Returns the deltas. Only the dirty ones need {@link #appendDelta} before a commit. */
  public DeltaTable getDeltas() {
    return contents.deltas;
  }

  /** Returns the delta's length. */
  public int appendDelta(long cell) {
    DeltaTable deltas = contents.deltas;
    Key key = deltas.getCells().getKey(cell);
    int length = deltas.getLength(cell);
    byte[] delta = deltas.readDelta(cell);
    SegmentWriter.Buffer buffer =
        reserveRoom(EntryCodec.getMaxLength(key.getBytes().length, length));
    int offset = buffer.getEndIndex();
    int bodyOffset = EntryCodec.getBodyOffset(key, offset);
    int bodyLength =
        deltas.isCompressed(cell)
            ? deltas.copyBody(cell, buffer.bytes(), bodyOffset)
            : EntryCodec.compress(delta, 0, length, buffer.bytes(), bodyOffset);
    EntryCodec.encodeHeader(key, length, bodyLength, buffer.bytes(), offset);
    deltas.markWritten(cell, addDeltaEntry(buffer, key, cell, delta));
    return length;
  }

  /**
   * Makes the start of {@code delta} the key's delta, and returns its cell, which is dirty. It has
   * every field in which a cached record differs from the stored one.
   */
  public long replaceDelta(Key key, byte[] delta, int length) {
    changeCount++;
    long cell = contents.deltas.find(key);
    contents.advanceRecord(key, cell, delta, 0);
    return contents.deltas.putDelta(key, cell, delta, 0, length, /* compresses= */ true);
  }

  /**
   * Like {@link #replaceDelta}, but appends the delta and keeps only its location. The record must
   * stay cached until {@link DeltaTable#restoreBody} or a later write.
   */
  public void appendCachedDelta(Key key, byte[] delta, int length) {
    long cell = contents.deltas.find(key);
    contents.advanceRecord(key, cell, delta, 0);
    SegmentWriter.Buffer buffer =
        reserveRoom(EntryCodec.getMaxLength(key.getBytes().length, length));
    int offset = buffer.getEndIndex();
    EntryCodec.encodeRecord(key, delta, length, buffer.bytes(), offset);
    long location = addDeltaEntry(buffer, key, cell, delta);
    contents.deltas.putWritten(key, cell, location, length, Bytes.EMPTY, 0, 0);
  }

  /** Adds the entry at the end of {@code buffer} in place of that of {@code cell}. */
  private long addDeltaEntry(SegmentWriter.Buffer buffer, Key key, long cell, byte[] header) {
    byte[] bytes = buffer.bytes();
    int offset = buffer.getEndIndex();
    EntryCodec.markDelta(bytes, offset);
    IndexEntry description =
        IndexEntry.describeRecord(
            header, EntryCodec.getRecordLength(bytes, offset), FieldNames.UNKNOWN);

    long location =
        DeltaTable.encodeLocation(
            writer.addEntry(buffer, key, description, RecordFormat.NO_EXPIRY));
    contents.moveDelta(cell, location);
    return location;
  }

  public void removeKey(Key key) {
    IndexEntry entry = index.find(key);
    if (entry != null && entry.isWritten()) {
      appendRemoval(key, files.getNextOrdinal());
    } else {
      index.remove(key);
    }
  }

  /** Passes the record that is stored when {@code callback} runs, which may be inside this call. */
  public void readRecord(Key key, RecordCallback callback) {
    IndexEntry entry = index.find(key);
    if (entry == null || !entry.isWritten()) {
      callback.handleRecord(Bytes.EMPTY, 0, true);
    } else if (!tryReadFromDisk(key, entry, callback)) {
      SegmentWriter.Buffer buffer =
          writer.openUnwrittenEntry(segments.getSegment(entry.fileNumber()), entry);
      decodeRecord(key, buffer.bytes(), entry.offset() - buffer.fileOffset(), callback);
    }
  }

  /**
   * Like {@link #readRecord} for a key whose current entry is {@code entry}, but returns false if
   * that needs no disk read. {@code callback} never runs inside this call.
   */
  public boolean tryReadFromDisk(Key key, @Nullable IndexEntry entry, RecordCallback callback) {
    if (entry == null || !entry.isWritten()) {
      return false;
    }
    Segment segment = segments.getSegment(entry.fileNumber());
    if (writer.findBuffer(segment, entry.offset()) != null) {
      return false;
    }
    int liveBytes = segment.durable ? segment.recordBytes : -1;
    tasks.read(
        segment.getFile(),
        entry.offset(),
        entry.length(),
        (bytes, length) -> {
          // A sealed segment only loses entries, so an unchanged count saves an index lookup.
          if (segment.recordBytes != liveBytes && !isCurrent(key, entry, segment)) {
            readRecord(key, callback);
          } else if (codec.tryOpenEntry(bytes, 0, length, segment, entry.offset())) {
            decodeRecord(key, bytes, 0, callback);
          } else {
            IndexEntry current = requireNonNull(index.find(key));
            byte[] record =
                RecordFormat.createDamaged(
                    current.version(), current.getOrigin(), current.sequence());
            callback.handleRecord(record, record.length, false);
          }
        });
    return true;
  }

  /** Returns the size of the live records, as they are stored. */
  public long getLiveBytes() {
    return segments.getRecordBytes();
  }

  /** Frees the index, and closes the files in the background. The tasks must have stopped. */
  public CompletableFuture<?> close() {
    contents.release();
    return files.close();
  }

  /** Passes the intact, current entry at {@code offset}, with the key's delta applied. */
  void decodeRecord(Key key, byte[] bytes, int offset, RecordCallback callback) {
    byte[] stored = codec.decodeRecord(bytes, offset);
    long cell = contents.deltas.find(key);
    if (cell == RecordCache.NONE) {
      callback.handleRecord(stored, EntryCodec.getRecordLength(bytes, offset), true);
    } else if (contents.deltas.hasBody(cell)) {
      contents.deltas.applyDelta(cell, stored, callback);
    } else {
      callback.handleRecord(Bytes.EMPTY, 0, true);
    }
  }

  /** Returns true if the key's delta makes a placeholder of its stored record. */
  boolean hasDamagedDelta(Key key) {
    long cell = damagedDeltaKeys.isEmpty() ? RecordCache.NONE : contents.deltas.find(key);
    return cell != RecordCache.NONE && contents.deltas.isPlaceholder(cell);
  }

  /** Returns the cell of the key's delta if {@code entry} is its current one, and was readable. */
  long findCurrentDelta(Key key, IndexEntry entry) {
    long cell = contents.deltas.find(key);
    return contents.deltas.getLocation(cell) == DeltaTable.encodeLocation(entry)
            && !contents.deltas.isPlaceholder(cell)
        ? cell
        : RecordCache.NONE;
  }

  /**
   * Appends the intact, current entry at {@code offset} again, with the key's delta applied. It
   * does nothing if that delta is damaged, because a later read of it may succeed.
   */
  void relocateRecord(Key key, IndexEntry entry, byte[] source, int offset) {
    if (hasDamagedDelta(key)) {
      return;
    }
    long cell = contents.deltas.find(key);
    if (cell != RecordCache.NONE) {
      contents.deltas.applyDelta(
          cell,
          codec.decodeRecord(source, offset),
          (record, length, _) -> appendRecord(key, record, length));
      return;
    }
    int entryLength = EntryCodec.getLength(source, offset);
    SegmentWriter.Buffer buffer = reserveRoom(entryLength);
    System.arraycopy(source, offset, buffer.bytes(), buffer.getEndIndex(), entryLength);
    // Only a record without a field mask can have an expiry time, so others are not decompressed.
    long expiryMillis =
        entry.fieldMask() == FieldNames.UNKNOWN
            ? codec.decodeExpiryMillis(source, offset)
            : RecordFormat.NO_EXPIRY;
    contents.addEntry(key, writer.addEntry(buffer, key, entry, expiryMillis));
  }

  /** Hides the key's entries, all of which are in segments before {@code endOrdinal}. */
  void appendRemoval(Key key, long endOrdinal) {
    SegmentWriter.Buffer buffer =
        reserveRoom(EntryCodec.getMaxLength(key.getBytes().length, Long.BYTES));
    EntryCodec.encodeRemoval(key, endOrdinal, buffer.bytes(), buffer.getEndIndex());
    contents.addEntry(
        key,
        writer.addEntry(
            buffer, key, IndexEntry.describeRemoval(endOrdinal), RecordFormat.NO_EXPIRY));
  }

  /** Returns true if the index still refers to {@code entry}, and its file was not reused. */
  boolean isCurrent(Key key, IndexEntry entry, Segment segment) {
    IndexEntry current = segment.retired ? null : index.find(key);
    return current != null
        && current.isWritten()
        && current.fileNumber() == entry.fileNumber()
        && current.offset() == entry.offset();
  }

  /** Returns the segment of a key's stored record. */
  Segment findSegment(Key key) {
    return segments.getSegment(requireNonNull(index.find(key)).fileNumber());
  }

  long getTotalOutdatedBytes() {
    return contents.totalOutdatedBytes;
  }

  long getTotalDeltaGrowthBytes() {
    return contents.deltas.getTotalGrowthBytes();
  }

  /** Returns a number that grows with each appended entry and each added delta. */
  long getChangeCount() {
    return changeCount;
  }

  private SegmentWriter.Buffer reserveRoom(int maxLength) {
    changeCount++;
    return files.reserveRoom(maxLength);
  }
}

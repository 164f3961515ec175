package io.lineal.core.format;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A view of one encoded change. Log entries, streams and copies are all runs of these, so a
 * mutation is encoded once, by its master, and copied from then on.
 *
 * <pre>
 * offset  0  i32  length of the change
 *         4  u8   {@link Kind}
 *         5  u8   flags: 1 if every site must log it in full (T5); 2 if it has wide results;
 *                 4 if it has a {@link Derivation}; 8 if it has a stamp; 16 if it has
 *                 {@link KeyedWrites}
 *         6  u16  key length
 *         8  i64  sequence of the record's previous mutation (X3)
 *        16  i64  write ID
 *        24  i64  commit time, in wall clock milliseconds
 *        32  u16  origin of the record's previous mutation
 *        34  u16  {@linkplain RecentWrite#result result}
 *        36  i32  recent write count
 *        40  the key, the recent writes, any stamp (i64 creation time, i64 fingerprint), any
 *            keyed writes, any derivation after its i32 length, then a {@link RecordFormat} record
 * </pre>
 *
 * <p>A recent write is its ID, its version and master, a u16 result and the u16 remaining
 * milliseconds. If a result does not fit, all are wide: they are i64, and the change's own follows
 * the key.
 *
 * <p>The record's header has the mutation's origin, sequence, version and next master. A {@link
 * Kind#COPY_END} has three {@link SequenceVector}s after its kind, and nothing else. An {@link
 * Kind#OUTCOME} has {@link KeyedWrites} there, then the key.
 */
public record Change(byte[] bytes, int offset) {
  /** Keeps a move or a copy of a very hot key within the size limit of a log entry. */
  public static final int MAX_RECENT_WRITE_COUNT = 250_000;

  static final int HEADER_BYTES = 40;

  private static final int KIND = 4;
  private static final int FLAGS = 5;
  private static final int KEY_LENGTH = 6;
  private static final int AFTER_SEQUENCE = 8;
  private static final int WRITE_ID = 16;
  private static final int COMMIT_TIME = 24;
  private static final int AFTER_ORIGIN = 32;
  private static final int RESULT = 34;
  private static final int RECENT_WRITE_COUNT = 36;
  private static final int MULTI_SITE_FLAG = 1;
  private static final int WIDE_RESULTS_FLAG = 2;
  private static final int DERIVATION_FLAG = 4;
  private static final int STAMP_FLAG = 8;
  private static final int KEYED_WRITES_FLAG = 16;
  private static final int EXTENSION_FLAGS =
      WIDE_RESULTS_FLAG | DERIVATION_FLAG | STAMP_FLAG | KEYED_WRITES_FLAG;
  private static final int STAMP_BYTES = 2 * Long.BYTES;
  private static final Kind[] KINDS = Kind.values();

  /** The ordinals are stored in logs: add new kinds at the end. */
  public enum Kind {
    /** A mutation whose record has only the changed fields. */
    DELTA,
    /** A mutation with the whole resulting record. Every move is one (B3). */
    IMAGE,
    /** S2, S6: a committed record, outside any stream. */
    COPY,
    /** S3: the end of a checkpoint copy. */
    COPY_END,
    /** G6: a {@link Sweep}. */
    SWEEP,
    /** L4: the end of a bulk load, with the body of a {@link #COPY_END}. */
    LOAD_END,
    /** T7: the result of a keyed write that took no version; or, without a key, only a floor. */
    OUTCOME
  }

  /** What a mutation has besides its key and its record. */
  public record Metadata(
      int afterOrigin,
      long afterSequence,
      long writeId,
      long result,
      long commitTimeMillis,
      boolean multiSite,
      @Nullable Derivation derivation,
      @Nullable IdempotencyStamp stamp) {
    private static final Metadata NONE = new Metadata(0, 0, 0, 0, 0, false);

    /** For a mutation whose record every replica stores as it is. */
    public Metadata(
        int afterOrigin,
        long afterSequence,
        long writeId,
        long result,
        long commitTimeMillis,
        boolean multiSite) {
      this(
          afterOrigin,
          afterSequence,
          writeId,
          result,
          commitTimeMillis,
          multiSite,
          /* derivation= */ null,
          /* stamp= */ null);
    }
  }

  public static Change createImage(
      Key key, byte[] record, Metadata metadata, List<RecentWrite> recentWrites) {
    return createImage(key, record, metadata, new CarriedWrites(recentWrites, KeyedWrites.NONE));
  }

  public static Change createImage(
      Key key, byte[] record, Metadata metadata, CarriedWrites carried) {
    ByteSink output = startEncoding(Kind.IMAGE, key, metadata, carried, record.length);
    return new Change(output.put(record).finish(), 0);
  }

  /** Encodes {@code record} with {@code fieldChanges} instead of its fields. */
  public static Change createDelta(Key key, byte[] record, byte[] fieldChanges, Metadata metadata) {
    int expiryBytes = RecordFormat.hasExpiry(record, 0) ? RecordFormat.EXPIRY_BYTES : 0;
    int recordLength = RecordFormat.HEADER_BYTES + fieldChanges.length + expiryBytes;
    ByteSink output = startEncoding(Kind.DELTA, key, metadata, CarriedWrites.NONE, recordLength);
    output.put(record, 0, RecordFormat.HEADER_BYTES).put(fieldChanges);
    if (expiryBytes > 0) {
      output.putLong(RecordFormat.getExpiryMillis(record, 0));
    }
    return new Change(output.finish(), 0);
  }

  public static Change createCopy(Key key, byte[] record, List<RecentWrite> recentWrites) {
    return createCopy(key, record, new CarriedWrites(recentWrites, KeyedWrites.NONE));
  }

  public static Change createCopy(Key key, byte[] record, CarriedWrites carried) {
    ByteSink output = startEncoding(Kind.COPY, key, Metadata.NONE, carried, record.length);
    return new Change(output.put(record).finish(), 0);
  }

  /** Encodes that the preceding copies raise a state that covers {@code base} to {@code target}. */
  public static Change createCopyEnd(
      SequenceVector base, SequenceVector target, SequenceVector predecessors) {
    return createWithoutRecord(
        Kind.COPY_END,
        output -> List.of(base, target, predecessors).forEach(vector -> vector.write(output)));
  }

  /** Encodes that the rows of a bulk load raise any state to {@code target}. */
  public static Change createLoadEnd(SequenceVector target) {
    return createWithoutRecord(
        Kind.LOAD_END,
        output ->
            List.of(new SequenceVector(), target, target).forEach(vector -> vector.write(output)));
  }

  public static Change createSweep(Sweep sweep) {
    return createWithoutRecord(Kind.SWEEP, sweep::write);
  }

  public static Change createOutcome(Key key, KeyedWrite write) {
    return createWithoutRecord(
        Kind.OUTCOME,
        output -> {
          new KeyedWrites(0, List.of(write)).write(output);
          output.put(key.getBytes());
        });
  }

  public static Change createKeyFloor(long floorMillis) {
    return createWithoutRecord(Kind.OUTCOME, new KeyedWrites(floorMillis, List.of())::write);
  }

  private static Change createWithoutRecord(Kind kind, Consumer<ByteSink> bodyWriter) {
    ByteSink output = new ByteSink(HEADER_BYTES).putInt(0).putByte(encodeKind(kind));
    bodyWriter.accept(output);
    byte[] bytes = output.finish();
    Bytes.putInt(bytes, 0, bytes.length);
    return new Change(bytes, 0);
  }

  private static ByteSink startEncoding(
      Kind kind, Key key, Metadata metadata, CarriedWrites carried, int recordLength) {
    List<RecentWrite> recentWrites = carried.recent();
    KeyedWrites keyed = carried.keyed();
    IdempotencyStamp stamp = metadata.stamp();
    byte[] keyBytes = key.getBytes();
    boolean wide = isWide(metadata.result());
    for (RecentWrite write : recentWrites) {
      wide |= isWide(write.result());
    }
    Derivation derivation = metadata.derivation();
    int length =
        computeRecentWriteOffset(keyBytes.length, wide, recentWrites.size())
            + (stamp == null ? 0 : STAMP_BYTES)
            + (keyed.isEmpty() ? 0 : KeyedWrites.computeLength(keyed.writes().size()))
            + (derivation == null ? 0 : Integer.BYTES + derivation.getLength())
            + recordLength;
    ByteSink output = new ByteSink(length);
    output.putInt(length).putByte(encodeKind(kind));
    output.putByte(
        (metadata.multiSite() ? MULTI_SITE_FLAG : 0)
            | (wide ? WIDE_RESULTS_FLAG : 0)
            | (stamp == null ? 0 : STAMP_FLAG)
            | (keyed.isEmpty() ? 0 : KEYED_WRITES_FLAG)
            | (derivation == null ? 0 : DERIVATION_FLAG));
    output.putShort(keyBytes.length).putLong(metadata.afterSequence());
    output.putLong(metadata.writeId()).putLong(metadata.commitTimeMillis());
    output.putShort(metadata.afterOrigin()).putShort(wide ? 0 : (int) metadata.result());
    output.putInt(recentWrites.size()).put(keyBytes);
    if (wide) {
      output.putLong(metadata.result());
    }
    for (RecentWrite write : recentWrites) {
      output.putLong(write.writeId()).putLong(write.encodeVersionAndMaster());
      if (wide) {
        output.putLong(write.result());
      } else {
        output.putShort((int) write.result());
      }
      output.putShort(write.remainingMillis());
    }
    if (stamp != null) {
      output.putLong(stamp.createdMillis()).putLong(stamp.fingerprint());
    }
    if (!keyed.isEmpty()) {
      keyed.write(output);
    }
    if (derivation != null) {
      derivation.write(output.putInt(derivation.getLength()));
    }
    return output;
  }

  private static boolean isWide(long result) {
    return result >>> Short.SIZE != 0;
  }

  private static int computeRecentWriteOffset(int keyLength, boolean wide, int index) {
    int writeBytes = 2 * Long.BYTES + (wide ? Long.BYTES : Short.BYTES) + Short.BYTES;
    return HEADER_BYTES + keyLength + (wide ? Long.BYTES : 0) + index * writeBytes;
  }

  @SuppressWarnings("EnumOrdinal") // The order of Kind is part of the format.
  private static int encodeKind(Kind kind) {
    return kind.ordinal();
  }

  public int getLength() {
    return Bytes.getInt(bytes, offset);
  }

  /** Returns the offset of the next change in {@link #bytes}. */
  public int getEndOffset() {
    return offset + getLength();
  }

  public void write(ByteSink output) {
    output.put(bytes, offset, getLength());
  }

  public Kind getKind() {
    return KINDS[bytes[offset + KIND]];
  }

  public boolean isMutation() {
    Kind kind = getKind();
    return kind == Kind.DELTA || kind == Kind.IMAGE;
  }

  /** Returns true if the change has a key and a record. */
  public boolean hasRecord() {
    Kind kind = getKind();
    return kind == Kind.DELTA || kind == Kind.IMAGE || kind == Kind.COPY;
  }

  /** Returns true if the change has {@link #getCopyVectors}. */
  public boolean raisesCursor() {
    Kind kind = getKind();
    return kind == Kind.COPY_END || kind == Kind.LOAD_END;
  }

  public boolean isTombstone() {
    return !RecordFormat.isPresent(bytes, getRecordOffset());
  }

  public boolean hasExpiry() {
    return RecordFormat.hasExpiry(bytes, getRecordOffset());
  }

  public boolean isMultiSite() {
    return (bytes[offset + FLAGS] & MULTI_SITE_FLAG) != 0;
  }

  private boolean hasWideResults() {
    return (bytes[offset + FLAGS] & WIDE_RESULTS_FLAG) != 0;
  }

  public Key getKey() {
    return Key.copyOf(bytes, offset + HEADER_BYTES, getKeyLength());
  }

  /** For an {@link Kind#OUTCOME} that has a write. */
  public Key getOutcomeKey() {
    int start = offset + KIND + 1 + KeyedWrites.computeLength(1);
    return Key.copyOf(bytes, start, getEndOffset() - start);
  }

  public int getAfterOrigin() {
    return Bytes.getUnsignedShort(bytes, offset + AFTER_ORIGIN);
  }

  public long getAfterSequence() {
    return Bytes.getLong(bytes, offset + AFTER_SEQUENCE);
  }

  public long getWriteId() {
    return Bytes.getLong(bytes, offset + WRITE_ID);
  }

  public long getResult() {
    return hasWideResults()
        ? Bytes.getLong(bytes, offset + HEADER_BYTES + getKeyLength())
        : Bytes.getUnsignedShort(bytes, offset + RESULT);
  }

  public long getCommitTimeMillis() {
    return Bytes.getLong(bytes, offset + COMMIT_TIME);
  }

  public int getRecentWriteCount() {
    return Bytes.getInt(bytes, offset + RECENT_WRITE_COUNT);
  }

  public RecentWrite getRecentWrite(int index) {
    int start = getRecentWriteOffset(index);
    int resultOffset = start + 2 * Long.BYTES;
    return RecentWrite.decode(
        Bytes.getLong(bytes, start),
        Bytes.getLong(bytes, start + Long.BYTES),
        hasWideResults()
            ? Bytes.getLong(bytes, resultOffset)
            : Bytes.getUnsignedShort(bytes, resultOffset),
        Bytes.getUnsignedShort(bytes, getRecentWriteOffset(index + 1) - Short.BYTES));
  }

  /** Returns true for the mutation of a keyed write. */
  public boolean hasStamp() {
    return (bytes[offset + FLAGS] & STAMP_FLAG) != 0;
  }

  IdempotencyStamp getStamp() {
    int start = getRecentWriteOffset(getRecentWriteCount());
    return new IdempotencyStamp(
        Bytes.getLong(bytes, start), Bytes.getLong(bytes, start + Long.BYTES), /* tag= */ 0);
  }

  /** For a change that has a record, or an {@link Kind#OUTCOME}. */
  public KeyedWrites getKeyedWrites() {
    if (getKind() == Kind.OUTCOME) {
      return KeyedWrites.read(openBody());
    }
    return hasKeyedWrites() ? KeyedWrites.read(openAt(getKeyedWritesOffset())) : KeyedWrites.NONE;
  }

  private boolean hasKeyedWrites() {
    return (bytes[offset + FLAGS] & KEYED_WRITES_FLAG) != 0;
  }

  private int getKeyedWritesOffset() {
    return getRecentWriteOffset(getRecentWriteCount()) + (hasStamp() ? STAMP_BYTES : 0);
  }

  private int getDerivationOffset() {
    int start = getKeyedWritesOffset();
    return hasKeyedWrites()
        ? start + KeyedWrites.computeLength(Bytes.getInt(bytes, start + KeyedWrites.COUNT_OFFSET))
        : start;
  }

  public boolean hasDerivation() {
    return (bytes[offset + FLAGS] & DERIVATION_FLAG) != 0;
  }

  /** The change must {@linkplain #hasDerivation have one}. */
  public Derivation getDerivation() {
    return Derivation.read(bytes, getDerivationOffset() + Integer.BYTES, getRecordOffset());
  }

  /** Returns true if anything can lie between the key and the record. */
  boolean hasExtension() {
    return (bytes[offset + FLAGS] & EXTENSION_FLAGS) != 0 || getRecentWriteCount() != 0;
  }

  public int getRecordOffset() {
    if (!hasExtension()) {
      return offset + HEADER_BYTES + getKeyLength();
    }
    int start = getDerivationOffset();
    return hasDerivation() ? start + Integer.BYTES + Bytes.getInt(bytes, start) : start;
  }

  public int getRecordLength() {
    return getEndOffset() - getRecordOffset();
  }

  public long getVersion() {
    return RecordFormat.getVersion(bytes, getRecordOffset());
  }

  public int getOrigin() {
    return RecordFormat.getOrigin(bytes, getRecordOffset());
  }

  public long getSequence() {
    return RecordFormat.getSequence(bytes, getRecordOffset());
  }

  public int getNextMasterSite() {
    return RecordFormat.getMasterSite(bytes, getRecordOffset());
  }

  /** Returns the base, the target and the target's predecessors (W1) of a {@link Kind#COPY_END}. */
  public List<SequenceVector> getCopyVectors() {
    ByteBuffer input = openBody();
    return List.of(
        SequenceVector.read(input), SequenceVector.read(input), SequenceVector.read(input));
  }

  public Sweep getSweep() {
    return Sweep.read(openBody());
  }

  private ByteBuffer openBody() {
    return openAt(offset + KIND + 1);
  }

  private ByteBuffer openAt(int start) {
    return ByteBuffer.wrap(bytes, start, getEndOffset() - start).order(ByteOrder.LITTLE_ENDIAN);
  }

  public int getKeyLength() {
    return Bytes.getUnsignedShort(bytes, offset + KEY_LENGTH);
  }

  private int getRecentWriteOffset(int index) {
    return offset + computeRecentWriteOffset(getKeyLength(), hasWideResults(), index);
  }
}

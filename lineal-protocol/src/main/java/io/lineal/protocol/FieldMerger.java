package io.lineal.protocol;

import static io.lineal.protocol.FieldsFormat.ENTRY_HEADER_BYTES;
import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

/**
 * The result of applying field changes to a record: measured first, and encoded on request.
 *
 * <p>The result alternates between a run of unchanged fields and one changed field, either of which
 * may be empty. A run takes two copies, one of directory entries and one of values.
 */
public final class FieldMerger {
  private static final byte[] NO_FIELDS = new FieldsBuilder().build();

  private static final int ENTRY_OFFSET = 0;
  private static final int ENTRY_LENGTH = 1;
  private static final int VALUE_OFFSET = 2;
  private static final int VALUE_LENGTH = 3;
  private static final int RUN_LENGTH = 4;

  private final byte[] base;
  private final byte[] changes;
  private final int changesOffset;
  private final int[] runs;
  private int runCount;
  private int affectedCount;
  private int fieldCount;
  private int directoryBytes;
  private int valueBytes;
  private boolean setsField;

  /** Merges the fields at {@code changesOffset} into {@code record}, which may be absent. */
  public FieldMerger(byte[] record, byte[] changes, int changesOffset) {
    this(record, changes, changesOffset, false);
  }

  private FieldMerger(byte[] record, byte[] changes, int changesOffset, boolean keepsRemovals) {
    boolean present = RecordFormat.isPresent(record, 0);
    this.base = present ? record : NO_FIELDS;
    this.changes = changes;
    this.changesOffset = changesOffset;
    this.runs = new int[(2 * FieldsFormat.getCount(changes, changesOffset) + 1) * RUN_LENGTH];
    findRuns(present ? HEADER_BYTES : 0, keepsRemovals);
  }

  /**
   * Returns the record that a delta makes of {@code base}. A delta is the result's header, the
   * field changes, and the record's expiry time if it has one. It never changes that time, so one
   * in {@code base} prevails (C10).
   */
  public static byte[] applyDelta(byte[] base, byte[] delta, int offset) {
    FieldMerger merger = new FieldMerger(base, delta, offset + HEADER_BYTES);
    if (!RecordFormat.hasExpiry(delta, offset)) {
      return merger.writeDeltaResult(Bytes.EMPTY);
    }
    int fieldsEnd = HEADER_BYTES + merger.getFieldsLength();
    byte[] record = merger.writeDeltaResult(new byte[fieldsEnd + RecordFormat.EXPIRY_BYTES]);
    long expiryMillis =
        RecordFormat.hasExpiry(base, 0)
            ? RecordFormat.getExpiryMillis(base, 0)
            : RecordFormat.getExpiryMillis(delta, offset);
    Bytes.putLong(record, fieldsEnd, expiryMillis);
    return record;
  }

  /**
   * Returns a merger whose {@link #writeDeltaResult} is one delta with the effect of {@code
   * earlier} followed by {@code later}.
   */
  public static FieldMerger combineDeltas(byte[] earlier, byte[] later, int offset) {
    return new FieldMerger(earlier, later, offset + HEADER_BYTES, true);
  }

  /**
   * For changes that are a delta's: writes its header and the merged fields to {@code buffer}, or
   * to a new array if that is too short. Returns the array.
   */
  public byte[] writeDeltaResult(byte[] buffer) {
    int length = HEADER_BYTES + getFieldsLength();
    byte[] record = buffer.length < length ? new byte[length] : buffer;
    System.arraycopy(changes, changesOffset - HEADER_BYTES, record, 0, HEADER_BYTES);
    writeFields(record);
    return record;
  }

  /** Returns the number of fields added plus the number removed. */
  public int getAffectedCount() {
    return affectedCount;
  }

  /** Returns true if a field is set, even to its current value, or an existing one is removed. */
  public boolean hasEffect() {
    return setsField || affectedCount > 0;
  }

  public int getFieldCount() {
    return fieldCount;
  }

  public int getFieldsLength() {
    return FieldsFormat.HEADER_BYTES + directoryBytes + valueBytes;
  }

  /** Returns a record with the merged fields and a zeroed header. */
  public byte[] createRecord() {
    byte[] record = new byte[HEADER_BYTES + getFieldsLength()];
    writeFields(record);
    return record;
  }

  /** Writes the merged fields after the header of {@code record}, which must not be an input. */
  private void writeFields(byte[] record) {
    int entryOffset = HEADER_BYTES + FieldsFormat.HEADER_BYTES;
    int valueOffset = entryOffset + directoryBytes;
    FieldsFormat.putHeader(record, HEADER_BYTES, fieldCount, valueOffset - HEADER_BYTES);
    for (int index = 0; index < runCount; index++) {
      byte[] source = index % 2 == 0 ? base : changes;
      int run = index * RUN_LENGTH;
      int entryLength = runs[run + ENTRY_LENGTH];
      int valueLength = runs[run + VALUE_LENGTH];
      System.arraycopy(source, runs[run + ENTRY_OFFSET], record, entryOffset, entryLength);
      System.arraycopy(source, runs[run + VALUE_OFFSET], record, valueOffset, valueLength);
      entryOffset += entryLength;
      valueOffset += valueLength;
    }
  }

  private void findRuns(int baseOffset, boolean keepsRemovals) {
    FieldCursor existing = new FieldCursor(base, baseOffset);
    FieldCursor change = new FieldCursor(changes, changesOffset);
    fieldCount = FieldsFormat.getCount(base, baseOffset);
    boolean hasExisting = existing.next();
    while (true) {
      boolean hasChange = change.next();
      int entryOffset = existing.getEntryOffset();
      int valueOffset = existing.getValueOffset();
      int order = 1;
      while (hasExisting && (!hasChange || (order = existing.compareName(change)) < 0)) {
        hasExisting = existing.next();
      }
      int entryLength = existing.getEntryOffset() - entryOffset;
      addRun(entryOffset, entryLength, valueOffset, existing.getValueOffset() - valueOffset);
      if (!hasChange) {
        return;
      }
      if (order == 0) {
        fieldCount--;
        hasExisting = existing.next();
      }
      addChange(change, order == 0, keepsRemovals);
    }
  }

  private void addChange(FieldCursor change, boolean existed, boolean keepsRemovals) {
    setsField |= !change.isRemoval();
    if (existed == change.isRemoval()) {
      affectedCount++;
    }
    boolean isKept = keepsRemovals || !change.isRemoval();
    fieldCount += isKept ? 1 : 0;
    int entryLength = isKept ? ENTRY_HEADER_BYTES + change.getNameLength() : 0;
    addRun(change.getEntryOffset(), entryLength, change.getValueOffset(), change.getValueLength());
  }

  private void addRun(int entryOffset, int entryLength, int valueOffset, int valueLength) {
    int run = runCount++ * RUN_LENGTH;
    runs[run + ENTRY_OFFSET] = entryOffset;
    runs[run + ENTRY_LENGTH] = entryLength;
    runs[run + VALUE_OFFSET] = valueOffset;
    runs[run + VALUE_LENGTH] = valueLength;
    directoryBytes += entryLength;
    valueBytes += valueLength;
  }
}

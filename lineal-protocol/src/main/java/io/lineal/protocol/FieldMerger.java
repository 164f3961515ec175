package io.lineal.protocol;

import java.util.function.Consumer;

/** The result of applying field changes to a record: measured first, and encoded on request. */
public final class FieldMerger {
  private static final byte[] NO_FIELDS = new FieldsBuilder().build();

  private final byte[] base;
  private final int baseOffset;
  private final byte[] changes;
  private final int changesOffset;
  private final boolean keepsRemovals;
  private final int affectedCount;
  private int fieldCount;
  private int nameBytes;
  private int valueBytes;
  private boolean setsField;

  /** Merges the fields at {@code changesOffset} into {@code record}, which may be absent. */
  public FieldMerger(byte[] record, byte[] changes, int changesOffset) {
    this(record, changes, changesOffset, false);
  }

  private FieldMerger(byte[] record, byte[] changes, int changesOffset, boolean keepsRemovals) {
    this.keepsRemovals = keepsRemovals;
    boolean present = RecordFormat.isPresent(record, 0);
    this.base = present ? record : NO_FIELDS;
    this.baseOffset = present ? RecordFormat.HEADER_BYTES : 0;
    this.changes = changes;
    this.changesOffset = changesOffset;
    this.affectedCount =
        visitResultFields(
            field -> {
              fieldCount++;
              nameBytes += field.getNameLength();
              valueBytes += field.getValueLength();
            });
  }

  /**
   * Returns the record that a delta, which is a header and field changes, makes of {@code base}.
   */
  public static byte[] applyDelta(byte[] base, byte[] delta, int offset) {
    byte[] record = new FieldMerger(base, delta, offset + RecordFormat.HEADER_BYTES).createRecord();
    System.arraycopy(delta, offset, record, 0, RecordFormat.HEADER_BYTES);
    return record;
  }

  /** Returns one delta with the effect of {@code earlier} followed by {@code later}. */
  public static byte[] combineDeltas(byte[] earlier, byte[] later, int offset) {
    int changesOffset = offset + RecordFormat.HEADER_BYTES;
    byte[] delta = new FieldMerger(earlier, later, changesOffset, true).createRecord();
    System.arraycopy(later, offset, delta, 0, RecordFormat.HEADER_BYTES);
    return delta;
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
    return (int) FieldsWriter.computeLength(fieldCount, (long) nameBytes + valueBytes);
  }

  /** Returns a record with the merged fields and a zeroed header. */
  public byte[] createRecord() {
    byte[] record = new byte[RecordFormat.HEADER_BYTES + getFieldsLength()];
    FieldsWriter writer =
        new FieldsWriter(record, RecordFormat.HEADER_BYTES, fieldCount, nameBytes);
    visitResultFields(writer::add);
    return record;
  }

  /** Visits the resulting fields in name order, and returns the affected count. */
  private int visitResultFields(Consumer<FieldCursor> visitor) {
    FieldCursor existing = new FieldCursor(base, baseOffset);
    FieldCursor change = new FieldCursor(changes, changesOffset);
    boolean hasExisting = existing.next();
    int affected = 0;
    while (change.next()) {
      int order = 1;
      while (hasExisting && (order = existing.compareName(change)) < 0) {
        visitor.accept(existing);
        hasExisting = existing.next();
      }
      boolean existed = order == 0;
      if (existed) {
        hasExisting = existing.next();
      }
      setsField |= !change.isRemoval();
      if (keepsRemovals || !change.isRemoval()) {
        visitor.accept(change);
      }
      if (existed == change.isRemoval()) {
        affected++;
      }
    }
    for (; hasExisting; hasExisting = existing.next()) {
      visitor.accept(existing);
    }
    return affected;
  }
}

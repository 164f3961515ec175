package io.lineal.core.format;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;

/**
 * C10: how a mutation's record follows from the previous version. A replica that has that version
 * repeats the step on its own copy, so it takes no content from a master whose copy is altered.
 *
 * <p>The encoding is one byte of flags, followed by {@code fields}.
 *
 * @param keepsFields false for a replacement
 * @param isIncrement true if the only field has the amount of an increment
 * @param keepsExpiry true if the write leaves the expiry time as it is
 * @param fields the removed fields, and the names of the written ones, in the {@link FieldsFormat}
 */
public record Derivation(
    boolean keepsFields, boolean isIncrement, boolean keepsExpiry, byte[] fields) {
  private static final int KEEPS_FIELDS_FLAG = 1;
  private static final int INCREMENT_FLAG = 2;
  private static final int KEEPS_EXPIRY_FLAG = 4;
  private static final byte[] NO_FIELDS = new FieldsBuilder().build();

  /** {@code changes} is empty if the write changes no field. */
  public static Derivation ofUpdate(byte[] changes, boolean keepsExpiry) {
    FieldsBuilder names = new FieldsBuilder();
    for (FieldCursor change = new FieldCursor(changes.length == 0 ? NO_FIELDS : changes, 0);
        change.next(); ) {
      if (change.isRemoval()) {
        names.remove(change.copyName());
      } else {
        names.set(change.copyName(), Bytes.EMPTY);
      }
    }
    return new Derivation(
        /* keepsFields= */ true, /* isIncrement= */ false, keepsExpiry, names.build());
  }

  public static Derivation ofIncrement(byte[] amountField, boolean keepsExpiry) {
    return new Derivation(
        /* keepsFields= */ true, /* isIncrement= */ true, keepsExpiry, amountField);
  }

  /** Returns the derivation of a replacement that keeps the expiry time. */
  public static Derivation ofReplacement() {
    return new Derivation(
        /* keepsFields= */ false, /* isIncrement= */ false, /* keepsExpiry= */ true, NO_FIELDS);
  }

  static Derivation read(byte[] bytes, int offset, int endOffset) {
    int flags = bytes[offset];
    return new Derivation(
        (flags & KEEPS_FIELDS_FLAG) != 0,
        (flags & INCREMENT_FLAG) != 0,
        (flags & KEEPS_EXPIRY_FLAG) != 0,
        Arrays.copyOfRange(bytes, offset + 1, endOffset));
  }

  int getLength() {
    return 1 + fields.length;
  }

  void write(ByteSink output) {
    output.putByte(
        (keepsFields ? KEEPS_FIELDS_FLAG : 0)
            | (isIncrement ? INCREMENT_FLAG : 0)
            | (keepsExpiry ? KEEPS_EXPIRY_FLAG : 0));
    output.put(fields);
  }

  /**
   * Returns the record that the write makes of {@code previous}. It equals {@code logged}, the
   * master's result, unless one of the two replicas has altered the previous version.
   *
   * @throws IllegalArgumentException if the write does not apply to {@code previous}
   */
  public byte[] deriveRecord(byte[] previous, byte[] logged) {
    byte[] record = logged;
    if (keepsFields) {
      FieldMerger merger = new FieldMerger(previous, collectChanges(previous, logged), 0);
      if (!FieldsFormat.isWithinLimits(merger.getFieldCount(), merger.getFieldsLength())) {
        throw new IllegalArgumentException("the result exceeds the limits of a record");
      }
      record = merger.createRecord();
      System.arraycopy(
          RecordFormat.withOnlyFields(logged, Bytes.EMPTY), 0, record, 0, HEADER_BYTES);
    }
    return RecordFormat.withExpiry(
        record, RecordFormat.getExpiryMillis(keepsExpiry ? previous : logged, 0));
  }

  /**
   * Returns true if this is an increment that makes {@code sum} of the counter in {@code previous}.
   */
  public boolean hasSum(byte[] previous, long sum) {
    try {
      return isIncrement && computeSum(previous) == sum;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private byte[] collectChanges(byte[] previous, byte[] logged) {
    if (isIncrement) {
      return Counters.encodeField(
          FieldCursor.atOnlyField(fields, 0).copyName(), computeSum(previous));
    }
    return collectWrittenFields(logged);
  }

  /** Returns the header of {@code logged}, with only the fields that the write has changed. */
  public byte[] createDelta(byte[] logged) {
    return RecordFormat.withOnlyFields(logged, collectWrittenFields(logged));
  }

  private byte[] collectWrittenFields(byte[] logged) {
    FieldsBuilder changes = new FieldsBuilder();
    FieldCursor written = new FieldCursor(logged, HEADER_BYTES);
    for (FieldCursor name = new FieldCursor(fields, 0); name.next(); ) {
      if (name.isRemoval()) {
        changes.remove(name.copyName());
      } else if (written.advanceTo(name)) {
        changes.set(name.copyName(), written.copyValue());
      } else {
        throw new IllegalArgumentException("the mutation lacks a field that it has written");
      }
    }
    return changes.build();
  }

  private long computeSum(byte[] previous) {
    FieldCursor counter = new FieldCursor(previous, HEADER_BYTES);
    long value =
        counter.advanceTo(FieldCursor.atOnlyField(fields, 0))
            ? Counters.parseValue(counter)
                .orElseThrow(() -> new IllegalArgumentException("the counter is not an integer"))
            : 0;
    try {
      return Math.addExact(value, Counters.decodeField(fields, 0));
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("the counter overflows", e);
    }
  }
}

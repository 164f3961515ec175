package io.lineal.core.request;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.core.partition.ExpiryClock;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.Aliases;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a write does to the fields of a record.
 *
 * @param status {@code OK} if the write takes a version, else why not (C6)
 * @param record for {@code OK}, a new array with the resulting fields after an unset header; from
 *     {@link #evaluateDelta}, with {@code changes} instead
 * @param changes for a partial write, the fields that it sets and removes, with their new values
 * @param result see {@link io.lineal.core.format.RecentWrite#result}
 */
record WriteEffect(Status status, byte[] record, byte[] changes, long result) {
  private static final byte[] STRING_FIELD_NAME = WriteRequest.STRING_FIELD_NAME.getBytes(UTF_8);

  static WriteEffect evaluate(WriteRequest write, byte[] previous, ExpiryClock clock) {
    if (failsCondition(write, previous)) {
      return createRejection(Status.CONDITION_FAILED);
    }
    WriteEffect effect = evaluateFields(write, previous);
    if (!write.expiry().isDefault() || RecordFormat.hasExpiry(previous, 0)) {
      effect = effect.applyExpiry(write, previous, clock.getLatestMillis());
    }
    return write.condition() == WriteRequest.IF_RESTORING_CHANGES && effect.repeats(write, previous)
        ? createRejection(Status.UNCHANGED)
        : effect;
  }

  /** Returns true if {@link #evaluateDelta} applies to the record that has {@code header}. */
  static boolean canOmitValues(WriteRequest write, byte[] header) {
    return write.operation() == Operation.UPDATE
        && write.expiry().isDefault()
        && write.condition() != WriteRequest.IF_RESTORING_CHANGES
        && !write.hasRevisionCondition()
        && RecordFormat.isPresent(header, 0)
        && !RecordFormat.hasExpiry(header, 0);
  }

  /** Like {@link #evaluate}, but reads only the header and the directory of {@code previous}. */
  static WriteEffect evaluateDelta(WriteRequest write, byte[] previous) {
    if (failsCondition(write, previous)) {
      return createRejection(Status.CONDITION_FAILED);
    }
    FieldMerger merger = new FieldMerger(previous, write.fields(), 0);
    Status status = checkUpdate(merger);
    return status == Status.OK
        ? new WriteEffect(
            status, prependHeader(write.fields()), write.fields(), merger.getAffectedCount())
        : createRejection(status);
  }

  /** W7: returns true if an interrupted pass of a restore has already written this record. */
  private boolean repeats(WriteRequest write, byte[] previous) {
    return isPresent()
        && write.masterSite() == RecordFormat.getMasterSite(previous, 0)
        && Arrays.equals(
            record, HEADER_BYTES, record.length, previous, HEADER_BYTES, previous.length);
  }

  /** An update that changes only the expiry time of a present record takes a version too. */
  private WriteEffect applyExpiry(WriteRequest write, byte[] previous, long nowMillis) {
    long currentMillis = RecordFormat.getExpiryMillis(previous, 0);
    boolean changesOnlyExpiry =
        status == Status.UNCHANGED
            && write.operation() == Operation.UPDATE
            && RecordFormat.isPresent(previous, 0)
            && write.expiry().hasEffect(currentMillis, nowMillis);
    if (!changesOnlyExpiry && !isPresent()) {
      return this;
    }
    byte[] base =
        changesOnlyExpiry ? new FieldMerger(previous, write.fields(), 0).createRecord() : record;
    long expiryMillis =
        write.expiry().computeExpiryMillis(write.operation(), currentMillis, nowMillis);
    return new WriteEffect(Status.OK, RecordFormat.withExpiry(base, expiryMillis), changes, result);
  }

  private static WriteEffect evaluateFields(WriteRequest write, byte[] previous) {
    boolean present = RecordFormat.isPresent(previous, 0);
    long version = RecordFormat.getVersion(previous, 0);
    return switch (write.operation()) {
      case UPDATE -> evaluateUpdate(write.fields(), previous);
      case UPDATE_OR_DELETE -> evaluateUpdate(write.fields(), previous).deleteIfEmpty();
      case REPLACE -> createReplacement(write);
      case DELETE ->
          // W7: a restore creates a tombstone in one write, so that its key is never present.
          present || (version == 0 && write.isRestore())
              ? new WriteEffect(Status.OK, new byte[HEADER_BYTES], Bytes.EMPTY, 0)
              : createRejection(Status.UNCHANGED);
      case MOVE ->
          version == 0 || write.masterSite() == RecordFormat.getMasterSite(previous, 0)
              ? createRejection(Status.UNCHANGED)
              : new WriteEffect(Status.OK, previous.clone(), Bytes.EMPTY, 0);
      case INCREMENT ->
          write.condition() == WriteRequest.IF_NO_OTHER_FIELD && hasOtherField(previous, write)
              ? createRejection(Status.CONDITION_FAILED)
              : evaluateIncrement(write.fields(), previous);
      case SET_IF_ABSENT ->
          findField(previous, FieldCursor.atOnlyField(write.fields(), 0)) == null
              ? evaluateUpdate(write.fields(), previous)
              : createRejection(Status.UNCHANGED);
    };
  }

  /** Returns false if {@link #evaluate} reads only the header of the previous record. */
  static boolean needsFields(WriteRequest write, byte[] header) {
    boolean keepsFields = write.operation().isPartial() || write.operation() == Operation.MOVE;
    return RecordFormat.hasExpiry(header, 0)
        || write.condition() == WriteRequest.IF_RESTORING_CHANGES
        || write.hasRevisionCondition()
        || (keepsFields && write.isConditionMet(header));
  }

  boolean isPresent() {
    return record.length > HEADER_BYTES;
  }

  private static WriteEffect evaluateUpdate(byte[] changes, byte[] previous) {
    FieldMerger merger = new FieldMerger(previous, changes, 0);
    Status status = checkUpdate(merger);
    return status == Status.OK
        ? new WriteEffect(status, merger.createRecord(), changes, merger.getAffectedCount())
        : createRejection(status);
  }

  private static Status checkUpdate(FieldMerger merger) {
    if (!merger.hasEffect()) {
      return Status.UNCHANGED;
    }
    return FieldsFormat.isWithinLimits(merger.getFieldCount(), merger.getFieldsLength())
        ? Status.OK
        : Status.TOO_LARGE;
  }

  private WriteEffect deleteIfEmpty() {
    return isPresent() && FieldsFormat.getCount(record, HEADER_BYTES) == 0
        ? new WriteEffect(Status.OK, new byte[HEADER_BYTES], Bytes.EMPTY, result)
        : this;
  }

  private static boolean failsCondition(WriteRequest write, byte[] previous) {
    return !write.isConditionMet(previous)
        || (write.hasRevisionCondition() && write.condition() != Aliases.getBase(previous))
        || (write.condition() == WriteRequest.IF_TYPE_KEPT && extendsString(write, previous));
  }

  private static boolean extendsString(WriteRequest write, byte[] record) {
    return Aliases.countUserFields(record) == 1
        && hasStringField(record, HEADER_BYTES)
        && !(FieldsFormat.getCount(write.fields(), 0) == 1 && hasStringField(write.fields(), 0));
  }

  private static boolean hasStringField(byte[] bytes, int offset) {
    for (FieldCursor field = new FieldCursor(bytes, offset); field.next(); ) {
      if (field.compareName(STRING_FIELD_NAME, 0, STRING_FIELD_NAME.length) == 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasOtherField(byte[] record, WriteRequest write) {
    int namedCount = findField(record, FieldCursor.atOnlyField(write.fields(), 0)) == null ? 0 : 1;
    return Aliases.countUserFields(record) > namedCount;
  }

  /** The effect is that of an update to the sum, which is all that other replicas see. */
  private static WriteEffect evaluateIncrement(byte[] fields, byte[] previous) {
    FieldCursor amount = FieldCursor.atOnlyField(fields, 0);
    FieldCursor counter = findField(previous, amount);
    OptionalLong value = counter == null ? OptionalLong.of(0) : Counters.parseValue(counter);
    if (value.isEmpty()) {
      return createRejection(Status.NOT_AN_INTEGER);
    }
    long sum;
    try {
      sum = Math.addExact(value.getAsLong(), Counters.decodeField(fields, 0));
    } catch (ArithmeticException _) {
      return createRejection(Status.OVERFLOW);
    }
    WriteEffect update = evaluateUpdate(Counters.encodeField(amount.copyName(), sum), previous);
    return new WriteEffect(update.status, update.record, update.changes, sum);
  }

  private static @Nullable FieldCursor findField(byte[] record, FieldCursor named) {
    if (!RecordFormat.isPresent(record, 0)) {
      return null;
    }
    FieldCursor field = new FieldCursor(record, HEADER_BYTES);
    return field.advanceTo(named) ? field : null;
  }

  private static WriteEffect createReplacement(WriteRequest write) {
    byte[] record = prependHeader(write.fields());
    RecordFormat.setImported(record, write.isImport());
    return new WriteEffect(Status.OK, record, Bytes.EMPTY, 0);
  }

  private static byte[] prependHeader(byte[] fields) {
    byte[] record = new byte[HEADER_BYTES + fields.length];
    System.arraycopy(fields, 0, record, HEADER_BYTES, fields.length);
    return record;
  }

  private static WriteEffect createRejection(Status status) {
    return new WriteEffect(status, Bytes.EMPTY, Bytes.EMPTY, 0);
  }
}

package io.lineal.core.request;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;

/**
 * What a write does to the fields of a record.
 *
 * @param status {@code OK} if the write takes a version, else why not (C6)
 * @param record for {@code OK}, a new array with the resulting fields after an unset header
 */
record WriteEffect(Status status, byte[] record, int affectedCount) {

  static WriteEffect evaluate(WriteRequest write, byte[] previous) {
    boolean present = RecordFormat.isPresent(previous, 0);
    long version = RecordFormat.getVersion(previous, 0);
    if (!isConditionMet(write, previous)) {
      return createRejection(Status.CONDITION_FAILED);
    }
    return switch (write.operation()) {
      case UPDATE -> evaluateUpdate(write.fields(), previous);
      case REPLACE -> createReplacement(write.fields());
      case DELETE ->
          present
              ? new WriteEffect(Status.OK, new byte[HEADER_BYTES], 0)
              : createRejection(Status.UNCHANGED);
      case MOVE ->
          version == 0 || write.masterSite() == RecordFormat.getMasterSite(previous, 0)
              ? createRejection(Status.UNCHANGED)
              : new WriteEffect(Status.OK, previous.clone(), 0);
    };
  }

  static boolean isConditionMet(WriteRequest write, byte[] header) {
    return write.isConditionMet(
        RecordFormat.getVersion(header, 0), RecordFormat.isPresent(header, 0));
  }

  /** Returns false if {@link #evaluate} reads only the header of the previous record. */
  static boolean needsFields(WriteRequest write, byte[] header) {
    return (write.operation() == Operation.UPDATE || write.operation() == Operation.MOVE)
        && isConditionMet(write, header);
  }

  boolean isPresent() {
    return record.length > HEADER_BYTES;
  }

  private static WriteEffect evaluateUpdate(byte[] changes, byte[] previous) {
    FieldMerger merger = new FieldMerger(previous, changes, 0);
    if (!merger.hasEffect()) {
      return createRejection(Status.UNCHANGED);
    }
    if (!FieldsFormat.isWithinLimits(merger.getFieldCount(), merger.getFieldsLength())) {
      return createRejection(Status.TOO_LARGE);
    }
    return new WriteEffect(Status.OK, merger.createRecord(), merger.getAffectedCount());
  }

  private static WriteEffect createReplacement(byte[] fields) {
    byte[] record = new byte[HEADER_BYTES + fields.length];
    System.arraycopy(fields, 0, record, HEADER_BYTES, fields.length);
    return new WriteEffect(Status.OK, record, 0);
  }

  private static WriteEffect createRejection(Status status) {
    return new WriteEffect(status, Bytes.EMPTY, 0);
  }
}

package io.lineal.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.core.format.ByteSink;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.math.BigInteger;
import java.util.Map;
import java.util.TreeMap;

/**
 * One committed version of a key, computed from the clients' requests without the core's code.
 *
 * @param isPresent false for a tombstone or a key that never existed
 * @param expiryMillis {@link #NEVER} if it has no expiry time
 */
record Version(
    long number,
    int masterSite,
    boolean isPresent,
    Map<String, String> fields,
    int affectedCount,
    long expiryMillis) {
  static final long NEVER = Long.MAX_VALUE;
  static final Version NEVER_EXISTED = new Version(0, 0, false, Map.of(), 0, NEVER);

  Version apply(WriteRequest write, int nextMasterSite) {
    Operation operation = write.operation();
    boolean keepsFields = operation != Operation.REPLACE && operation != Operation.DELETE;
    Map<String, String> result = new TreeMap<>(keepsFields ? fields : Map.of());
    int affected = 0;
    if (operation == Operation.INCREMENT) {
      Map.Entry<String, String> amount = decodeField(write.fields(), 0);
      result.put(amount.getKey(), addAmount(amount).toString());
    } else if (operation != Operation.DELETE && operation != Operation.MOVE) {
      for (FieldCursor change = new FieldCursor(write.fields(), 0); change.next(); ) {
        String name = new String(change.copyName(), UTF_8);
        boolean changesNames =
            change.isRemoval()
                ? result.remove(name) != null
                : result.put(name, new String(change.copyValue(), UTF_8)) == null;
        affected += changesNames ? 1 : 0;
      }
    }
    // A record whose last field is removed stays present.
    boolean present =
        operation == Operation.REPLACE
            || (operation != Operation.DELETE && (isPresent || !result.isEmpty()));
    return new Version(number + 1, nextMasterSite, present, result, affected, expiryMillis);
  }

  /** Returns the status with which the field of {@code write} rejects it, or else {@code OK}. */
  Status evaluateField(WriteRequest write) {
    if (write.operation() != Operation.INCREMENT && write.operation() != Operation.SET_IF_ABSENT) {
      return Status.OK;
    }
    Map.Entry<String, String> field = decodeField(write.fields(), 0);
    if (write.operation() == Operation.SET_IF_ABSENT) {
      return fields.containsKey(field.getKey()) ? Status.UNCHANGED : Status.OK;
    }
    if (!fields.getOrDefault(field.getKey(), "0").matches("0|-?[1-9][0-9]*")) {
      return Status.NOT_AN_INTEGER;
    }
    return addAmount(field).bitLength() < Long.SIZE ? Status.OK : Status.OVERFLOW;
  }

  private BigInteger addAmount(Map.Entry<String, String> amount) {
    return new BigInteger(fields.getOrDefault(amount.getKey(), "0"))
        .add(new BigInteger(amount.getValue()));
  }

  static Map.Entry<String, String> decodeField(byte[] bytes, int offset) {
    FieldCursor field = FieldCursor.atOnlyField(bytes, offset);
    return Map.entry(new String(field.copyName(), UTF_8), new String(field.copyValue(), UTF_8));
  }

  Version moveTo(int site) {
    return new Version(number + 1, site, isPresent, fields, 0, expiryMillis);
  }

  Version withNumber(long newNumber) {
    return new Version(newNumber, masterSite, isPresent, fields, affectedCount, expiryMillis);
  }

  Version withExpiry(long newExpiryMillis) {
    return new Version(number, masterSite, isPresent, fields, affectedCount, newExpiryMillis);
  }

  Version deleteAt(int site) {
    return new Version(number + 1, site, false, Map.of(), 0, NEVER);
  }

  /** Returns all that follows the header of a present record. */
  byte[] encodeFields() {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach((name, value) -> builder.set(name.getBytes(UTF_8), value.getBytes(UTF_8)));
    return expiryMillis == NEVER
        ? builder.build()
        : new ByteSink(Long.BYTES).put(builder.build()).putLong(expiryMillis).finish();
  }
}

package io.lineal.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.Map;
import java.util.TreeMap;

/**
 * One committed version of a key, computed from the clients' requests without the core's code.
 *
 * @param isPresent false for a tombstone or a key that never existed
 */
record Version(
    long number, int masterSite, boolean isPresent, Map<String, String> fields, int affectedCount) {
  static final Version NEVER_EXISTED = new Version(0, 0, false, Map.of(), 0);

  Version apply(WriteRequest write, int nextMasterSite) {
    Operation operation = write.operation();
    boolean keepsFields = operation == Operation.UPDATE || operation == Operation.MOVE;
    Map<String, String> result = new TreeMap<>(keepsFields ? fields : Map.of());
    int affected = 0;
    if (operation == Operation.UPDATE || operation == Operation.REPLACE) {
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
    boolean present = operation != Operation.DELETE && (isPresent || !result.isEmpty());
    return new Version(number + 1, nextMasterSite, present, result, affected);
  }

  Version moveTo(int site) {
    return new Version(number + 1, site, isPresent, fields, 0);
  }

  Version withNumber(long newNumber) {
    return new Version(newNumber, masterSite, isPresent, fields, affectedCount);
  }

  byte[] encodeFields() {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach((name, value) -> builder.set(name.getBytes(UTF_8), value.getBytes(UTF_8)));
    return builder.build();
  }
}

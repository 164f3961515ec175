package io.lineal.backup;

import io.lineal.client.ChangeEvent;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.FieldsWriter;
import io.lineal.protocol.RecordFormat;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The combined effect of consecutive updates to one record. */
final class FieldChanges {
  private final Map<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
  private final Set<byte[]> removedNames = new TreeSet<>(Arrays::compareUnsigned);
  private int masterSite;
  private @Nullable Instant expiryTime;

  /** Returns the record's master in the old cluster. */
  int getMasterSite() {
    return masterSite;
  }

  /** Updates keep it. Without it, one to a record that has since expired would revive a part. */
  @Nullable Instant getExpiryTime() {
    return expiryTime;
  }

  void addUpdate(ChangeEvent update) {
    expiryTime = update.getRecord().getExpiryTime();
    masterSite = RecordFormat.getMasterSite(update.entry().record(), 0);
    FieldCursor field = new FieldCursor(update.entry().record(), RecordFormat.HEADER_BYTES);
    while (field.next()) {
      byte[] name = field.copyName();
      if (field.isRemoval()) {
        values.remove(name);
        removedNames.add(name);
      } else {
        removedNames.remove(name);
        values.put(name, field.copyValue());
      }
    }
  }

  /**
   * Returns updates that have this effect if they are applied in order. There are several only if
   * more fields came and went than one write can name.
   */
  List<byte[]> encodeUpdates() {
    List<byte[]> updates = new ArrayList<>();
    FieldsBuilder last = new FieldsBuilder();
    values.forEach(last::set);
    if (fitsOneWrite()) {
      removedNames.forEach(last::remove);
    } else {
      removedNames.forEach(name -> updates.add(new FieldsBuilder().remove(name).build()));
    }
    updates.add(last.build());
    return updates;
  }

  private boolean fitsOneWrite() {
    int fieldCount = values.size() + removedNames.size();
    long payloadBytes =
        Stream.of(values.keySet(), values.values(), removedNames)
            .flatMapToLong(arrays -> arrays.stream().mapToLong(bytes -> bytes.length))
            .sum();
    return FieldsFormat.isWithinLimits(
        fieldCount, FieldsWriter.computeLength(fieldCount, payloadBytes));
  }
}

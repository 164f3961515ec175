package io.lineal.simulator;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** For each key, every value that a crash may leave behind (C4). The last one is current. */
final class SimulatedDisk {
  /** The first value of a key that no completed flush has covered. */
  private static final Value ABSENT = new Value(0, null, null);

  private final NavigableMap<Key, List<Value>> values = new TreeMap<>();
  private final Set<Key> keys = new TreeSet<>();
  private byte @Nullable [] metadata;
  private long changeCount;

  byte @Nullable [] getValue(Key key) {
    List<Value> history = values.get(key);
    return history == null ? null : history.getLast().bytes;
  }

  /** Returns the index of the change that made the key's durable value, or else the maximum. */
  long getAddress(Key key) {
    Value durable = requireNonNull(values.get(key)).getFirst();
    return durable.bytes == null ? Long.MAX_VALUE : durable.changeIndex;
  }

  Set<Key> getKeys() {
    return keys;
  }

  /** Returns the header that an index has of the key's value, which damage does not change. */
  byte[] getIndexedHeader(Key key) {
    return Arrays.copyOf(
        requireNonNull(requireNonNull(values.get(key)).getLast().original),
        RecordFormat.HEADER_BYTES);
  }

  /** Null removes the key. Nobody may modify {@code bytes} afterwards. */
  void putValue(Key key, byte @Nullable [] bytes) {
    addValue(key, bytes, bytes);
  }

  private void addValue(Key key, byte @Nullable [] bytes, byte @Nullable [] original) {
    values
        .computeIfAbsent(key, _ -> new ArrayList<>(List.of(ABSENT)))
        .add(new Value(++changeCount, bytes, original));
    if (bytes == null) {
      keys.remove(key);
    } else {
      keys.add(key);
    }
  }

  /** Makes every value of {@code key} unreadable. No process may be using the disk. */
  void damageRecord(Key key) {
    requireNonNull(values.get(key))
        .replaceAll(
            value ->
                value.bytes == null
                    ? value
                    : new Value(
                        value.changeIndex,
                        RecordFormat.createDamaged(
                            RecordFormat.getVersion(value.bytes, 0),
                            RecordFormat.getOrigin(value.bytes, 0),
                            RecordFormat.getSequence(value.bytes, 0)),
                        value.original));
  }

  long getChangeCount() {
    return changeCount;
  }

  /** Makes the first {@code durableCount} changes durable. */
  void persistChanges(long durableCount) {
    for (List<Value> history : values.values()) {
      while (history.size() > 1 && history.get(1).changeIndex <= durableCount) {
        history.removeFirst();
      }
    }
  }

  byte @Nullable [] getMetadata() {
    return metadata;
  }

  void setMetadata(byte[] metadata) {
    this.metadata = metadata;
  }

  /** Returns a disk that a crash at this moment could leave. */
  SimulatedDisk createCrashImage(Environment environment) {
    SimulatedDisk image = new SimulatedDisk();
    image.metadata = metadata;
    values.forEach(
        (key, history) -> {
          Value any = environment.drawElement(history);
          Value survivor =
              environment.drawElement(List.of(history.getFirst(), any, history.getLast()));
          if (survivor.bytes != null) {
            image.addValue(key, survivor.bytes, survivor.original);
          }
        });
    image.persistChanges(image.changeCount);
    return image;
  }

  private record Value(long changeIndex, byte @Nullable [] bytes, byte @Nullable [] original) {}
}

package io.lineal.backup;

import io.lineal.client.ChangeEvent;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Applies events in memory, each key's up to its first one after a time. */
final class RecordTable {
  private final long maxTimeMillis;
  private final boolean hasBase;
  private final Map<Key, VersionedRecord> records = new LinkedHashMap<>();
  private final Map<Key, FieldChanges> baseChanges = new HashMap<>();

  /** The masters' clocks differ, so a later version may have an earlier time. */
  private final Set<Key> finishedKeys = new HashSet<>();

  /** {@code hasBase} is true if an update may be to a record from before the first event. */
  RecordTable(long maxTimeMillis, boolean hasBase) {
    this.hasBase = hasBase;
    this.maxTimeMillis = maxTimeMillis;
  }

  void applyEntry(ChangePage.Entry entry) {
    Key key = entry.key();
    if (entry.timeMillis() > maxTimeMillis) {
      finishedKeys.add(key);
    } else if (!finishedKeys.contains(key)) {
      applyEvent(key, new ChangeEvent(entry));
    }
  }

  private void applyEvent(Key key, ChangeEvent event) {
    if (hasBase && event.getType() == ChangeEvent.Type.UPDATE && !records.containsKey(key)) {
      baseChanges.computeIfAbsent(key, _ -> new FieldChanges()).addUpdate(event);
    } else {
      baseChanges.remove(key);
      records.put(key, event.applyTo(records.get(key)));
    }
  }

  /** Returns the changes of the keys that had only updates. */
  Map<Key, FieldChanges> getBaseChanges() {
    return baseChanges;
  }

  /** L3: the order depends only on the events. */
  Collection<VersionedRecord> getRecords() {
    return records.values();
  }
}

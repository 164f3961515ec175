package io.lineal.backup;

import io.lineal.client.ChangeEvent;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Applies events in memory, each key's up to its first one after a time. */
final class RecordTable {
  private final long maxTimeMillis;
  private final Map<Key, VersionedRecord> records = new HashMap<>();

  /** The masters' clocks differ, so a later version may have an earlier time. */
  private final Set<Key> finishedKeys = new HashSet<>();

  RecordTable(long maxTimeMillis) {
    this.maxTimeMillis = maxTimeMillis;
  }

  void applyEntry(ChangePage.Entry entry) {
    Key key = entry.key();
    if (entry.timeMillis() > maxTimeMillis) {
      finishedKeys.add(key);
    } else if (!finishedKeys.contains(key)) {
      records.put(key, new ChangeEvent(entry).applyTo(records.get(key)));
    }
  }

  Collection<VersionedRecord> getRecords() {
    return records.values();
  }
}

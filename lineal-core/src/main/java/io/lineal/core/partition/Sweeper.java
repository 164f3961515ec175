package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.Sweep;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * G6: applies a {@link Sweep} in short steps, because its range may have millions of local keys.
 */
final class Sweeper {
  private static final int STEP_KEY_COUNT = 32;

  private final RecordStore store;
  private @Nullable Sweep sweep;
  private Set<Key> sourceKeys = Set.of();
  private ScanPosition position = ScanPosition.atSlot(0);

  Sweeper(RecordStore store) {
    this.store = store;
  }

  /** Returns true once {@code change} is applied. Until then, each call must pass the same one. */
  boolean applyStep(Change change) {
    if (sweep == null) {
      sweep = change.getSweep();
      sourceKeys = new HashSet<>(sweep.keys());
      position = sweep.from();
    }
    ScanPosition next = markPurgedRecords(sweep);
    if (next == null) {
      sweep = null;
      sourceKeys = Set.of();
      return true;
    }
    position = next;
    return false;
  }

  private @Nullable ScanPosition markPurgedRecords(Sweep current) {
    ScanPage page = store.scanHeaders(position, STEP_KEY_COUNT);
    byte[] marker = current.createMarker();
    for (ScanPage.Entry entry : page.entries()) {
      if (!current.to().hasPassed(entry.key())) {
        return null;
      }
      if (!sourceKeys.contains(entry.key())
          && !Sweep.isMarker(entry.record())
          && current.round().horizon().coversRecord(entry.record())) {
        store.put(entry.key(), marker, 0, marker.length);
      }
    }
    return page.next();
  }
}

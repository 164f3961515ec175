package io.lineal.store.log;

import io.lineal.protocol.Key;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Reads the deltas again that recovery found damaged, because the disk's error may have ended. */
final class DeltaRetries {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final LogContents contents;
  private final StoreTasks tasks;
  private final List<Key> keys;
  private final EntryCodec codec = new EntryCodec();

  DeltaRetries(LogContents contents, StoreTasks tasks, List<Key> damagedKeys) {
    this.contents = contents;
    this.tasks = tasks;
    keys = new ArrayList<>(damagedKeys);
  }

  /** Schedules one read of each delta that is still damaged, one read at a time. */
  void scheduleRound() {
    keys.removeIf(key -> !isDamaged(key));
    if (!keys.isEmpty()) {
      tasks.schedule(INTERVAL_NANOS, () -> readNextDelta(keys.iterator()));
    }
  }

  private boolean isDamaged(Key key) {
    long cell = contents.deltas.find(key);
    return cell != RecordCache.NONE && contents.deltas.isPlaceholder(cell);
  }

  private void readNextDelta(Iterator<Key> remainingKeys) {
    while (remainingKeys.hasNext()) {
      Key key = remainingKeys.next();
      if (isDamaged(key)) {
        readDelta(key, () -> readNextDelta(remainingKeys));
        return;
      }
    }
    scheduleRound();
  }

  private void readDelta(Key key, Runnable onRead) {
    long location = contents.deltas.getLocation(contents.deltas.find(key));
    Segment segment = contents.segments.getSegment(DeltaTable.getFileNumber(location));
    int offset = DeltaTable.getOffset(location);
    tasks.read(
        segment.getFile(),
        offset,
        DeltaTable.getEntryLength(location),
        (bytes, length) -> {
          // A damaged delta is never relocated, so its location is still the one that was read.
          if (isDamaged(key) && codec.tryOpenEntry(bytes, 0, length, segment, offset)) {
            contents.restoreDelta(key, bytes, 0);
          }
          onRead.run();
        });
  }
}

package io.lineal.store;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.log.RecordLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Caches missing records, with one disk read for all who wait for a key. The number of waiters is
 * bounded by the caller's admission control.
 */
final class Loader {
  /** After this, a damaged record is read from the disk again, whose error may have ended. */
  private static final long PLACEHOLDER_NANOS = Duration.ofSeconds(5).toNanos();

  private final RecordCache cache;
  private final RecordLog log;
  private final StoreTasks tasks;
  private final Evictor evictor;
  private final Consumer<Key> onDamage;
  private final Map<Key, List<Runnable>> waiters = new HashMap<>();
  private final Set<Key> placeholderKeys = new HashSet<>();

  Loader(
      RecordCache cache, RecordLog log, StoreTasks tasks, Evictor evictor, Consumer<Key> onDamage) {
    this.cache = cache;
    this.log = log;
    this.tasks = tasks;
    this.evictor = evictor;
    this.onDamage = onDamage;
  }

  void load(Key key, Runnable onCached) {
    List<Runnable> callbacks = waiters.computeIfAbsent(key, _ -> new ArrayList<>(1));
    callbacks.add(onCached);
    if (callbacks.size() > 1) {
      return;
    }
    if (cache.find(key) != RecordCache.NONE
        || !log.tryReadFromDisk(key, log.getIndex().find(key), createCallback(key))) {
      tasks.execute(() -> retryLoad(key)); // A callback never runs inside the caller's task.
    }
  }

  /** Returns true if the key's cached record is a placeholder that a failed read has left. */
  boolean isPlaceholder(Key key) {
    long cell = placeholderKeys.contains(key) ? cache.find(key) : RecordCache.NONE;
    return cell != RecordCache.NONE
        && !cache.isDirty(cell)
        && cache.getLength(cell) == RecordFormat.HEADER_BYTES
        && RecordFormat.isDamaged(cache.copyRecord(cell), 0);
  }

  private void retryLoad(Key key) {
    if (cache.find(key) == RecordCache.NONE) {
      log.readRecord(key, createCallback(key));
    } else {
      notifyWaiters(key);
    }
  }

  private RecordLog.RecordCallback createCallback(Key key) {
    return (record, length, intact) -> {
      if (length > 0 && cache.find(key) == RecordCache.NONE) {
        cache.addClean(key, record, length);
        evictor.scheduleIfNeeded();
        if (!intact && placeholderKeys.add(key)) {
          tasks.schedule(PLACEHOLDER_NANOS, () -> dropPlaceholder(key));
        }
        if (length == RecordFormat.HEADER_BYTES && RecordFormat.isDamaged(record, 0)) {
          onDamage.accept(key);
        }
      }
      notifyWaiters(key);
    };
  }

  private void notifyWaiters(Key key) {
    boolean hasPlaceholder = isPlaceholder(key);
    for (Runnable callback : requireNonNull(waiters.remove(key))) {
      // An earlier callback may have closed the store.
      tasks.runUnlessStopped(hasPlaceholder ? () -> runOrLoadAgain(key, callback) : callback);
    }
  }

  /** An earlier callback's delta removes a placeholder from the cache. */
  private void runOrLoadAgain(Key key, Runnable callback) {
    if (cache.find(key) == RecordCache.NONE) {
      load(key, callback);
    } else {
      callback.run();
    }
  }

  private void dropPlaceholder(Key key) {
    if (isPlaceholder(key)) {
      cache.remove(cache.find(key));
    }
    placeholderKeys.remove(key);
  }
}

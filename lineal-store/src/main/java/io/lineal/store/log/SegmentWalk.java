package io.lineal.store.log;

import io.lineal.protocol.Key;
import io.lineal.store.disk.StoreTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the live records of durable segments to a visitor, in short steps. It reads the summary,
 * and then only the parts of the file that have records which the visitor needs.
 */
final class SegmentWalk {
  /** About 0.2 ms of the owner thread, for which its reads wait. */
  private static final int STEP_ITEM_COUNT = 64;

  private static final int STEP_READ_BYTES = STEP_ITEM_COUNT << 10;

  /** A read takes at least two passes of a busy owner, so one at a time would starve the walk. */
  private static final int MAX_URGENT_READ_COUNT = 4;

  private static final long POLL_NANOS = Duration.ofMillis(2).toNanos();

  private final RecordLog log;
  private final StoreTasks tasks;
  private final CacheAccess cache;
  private final Visitor visitor;
  private final Summary summary = new Summary();
  private final EntryCodec codec = new EntryCodec();
  private int pendingReadCount;

  /** The next step, while it waits for one of the pending reads. */
  private @Nullable Runnable blockedStep;

  /** What a walk does with a segment's entries. */
  interface Visitor {
    /** Returns false to postpone the next step. */
    boolean isReady();

    /** Returns true if steps should not wait for the reads of earlier ones. */
    boolean isUrgent();

    /** Returns true if {@link #visitRecord} should get the stored form of a cached, live record. */
    boolean needsRecord(Key key);

    /** Handles the intact entry at {@code offset} of {@code bytes}. */
    void visitRecord(Key key, IndexEntry entry, byte[] bytes, int offset);

    void visitDelta(Key key, IndexEntry entry);

    void visitRemoval(Key key, IndexEntry entry, Segment segment);

    /** Handles a live record that is damaged, or stands in for one that was. */
    void visitDamaged(Key key);

    void finishSegment(Segment segment);
  }

  SegmentWalk(RecordLog log, StoreTasks tasks, CacheAccess cache, Visitor visitor) {
    this.cache = cache;
    this.log = log;
    this.tasks = tasks;
    this.visitor = visitor;
  }

  /** Starts a walk. The previous one must have finished. */
  void start(Segment segment) {
    tasks.read(
        segment.getFile(),
        segment.getSummaryOffset(),
        segment.summaryLength,
        (bytes, length) -> {
          if (summary.load(segment, bytes, length) || segment.retired) {
            runStep(segment, summary.createReader(segment));
          } else {
            rebuildSummary(segment);
          }
        });
  }

  private void rebuildSummary(Segment segment) {
    segment.needsCleaning = true;
    tasks.read(
        segment.getFile(),
        0,
        segment.dataLength,
        (bytes, length) -> {
          if (summary.rebuild(segment, bytes, length) || segment.retired) {
            runStep(segment, summary.createReader(segment));
          } else {
            // Opening the store again shows whether the damage is permanent.
            tasks.fail(new IOException(Segment.getFileName(segment.fileNumber) + " is unreadable"));
          }
        });
  }

  private void runStep(Segment segment, Summary.Reader items) {
    boolean isFinished = segment.retired || !items.hasNext();
    if (pendingReadCount >= (!isFinished && visitor.isUrgent() ? MAX_URGENT_READ_COUNT : 1)) {
      blockedStep = () -> runStep(segment, items);
      return;
    }
    if (isFinished) {
      visitor.finishSegment(segment);
      return;
    }
    if (!visitor.isReady()) {
      tasks.schedule(POLL_NANOS, () -> runStep(segment, items));
      return;
    }
    List<Summary.Item> needed = selectItems(segment, items);
    if (!needed.isEmpty()) {
      pendingReadCount++;
      readItems(segment, needed, this::handleItemsVisited);
    }
    tasks.execute(() -> runStep(segment, items));
  }

  private void handleItemsVisited() {
    pendingReadCount--;
    if (blockedStep != null) {
      tasks.execute(blockedStep);
      blockedStep = null;
    }
  }

  private void readItems(Segment segment, List<Summary.Item> items, Runnable onVisited) {
    int start = items.getFirst().entry().offset();
    IndexEntry last = items.getLast().entry();
    int requestedLength = last.offset() + last.length() - start;
    tasks.read(
        segment.getFile(),
        start,
        requestedLength,
        (bytes, length) -> {
          if (length < requestedLength && items.size() > 1) {
            readItemsSingly(segment, items.iterator(), onVisited);
          } else {
            log.prefetch(items.stream().map(Summary.Item::key).toList());
            items.forEach(item -> visitItem(segment, item, bytes, start, length));
            onVisited.run();
          }
        });
  }

  /** One unreadable sector fails a whole read, although the other records in it are intact. */
  private void readItemsSingly(Segment segment, Iterator<Summary.Item> items, Runnable onVisited) {
    if (items.hasNext() && !segment.retired) {
      readItems(segment, List.of(items.next()), () -> readItemsSingly(segment, items, onVisited));
    } else {
      onVisited.run();
    }
  }

  private List<Summary.Item> selectItems(Segment segment, Summary.Reader items) {
    List<Summary.Item> needed = new ArrayList<>();
    for (Summary.Item item : takeItems(segment, items)) {
      if (item.isDelta()) {
        visitor.visitDelta(item.key(), item.entry());
      } else if (item.entry().isRemoval()) {
        visitor.visitRemoval(item.key(), item.entry(), segment);
      } else if (!cache.isCached(item.key())
          || (log.isCurrent(item.key(), item.entry(), segment)
              && visitor.needsRecord(item.key()))) {
        // An uncached record is looked up once, after the read. Its neighbours need that read
        // anyway.
        needed.add(item);
      }
    }
    return needed;
  }

  private List<Summary.Item> takeItems(Segment segment, Summary.Reader items) {
    List<Summary.Item> taken = new ArrayList<>();
    List<Key> keys = new ArrayList<>();
    List<Key> deltaKeys = new ArrayList<>();
    int endOffset = items.getEntryOffset() + STEP_READ_BYTES;
    for (int count = 0;
        count < STEP_ITEM_COUNT && items.hasNext() && items.getEntryOffset() < endOffset;
        count++) {
      Summary.Item item = items.next();
      if (!segment.isMarkedDead(item.entry())) {
        taken.add(item);
        (item.isDelta() ? deltaKeys : keys).add(item.key());
      }
    }
    log.getDeltas().getCells().prefetch(deltaKeys);
    cache.prefetch(keys);
    keys.removeIf(key -> !cache.isCached(key));
    log.prefetch(keys);
    return taken;
  }

  private void visitItem(Segment segment, Summary.Item item, byte[] bytes, int start, int length) {
    IndexEntry entry = item.entry();
    if (!log.isCurrent(item.key(), entry, segment)) {
      return;
    }
    int offset = entry.offset() - start;
    boolean intact = codec.tryOpenEntry(bytes, offset, length, segment, entry.offset());
    boolean hasDamagedDelta = log.hasDamagedDelta(item.key());
    if (intact) {
      visitor.visitRecord(item.key(), entry, bytes, offset);
    }
    if (!intact || hasDamagedDelta || EntryCodec.isMarkedDamaged(bytes, offset)) {
      visitor.visitDamaged(item.key());
    }
  }
}

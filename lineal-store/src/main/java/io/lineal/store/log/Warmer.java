package io.lineal.store.log;

import io.lineal.protocol.Key;
import io.lineal.store.disk.StoreTasks;
import java.util.ArrayDeque;
import java.util.Deque;

/** Fills the cache after a restart, with the most recently written records first. */
public final class Warmer implements SegmentWalk.Visitor {
  private final RecordLog log;
  private final CacheAccess cache;
  private final SegmentWalk walk;
  private final Deque<Segment> remainingSegments = new ArrayDeque<>();
  private boolean running;

  public Warmer(RecordLog log, StoreTasks tasks, CacheAccess cache) {
    this.log = log;
    this.cache = cache;
    this.walk = new SegmentWalk(log, tasks, cache, this);
  }

  /** Fills the room that the cache has, unless that is being done. */
  public void start() {
    if (!running) {
      remainingSegments.clear();
      log.getFiles().getSealedSegments().stream()
          .filter(segment -> segment.durable)
          .forEach(remainingSegments::add);
      startNextSegment();
    }
  }

  public boolean isRunning() {
    return running;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  @Override
  public boolean needsRecord(Key key) {
    return cache.needsWarming() && !cache.isCached(key);
  }

  @Override
  public void visitRecord(Key key, IndexEntry entry, byte[] bytes, int offset) {
    if (needsRecord(key)) {
      log.decodeRecord(
          key, bytes, offset, (record, length, _) -> cache.addRecord(key, record, length));
    }
  }

  @Override
  public void visitDelta(Key key, IndexEntry entry) {}

  @Override
  public void visitRemoval(Key key, IndexEntry entry, Segment segment) {}

  @Override
  public void visitDamaged(Key key) {
    cache.reportDamage(key);
  }

  @Override
  public void finishSegment(Segment segment) {
    startNextSegment();
  }

  private void startNextSegment() {
    running = !remainingSegments.isEmpty() && cache.needsWarming();
    if (running) {
      walk.start(remainingSegments.removeLast());
    }
  }
}

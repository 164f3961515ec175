package io.lineal.security.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The unwritten events of one stream, in bounded memory. Each event is either queued or counted, so
 * none is dropped. Any thread may add, and one thread takes.
 */
final class EventBuffer {
  static final int MAX_QUEUED_BYTES = 8 << 20;

  private final Queue<AuditLine.Single> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final EventCounters counters;
  private final AuditClock clock;

  EventBuffer(AuditClock clock) {
    this.clock = clock;
    this.counters = new EventCounters(clock);
  }

  void addEvent(AuditEvent event) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES
        || (event.stream().hasLineBudget() && !counters.tryReserveLine(event))) {
      counters.addCounts(event, 1, 0);
      return;
    }
    AuditLine.Single line = new AuditLine.Single(event, clock.getMillis());
    queuedBytes.addAndGet(line.estimateHeapBytes());
    queue.add(line);
  }

  void addRecordCount(AuditEvent event, int recordCount) {
    counters.addCounts(event, 0, recordCount);
  }

  /** Returns at most {@code maxCount} queued events, oldest first. */
  List<AuditLine> takeEvents(int maxCount) {
    List<AuditLine> lines = new ArrayList<>();
    long takenBytes = 0;
    while (lines.size() < maxCount && !queue.isEmpty()) {
      AuditLine.Single line = queue.remove();
      takenBytes += line.estimateHeapBytes();
      lines.add(line);
    }
    queuedBytes.addAndGet(-takenBytes);
    return lines;
  }

  /** See {@link EventCounters#takeSummaries}. */
  List<AuditLine> takeSummaries(boolean takesAll) {
    return counters.takeSummaries(takesAll);
  }
}

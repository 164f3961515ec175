package io.lineal.core.catchup;

import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message.CopyPage;
import io.lineal.core.message.Message.CopyProgress;
import io.lineal.core.message.Message.CopyRequest;
import io.lineal.core.partition.Host;
import io.lineal.protocol.ScanPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a replica's checkpoint copies, one at a time. The partition is split into slot ranges
 * with one page in flight each, which fills a long link and bounds memory.
 */
public final class CopyReceiver {
  private static final long MIN_PAGE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_PAGE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int PAGE_TIMEOUT_FACTOR = 3;
  private static final int NO_NODE = -1;

  private final Host host;
  private final List<Range> ranges = new ArrayList<>();
  private @Nullable Copy copy;
  private @Nullable CopyProgress committedProgress;
  private long nextPageId = 1;
  private long startNanos;
  private double startProgress;
  private long lastPageLatencyNanos;

  /** What to copy, and where it goes. */
  public interface Copy {
    /** Returns the cursor vector of the receiver when the copy began. */
    SequenceVector getBase();

    SequenceVector getTarget();

    /** Returns the log position that a source at this site must have reached, or 0. */
    long getMinPosition();

    /** Returns the nodes that can serve a page now. */
    List<Integer> getSourceNodes();

    /**
     * Takes a run of record copies, after which every slot of their range above {@code reachedSlot}
     * is still to come. The range continues after {@code onConsumed} runs.
     */
    void consume(byte[] copies, int reachedSlot, Runnable onConsumed);

    void finish();
  }

  private static final class Range {
    private final int endSlot;
    private ScanPosition position;
    private long pageId;
    private boolean awaitingPage;
    private int sourceNode = NO_NODE;
    private long sentNanos;
    private long timeoutNanos;

    private Range(int firstSlot, int endSlot) {
      this.position = ScanPosition.atSlot(firstSlot);
      this.endSlot = endSlot;
    }
  }

  public CopyReceiver(Host host) {
    this.host = host;
  }

  public boolean isActive() {
    return copy != null;
  }

  /** Returns the fraction of the partition's slots that has been copied. */
  public double getProgress() {
    int remainingSlots = getRemainingSlots().stream().mapToInt(SlotRange::getSlotCount).sum();
    return 1 - (double) remainingSlots / host.getSlots().getSlotCount();
  }

  /** Extrapolates the time until the active copy ends, or returns -1 before any progress. */
  public long estimateRemainingMillis() {
    double progress = getProgress();
    long elapsedMillis = Duration.ofNanos(host.getNanos() - startNanos).toMillis();
    return progress > startProgress
        ? (long) (elapsedMillis * (1 - progress) / (progress - startProgress))
        : -1;
  }

  /** Returns the slots that have not been consumed completely. */
  public List<SlotRange> getRemainingSlots() {
    return ranges.stream()
        .map(range -> new SlotRange(range.position.slot(), range.endSlot))
        .toList();
  }

  /** Returns how far the site's last copy from other sites is known to have come, if at all. */
  public Optional<CopyProgress> getCommittedProgress() {
    return Optional.ofNullable(committedProgress);
  }

  public void setCommittedProgress(CopyProgress progress) {
    committedProgress = progress;
  }

  public void start(Copy newCopy, int maxRangeCount) {
    start(newCopy, host.getSlots().split(maxRangeCount));
  }

  public void start(Copy newCopy, List<SlotRange> slots) {
    cancel();
    copy = newCopy;
    slots.forEach(range -> ranges.add(new Range(range.firstSlot(), range.endSlot())));
    startNanos = host.getNanos();
    startProgress = getProgress();
    ranges.forEach(range -> requestNextPage(newCopy, range));
  }

  /** S3: abandons the copy. What it has delivered is valid without the rest. */
  public void cancel() {
    copy = null;
    ranges.clear();
  }

  public void tick() {
    for (Range range : ranges) {
      if (copy != null
          && range.awaitingPage
          && host.hasReached(range.sentNanos + range.timeoutNanos)) {
        sendRequest(copy, range, Math.min(2 * range.timeoutNanos, MAX_PAGE_TIMEOUT_NANOS));
      }
    }
  }

  public void handlePage(CopyPage page) {
    Copy current = copy;
    Range range =
        ranges.stream()
            .filter(candidate -> candidate.awaitingPage && candidate.pageId == page.pageId())
            .findAny()
            .orElse(null);
    if (current == null
        || range == null
        || page.receiverIncarnation() != host.settings().incarnation()) {
      return;
    }
    range.awaitingPage = false;
    range.sourceNode = NO_NODE;
    lastPageLatencyNanos = host.getNanos() - range.sentNanos;
    host.metrics().copiedBytes += page.copies().length;
    for (ChangeReader copies = new ChangeReader(page.copies(), 0);
        copies.hasNext();
        copies.next()) {
      host.metrics().copiedRecords++;
    }
    ScanPosition next = page.next();
    int reachedSlot = next == null ? range.endSlot : next.slot();
    current.consume(page.copies(), reachedSlot, () -> continueRange(current, range, next));
  }

  private void continueRange(Copy current, Range range, @Nullable ScanPosition next) {
    if (!ranges.contains(range)) {
      return; // The copy was cancelled.
    }
    if (next != null) {
      range.position = next;
      requestNextPage(current, range);
      return;
    }
    ranges.remove(range);
    if (ranges.isEmpty()) {
      copy = null;
      host.metrics().completedCopies++;
      current.finish();
    }
  }

  private void requestNextPage(Copy current, Range range) {
    range.pageId = nextPageId++;
    range.awaitingPage = true;
    sendRequest(current, range, 0);
  }

  private void sendRequest(Copy current, Range range, long minTimeoutNanos) {
    // A slow source so gets fewer pages, and a page that timed out tends to go to another.
    range.sourceNode =
        current.getSourceNodes().stream()
            .min(Comparator.comparingLong(this::countAwaitedPages))
            .orElse(NO_NODE);
    range.sentNanos = host.getNanos();
    range.timeoutNanos = 0;
    if (range.sourceNode != NO_NODE) {
      long expectedNanos = Math.max(PAGE_TIMEOUT_FACTOR * lastPageLatencyNanos, minTimeoutNanos);
      range.timeoutNanos =
          Math.clamp(expectedNanos, MIN_PAGE_TIMEOUT_NANOS, MAX_PAGE_TIMEOUT_NANOS);
      host.send(
          range.sourceNode,
          new CopyRequest(
              host.settings().incarnation(),
              range.pageId,
              current.getBase(),
              current.getTarget(),
              current.getMinPosition(),
              range.position,
              range.endSlot));
    }
  }

  private long countAwaitedPages(int node) {
    return ranges.stream().filter(range -> range.sourceNode == node).count();
  }
}

package io.lineal.core.catchup;

import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message.CopyPage;
import io.lineal.core.message.Message.CopyProgress;
import io.lineal.core.message.Message.CopyRequest;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.ScanPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a replica's checkpoint copies, one at a time. The partition is split into slot ranges
 * with at most one page in flight each. The link (O4) and the memory (O1) limit their number.
 */
public final class CopyReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyReceiver.class);
  private static final long MIN_PAGE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_PAGE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int PAGE_TIMEOUT_FACTOR = 3;
  private static final double EXCESS_DECAY = 0.9;
  private static final int NO_NODE = -1;

  private final ReplicaRuntime runtime;
  private final List<Range> ranges = new ArrayList<>();

  /** The ranges whose page has yet to be requested, or requested again, oldest first. */
  private final ArrayDeque<Range> unrequested = new ArrayDeque<>();

  private @Nullable Copy copy;
  private @Nullable CopyProgress committedProgress;
  private long nextPageId = 1;
  private long startNanos;
  private double startProgress;
  private long lastPageLatencyNanos;

  /** How far recent pages exceeded their requested size, since a record is never split. */
  private int excessBytes;

  private boolean hasReceivedPage;

  /** What to copy, and where it goes. */
  public interface Copy {
    /** Returns the cursor vector of the receiver when the copy began. */
    SequenceVector getBase();

    SequenceVector getTarget();

    /** Returns the log position that a source at this site must have reached, or 0. */
    long getMinPosition();

    /** Returns the epoch of the only leader that may serve pages, or 0 for any. */
    default long getSourceEpoch() {
      return 0;
    }

    /**
     * Returns {@link FilePosition#START} to begin in file order, which needs one epoch and range.
     */
    default FilePosition getFirstFilePosition() {
      return FilePosition.NONE;
    }

    /** B11: returns true if the receiver has no purged record, so that any source will do. */
    default boolean skipsSweeps() {
      return false;
    }

    /** Returns the nodes that can serve a page now. */
    List<Integer> getSourceNodes();

    /**
     * Returns the size of the page to request from {@code node} now, or 0 if its link is full.
     *
     * @param inFlightBytes the expected size of the pages that {@code node} has yet to deliver
     * @param excessBytes the expected size of this page beyond the result
     */
    int reservePage(int node, long inFlightBytes, int excessBytes);

    /**
     * Takes a run of record copies, after which every slot of their range above {@code reachedSlot}
     * is still to come. The range continues after {@code onConsumed} runs.
     */
    void consume(byte[] copies, int reachedSlot, Runnable onConsumed);

    void finish();
  }

  private static final class Range {
    private final int endSlot;
    private FilePosition filePosition;
    private ScanPosition position;
    private long pageId;
    private boolean awaitingPage;
    private int sourceNode = NO_NODE;
    private long sentNanos;
    private long timeoutNanos;
    private int requestedBytes;

    /** The expected size of the requested page, then its size until it is consumed. */
    private int heldBytes;

    private Range(int firstSlot, int endSlot, FilePosition filePosition) {
      this.filePosition = filePosition;
      this.position = ScanPosition.atSlot(firstSlot);
      this.endSlot = endSlot;
    }
  }

  public CopyReceiver(ReplicaRuntime runtime) {
    this.runtime = runtime;
  }

  public boolean isActive() {
    return copy != null;
  }

  /** Returns the fraction of the partition's slots that has been copied. */
  public double getProgress() {
    int remainingSlots = getRemainingSlots().stream().mapToInt(SlotRange::getSlotCount).sum();
    return 1 - (double) remainingSlots / runtime.getSlots().getSlotCount();
  }

  /** Extrapolates the time until the active copy ends, or returns -1 before any progress. */
  public long estimateRemainingMillis() {
    double progress = getProgress();
    long elapsedMillis = Duration.ofNanos(runtime.getNanos() - startNanos).toMillis();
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
    start(newCopy, runtime.getSlots().split(maxRangeCount));
  }

  public void start(Copy newCopy, List<SlotRange> slots) {
    cancel();
    copy = newCopy;
    slots.forEach(
        range ->
            ranges.add(
                new Range(range.firstSlot(), range.endSlot(), newCopy.getFirstFilePosition())));
    startNanos = runtime.getNanos();
    startProgress = getProgress();
    hasReceivedPage = false;
    ranges.forEach(this::enqueueNextPage);
    sendRequests();
  }

  /**
   * Abandons the copy. The records that it has delivered stay valid, because only its end raises
   * the cursor (S3).
   */
  public void cancel() {
    copy = null;
    ranges.clear();
    unrequested.clear();
  }

  public void tick() {
    for (Range range : ranges) {
      if (range.sourceNode != NO_NODE && runtime.hasReached(range.sentNanos + range.timeoutNanos)) {
        range.sourceNode = NO_NODE;
        range.heldBytes = 0;
        unrequested.add(range);
      }
    }
    sendRequests();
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
        || page.receiverStartId() != runtime.settings().startId()) {
      return;
    }
    range.awaitingPage = false;
    range.sourceNode = NO_NODE;
    range.heldBytes = page.copies().length;
    unrequested.remove(range); // The page may arrive after its timeout.
    excessBytes =
        Math.max(range.heldBytes - range.requestedBytes, (int) (excessBytes * EXCESS_DECAY));
    hasReceivedPage = true;
    lastPageLatencyNanos = runtime.getNanos() - range.sentNanos;
    runtime.metrics().copiedBytes += page.copies().length;
    for (ChangeReader copies = new ChangeReader(page.copies(), 0);
        copies.hasNext();
        copies.next()) {
      runtime.metrics().copiedRecords++;
    }
    ScanPosition next = page.next();
    if (page.filePosition().isFinished() && !range.filePosition.isFinished()) {
      LOGGER.info(
          "Partition {} continues its copy in key order, after {} records",
          runtime.settings().partition(),
          runtime.metrics().copiedRecords);
    }
    range.filePosition = page.filePosition();
    int reachedSlot =
        next == null || range.filePosition.address() > 0 ? range.endSlot : next.slot();
    current.consume(page.copies(), reachedSlot, () -> continueRange(current, range, next));
    sendRequests();
  }

  private void continueRange(Copy current, Range range, @Nullable ScanPosition next) {
    if (!ranges.contains(range)) {
      return; // The copy was cancelled.
    }
    if (next != null) {
      range.position = next;
      enqueueNextPage(range);
      sendRequests();
      return;
    }
    ranges.remove(range);
    if (ranges.isEmpty()) {
      copy = null;
      runtime.metrics().completedCopies++;
      current.finish();
    }
    sendRequests();
  }

  private void enqueueNextPage(Range range) {
    range.pageId = nextPageId++;
    range.awaitingPage = true;
    range.timeoutNanos = 0;
    range.heldBytes = 0;
    unrequested.add(range);
  }

  private void sendRequests() {
    while (copy != null
        && !unrequested.isEmpty()
        && hasMemory()
        && tryRequestPage(copy, unrequested.getFirst())) {
      unrequested.removeFirst();
    }
  }

  private boolean hasMemory() {
    return ranges.stream().mapToLong(range -> range.heldBytes).sum()
        < runtime.settings().memoryLimits().getCopyBytes();
  }

  private boolean tryRequestPage(Copy current, Range range) {
    // Prefer the source with the fewest bytes in flight, so that a slow one gets fewer pages.
    List<Integer> nodes =
        current.getSourceNodes().stream()
            .sorted(Comparator.comparingLong(this::countInFlightBytes))
            .toList();
    for (int node : nodes) {
      long inFlightBytes = countInFlightBytes(node);
      // Until the first page has shown how far records exceed the page size, request only one page
      // from each source.
      int pageBytes =
          hasReceivedPage || inFlightBytes == 0
              ? current.reservePage(node, inFlightBytes, excessBytes)
              : 0;
      if (pageBytes > 0) {
        sendRequest(current, range, node, pageBytes);
        return true;
      }
    }
    return false;
  }

  private void sendRequest(Copy current, Range range, int node, int pageBytes) {
    long expectedNanos =
        Math.max(PAGE_TIMEOUT_FACTOR * lastPageLatencyNanos, 2 * range.timeoutNanos);
    range.timeoutNanos = Math.clamp(expectedNanos, MIN_PAGE_TIMEOUT_NANOS, MAX_PAGE_TIMEOUT_NANOS);
    range.sourceNode = node;
    range.sentNanos = runtime.getNanos();
    range.requestedBytes = pageBytes;
    range.heldBytes = pageBytes + excessBytes;
    runtime.send(
        node,
        new CopyRequest(
            runtime.settings().startId(),
            range.pageId,
            current.getBase(),
            current.getTarget(),
            current.getMinPosition(),
            current.getSourceEpoch(),
            range.filePosition,
            range.position,
            range.endSlot,
            pageBytes,
            current.skipsSweeps()));
  }

  private long countInFlightBytes(int node) {
    return ranges.stream()
        .filter(range -> range.sourceNode == node)
        .mapToLong(range -> range.heldBytes)
        .sum();
  }
}

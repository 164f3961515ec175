package io.lineal.core.catchup;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.CarriedWrites;
import io.lineal.core.format.Change;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.message.Message.CopyPage;
import io.lineal.core.message.Message.CopyRequest;
import io.lineal.core.partition.LoadState;
import io.lineal.core.partition.RecentWrites;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Serves record copies and the pages of checkpoint copies, from a leader. */
public final class CopySource {
  private static final int MAX_REMOTE_SCAN_BYTES = Transport.CATCH_UP_MESSAGE_BYTES / 2;
  private static final int MAX_LOCAL_SCAN_BYTES = 128 << 10;
  private static final int MIN_SCANS_PER_PAGE = 3;
  private static final int MAX_FILE_PAGE_BYTES = Transport.MAX_MESSAGE_BYTES / 2;
  // X6: the rate of a copy in file order, relative to that of one to another site.
  private static final int FILE_RATE_FACTOR = 3;

  private static final int MAX_CONCURRENT_PAGES = 192;

  // X6: each scan in progress adds its time to every request that the thread serves meanwhile.
  private static final int MAX_CONCURRENT_SCANS = 2;
  private static final long MAX_REMOTE_PAGE_NANOS = Duration.ofMillis(500).toNanos();
  // B7: a standby applies its pushes only between pages.
  private static final long MAX_LOCAL_PAGE_NANOS = Duration.ofMillis(100).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final long writeIdExpiryNanos;
  private final ArrayDeque<Runnable> waitingScans = new ArrayDeque<>();
  private final RateLimiter rateLimiter;
  private final RateLimiter fileRateLimiter;
  private int activePageCount;
  private int activeScanCount;

  public CopySource(ReplicaView replica) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.rateLimiter =
        new RateLimiter(runtime.scheduler(), runtime.settings().copyBytesPerSecond());
    this.fileRateLimiter =
        new RateLimiter(
            runtime.scheduler(), FILE_RATE_FACTOR * runtime.settings().copyBytesPerSecond());
    this.writeIdExpiryNanos =
        runtime.getNanos() + TimeUnit.MILLISECONDS.toNanos(RecentWrites.RETENTION_MILLIS);
  }

  /**
   * Returns a copy of {@code record} for another site (S6), or null if its write IDs cannot be sent
   * yet. They are sent only if its last mutation was a move, since only a move can make the
   * receiver the master, which has to recognize retries (B3).
   */
  public @Nullable Change createCopy(Key key, byte[] record) {
    boolean isMove = RecordFormat.getOrigin(record, 0) != RecordFormat.getMasterSite(record, 0);
    return isMove ? createCopyWithWriteIds(key, record) : Change.createCopy(key, record, List.of());
  }

  private @Nullable Change createCopyWithWriteIds(Key key, byte[] record) {
    if (!hasAllWriteIds()) {
      return null;
    }
    CarriedWrites writes = replica.state().collectWrites(key);
    if (writes == null) {
      replica.state().getHotKeyLimiter().limitKey(key);
      return null;
    }
    replica.state().getHotKeyLimiter().releaseKey(key);
    return Change.createCopy(key, record, writes);
  }

  /**
   * Returns false if this replica may lack the write IDs of a record. After a restart, an
   * incomplete replica can have a record on disk whose mutations it has not replayed (B8). That
   * matters only until those IDs would have expired.
   */
  private boolean hasAllWriteIds() {
    return replica.state().isComplete() || runtime.hasReached(writeIdExpiryNanos);
  }

  /**
   * Answers {@code request}, or ignores it if this replica cannot; the receiver asks again.
   *
   * @param onPageSent receives the size of the page in bytes
   */
  public void handleRequest(int node, CopyRequest request, IntConsumer onPageSent) {
    Progress progress = replica.state().getProgress();
    if (activePageCount < MAX_CONCURRENT_PAGES
        && hasAllWriteIds()
        && progress.position() >= request.minPosition()
        && progress.cursor().covers(request.target())
        && (request.skipsSweeps()
            || replica.state().getPurge().allowsCopy(request.base(), progress.cursor()))) {
      activePageCount++;
      PageScan page = new PageScan(node, request, onPageSent);
      waitingScans.addLast(() -> page.startScan(request.from()));
      startWaitingScans();
    }
  }

  private void finishScan() {
    activeScanCount--;
    startWaitingScans();
  }

  private void startWaitingScans() {
    while (activeScanCount < MAX_CONCURRENT_SCANS && !waitingScans.isEmpty()) {
      activeScanCount++;
      waitingScans.removeFirst().run();
    }
  }

  /** Fills one page from several short scans, so that sparse changes cost few round trips. */
  private final class PageScan {
    private final int node;
    private final CopyRequest request;
    private final IntConsumer onPageSent;
    private final int scanBytes;
    private final int pageBytes;
    private final ByteSink copies;
    private final long deadlineNanos;
    private FilePosition filePosition;

    /** G6: the keys of the last scan, if the receiver may lack a purged delete. */
    private @Nullable SweepBuilder sweep;

    private PageScan(int node, CopyRequest request, IntConsumer onPageSent) {
      this.node = node;
      this.request = request;
      this.onPageSent = onPageSent;
      this.filePosition = request.filePosition();
      this.pageBytes = request.pageBytes();
      this.scanBytes =
          Math.min(
              pageBytes / MIN_SCANS_PER_PAGE,
              isLocal() ? MAX_LOCAL_SCAN_BYTES : MAX_REMOTE_SCAN_BYTES);
      this.copies = new ByteSink(0);
      this.deadlineNanos =
          runtime.getNanos() + (isLocal() ? MAX_LOCAL_PAGE_NANOS : MAX_REMOTE_PAGE_NANOS);
    }

    /**
     * Starts the next scan of the page. One for another site waits for spare time (X7). One for a
     * standby does not, because the log is not trimmed until that copy ends.
     */
    private void startScan(ScanPosition from) {
      if (!filePosition.isFinished()) {
        scanFiles();
      } else if (isLocal()) {
        scanRecords(from, filePosition.address());
      } else {
        runtime.scheduler().executeInBackground(() -> scanRecords(from, filePosition.address()));
      }
    }

    private boolean isMissing(int origin, long sequence) {
      // L3: a receiver could not tell from which input a provisional row is.
      return !request.base().covers(origin, sequence)
          && !(sequence <= LoadState.END_SEQUENCE
              && replica.state().getLoad().hasProvisionalRows());
    }

    private void scanFiles() {
      replica
          .store()
          .scanFiles(
              filePosition,
              scanBytes,
              this::isMissing,
              page -> {
                int previousSize = copies.size();
                addFileRecords(page);
                fileRateLimiter.runAfterBytes(
                    copies.size() - previousSize, CopySource.this::finishScan);
              });
    }

    private void addFileRecords(FilePage page) {
      List<Change> encoded =
          page.entries().stream().map(this::encodeEntry).filter(Objects::nonNull).toList();
      if (encoded.stream().mapToLong(Change::getLength).sum() > MAX_FILE_PAGE_BYTES) {
        // The write IDs of several hot keys. Only a page in key order can end between two records.
        filePosition = FilePosition.finishAt(filePosition.address());
        waitingScans.addFirst(() -> startScan(request.from()));
        return;
      }
      boolean isComplete = encoded.size() == page.entries().size();
      if (isComplete) {
        copies.ensureCapacity(pageBytes);
        encoded.forEach(copy -> copy.write(copies));
        filePosition = page.next();
      }
      if (isComplete && !isPageDue()) {
        waitingScans.addFirst(() -> startScan(request.from()));
      } else if (isComplete || copies.size() > 0) {
        sendPage(request.from());
      } else {
        activePageCount--; // With no reply, the receiver backs off before it asks again.
      }
    }

    private boolean isPageDue() {
      return copies.size() + scanBytes > pageBytes || runtime.hasReached(deadlineNanos);
    }

    private void scanRecords(ScanPosition from, long minAddress) {
      SequenceVector cursor = replica.state().getProgress().cursor().copy();
      cursor.raiseTo(request.base());
      replica
          .store()
          .scan(
              from,
              minAddress,
              scanBytes,
              this::isMissing,
              page -> {
                sweep =
                    !request.skipsSweeps() && replica.state().getPurge().needsSweep(request.base())
                        ? new SweepBuilder(replica, from, clampToRange(page.next()))
                        : null;
                if (sweep != null && sweep.hasUnscannedChange(page, cursor)) {
                  scanRecords(from, /* minAddress= */ 0);
                  return;
                }
                int previousSize = copies.size();
                addRecords(from, page);
                rateLimiter.runAfterBytes(
                    isLocal() ? 0 : copies.size() - previousSize, CopySource.this::finishScan);
              });
    }

    private ScanPosition clampToRange(@Nullable ScanPosition position) {
      return position == null || position.slot() >= request.endSlot()
          ? ScanPosition.atSlot(request.endSlot())
          : position;
    }

    private void addRecords(ScanPosition from, ScanPage page) {
      copies.ensureCapacity(pageBytes); // Only now, since many pages can wait for their first scan.
      ScanPosition reached = from;
      for (ScanPage.Entry entry : page.entries()) {
        if (entry.key().getSlot() >= request.endSlot()) {
          addSweep(null);
          sendPage(null);
          return;
        }
        Change copy = copies.size() < pageBytes ? encodeEntry(entry) : null;
        if (copy == null && copies.size() == 0) {
          activePageCount--; // With no reply, the receiver backs off before it asks again.
          return;
        }
        if (copy == null) {
          addSweep(reached);
          sendPage(reached);
          return;
        }
        copy.write(copies);
        reached = ScanPosition.after(entry.key());
      }
      ScanPosition next =
          page.next() == null || page.next().slot() >= request.endSlot() ? null : page.next();
      addSweep(next);
      if (next == null || isPageDue()) {
        sendPage(next);
      } else {
        // Continue this page first. If the pages took turns, all would end together, and the link
        // would be idle until then.
        waitingScans.addFirst(() -> startScan(next));
      }
    }

    private boolean isLocal() {
      return request.minPosition() > 0;
    }

    /** A replica of this site may lead next, so it needs the write IDs of every record. */
    private @Nullable Change encodeEntry(ScanPage.Entry entry) {
      return isLocal()
          ? createCopyWithWriteIds(entry.key(), entry.record())
          : createCopy(entry.key(), entry.record());
    }

    private void addSweep(@Nullable ScanPosition reached) {
      if (sweep != null) {
        sweep.createSweep(clampToRange(reached)).write(copies);
      }
    }

    private void sendPage(@Nullable ScanPosition next) {
      long floorMillis = replica.state().getKeyedResults().getFloor().computeForLocalCopy();
      if (next == null && isLocal() && floorMillis > 0) {
        Change.createKeyFloor(floorMillis).write(copies);
      }
      activePageCount--;
      onPageSent.accept(copies.size());
      runtime.send(
          node,
          new CopyPage(
              request.receiverStartId(), request.pageId(), filePosition, next, copies.finish()));
    }
  }
}

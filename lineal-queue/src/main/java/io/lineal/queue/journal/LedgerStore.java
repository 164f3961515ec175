package io.lineal.queue.journal;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.QueueSpace;
import io.lineal.queue.journal.Inventory.EntryRange;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One queue node's entries and fences. Thread-safe. Only durable entries are readable. */
public final class LedgerStore implements EntryStore, Closeable {
  public static final int FORMAT_VERSION = SegmentFormat.VERSION;

  /** The largest log entry, with space for its headers. */
  public static final int MAX_PAYLOAD_BYTES = PartitionLog.MAX_ENTRY_BYTES + 4096;

  private static final Logger LOG = LoggerFactory.getLogger(LedgerStore.class);
  private static final long MAINTENANCE_INTERVAL_MILLIS = 50;

  /** Runs before the evidence of damage is overwritten, so that the caller can record the loss. */
  public interface DamageListener {
    void onDamage(String description) throws IOException;
  }

  private interface Step {
    /** Returns true to be called again without a pause. */
    boolean run() throws IOException, InterruptedException;
  }

  private final Closer files = Closer.create();
  private final JournalIndex index;
  private final HintFile progressFile;
  private final List<JournalSegment> unreadable = new ArrayList<>();
  private final Consumer<Throwable> onFailure;
  private final SegmentPool pool;
  private final SegmentReclaimer reclaimer;
  private final JournalWriter writer;
  private final List<Thread> threads = new ArrayList<>();

  private final Map<Integer, FenceState> fenceStateByPartition = new ConcurrentHashMap<>();

  /**
   * Orders adds and fences in the journal. It is held while an add waits for space in the queue.
   */
  private final Object orderLock = new Object();

  private volatile boolean closed;
  private boolean hasReadErrors;

  /** The reclaimer's writes would turn a transient read error into damage at the next start. */
  private volatile boolean awaitsCatchUp;

  /**
   * Scans the journal in {@code directory} and starts its threads.
   *
   * @param onFailure receives an I/O error after which the store acknowledges nothing more
   */
  public LedgerStore(Path directory, DamageListener damageListener, Consumer<Throwable> onFailure)
      throws IOException {
    this(directory, FileChannel::open, damageListener, onFailure);
  }

  LedgerStore(
      Path directory,
      JournalSegment.ReadChannelOpener opener,
      DamageListener damageListener,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.onFailure = onFailure;
    pool = files.register(new SegmentPool(directory, opener));
    List<JournalSegment> used = pool.load(unreadable);
    index =
        new JournalIndex(
            files.register(new IndexPages(directory.resolve("index.tmp"), this::reportFailure)));
    progressFile = files.register(new HintFile(directory.resolve("progress")));
    reclaimer = new SegmentReclaimer(pool, index);
    writer = new JournalWriter(pool, index, progressFile, reclaimer::addSealed);
    loadSegments(used, damageListener);
    index.getFencedLedgerIds().forEach(this::raiseFence);
    index.getLedgerIds().forEach(ledgerId -> getFenceState(ledgerId).recordEntry(ledgerId));
    Step writeBatch =
        () -> {
          writer.awaitSubmission();
          writer.writeQueued();
          return true;
        };
    startThread("journal-writer", writeBatch);
    startThread("journal-allocator", pool::adjustSpares);
    startThread("journal-reclaimer", () -> !awaitsCatchUp && reclaimer.reclaimSegments(writer));
  }

  private void loadSegments(List<JournalSegment> used, DamageListener damageListener)
      throws IOException {
    for (JournalSegment segment : unreadable) {
      if (segment.isHeaderUnreadable()) {
        reportReadError(segment);
      } else {
        damageListener.onDamage(segment + " is truncated or has a corrupt header");
      }
    }
    int endOffset = 0;
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = JournalSegment.allocateScanBuffer(arena);
      for (JournalSegment segment : used) {
        JournalSegment.Scan scan = segment.scan(buffer, index::add);
        boolean isNewest = segment == used.getLast();
        if (scan.hasReadErrors()) {
          reportReadError(segment);
          reclaimer.retainSegment(segment);
        } else if (scan.hasGap() || !(scan.sealed() || isNewest)) {
          // Only the newest segment may end in a torn batch, which was never acknowledged.
          damageListener.onDamage(segment + " has a corrupt batch");
          reclaimer.retainSegment(segment);
        }
        if (!isNewest) {
          reclaimer.addSealed(segment);
        }
        // An unreadable block may have an intact batch, which no write may replace.
        endOffset =
            scan.unreadableEndOffset() > scan.endOffset()
                ? SegmentFormat.SEGMENT_BYTES - SegmentFormat.BLOCK_BYTES
                : scan.endOffset();
      }
    }
    checkProgress(
        used.isEmpty() ? 0 : JournalWriter.computeProgress(used.getLast(), endOffset),
        damageListener);
    if (!used.isEmpty()) {
      writer.resume(used.getLast(), endOffset);
    }
  }

  private void reportReadError(JournalSegment segment) {
    LOG.warn(
        "{} has unreadable blocks; its entries will be copied from other queue nodes", segment);
    hasReadErrors = true;
    awaitsCatchUp = true;
  }

  /** Tells a torn last batch from the loss of batches that were durable, and maybe acknowledged. */
  private void checkProgress(long progress, DamageListener damageListener) throws IOException {
    long recordedProgress = writer.loadRecordedProgress();
    if (progress < recordedProgress && !hasReadErrors) {
      damageListener.onDamage(
          "The journal ends at byte " + progress + ", but was synced up to " + recordedProgress);
      writer.recordProgress(progress);
      progressFile.syncValue();
    }
  }

  /**
   * Returns true if the start could not read a part of the journal. That is no proof of a loss, so
   * the {@link DamageListener} is not told, and the files stay as they are for the next start.
   */
  public boolean hasReadErrors() {
    return hasReadErrors;
  }

  /**
   * Replaces the files that the start found damaged or unreadable, so that the next start finds
   * none. The caller must have copied all that they may have held from the other nodes.
   */
  public void discardDamagedFiles() throws IOException, InterruptedException {
    while (!unreadable.isEmpty()) {
      pool.deleteDamaged(unreadable.removeLast());
    }
    reclaimer.discardRetained(writer);
    awaitsCatchUp = false;
  }

  private void startThread(String name, Step step) {
    Runnable loop =
        () -> {
          try {
            while (!closed) {
              if (!step.run()) {
                Thread.sleep(MAINTENANCE_INTERVAL_MILLIS);
              }
            }
          } catch (IOException | InterruptedException | RuntimeException | Error e) {
            reportFailure(e);
          }
        };
    threads.add(Thread.ofPlatform().name(name).daemon().start(loop));
  }

  private void reportFailure(Throwable failure) {
    if (!closed) {
      onFailure.accept(failure);
    }
  }

  /**
   * Writes and syncs the queued entries: on the calling thread, which saves two wake-ups, unless
   * the disk is slow. A caller that serves sockets must then go on answering pings, and queueing
   * entries for the next sync.
   */
  public void writeQueued() {
    if (writer.isDiskSlow()) {
      writer.wakeUp();
      return;
    }
    try {
      writer.writeQueued();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** The entry waits for a call of {@link #writeQueued}. */
  @Override
  public @Nullable CompletableFuture<@Nullable Void> addUnlessFenced(
      EntryAddress address, ByteBuffer payload) throws IOException {
    JournalRecord record = createRecord(address, payload);
    FenceState fenceState = getFenceState(address.ledgerId());
    synchronized (orderLock) {
      if (fenceState.isFenced(address.ledgerId())) {
        return null;
      }
      fenceState.recordEntry(address.ledgerId());
      // Reads repeat the last entry of a full log, whose journal may have no space to rewrite it.
      if (Locations.isReadable(index.getLocation(address))) {
        fenceState.recordRepeat();
        return CompletableFuture.completedFuture(null);
      }
      return writer.enqueue(record);
    }
  }

  @Override
  public CompletableFuture<@Nullable Void> addCopy(EntryAddress address, ByteBuffer payload)
      throws IOException {
    JournalRecord record = createRecord(address, payload);
    getFenceState(address.ledgerId()).recordEntry(address.ledgerId());
    return writer.submit(record);
  }

  private static JournalRecord createRecord(EntryAddress address, ByteBuffer payload)
      throws IOException {
    if (address.ledgerId() < 0
        || address.entryId() < 0
        || payload.remaining() > MAX_PAYLOAD_BYTES) {
      throw new IOException("invalid entry of " + payload.remaining() + " bytes at " + address);
    }
    return new JournalRecord(address.ledgerId(), address.entryId(), payload);
  }

  @Override
  public CompletableFuture<@Nullable Void> submitFence(long ledgerId) throws IOException {
    if (index.isFenced(ledgerId)) {
      return CompletableFuture.completedFuture(null);
    }
    raiseFence(ledgerId);
    return writer.submit(JournalRecord.createFence(ledgerId));
  }

  /** Waits for {@link #submitFence}. */
  public void fence(long ledgerId) throws IOException, InterruptedException {
    try {
      submitFence(ledgerId).get();
    } catch (ExecutionException e) {
      throw new IOException("cannot store the fence of ledger " + ledgerId, e);
    }
  }

  private void raiseFence(long ledgerId) {
    synchronized (orderLock) {
      getFenceState(ledgerId).raiseFence(ledgerId);
    }
  }

  private FenceState getFenceState(long ledgerId) {
    return fenceStateByPartition.computeIfAbsent(
        LedgerIds.getPartition(ledgerId), _ -> new FenceState());
  }

  @Override
  public FenceVerdict checkFence(long ledgerId, long round) {
    FenceState fenceState = fenceStateByPartition.get(LedgerIds.getPartition(ledgerId));
    return fenceState == null
        ? FenceVerdict.UNKNOWN_LEDGER
        : fenceState.checkFence(ledgerId, round);
  }

  @Override
  public @Nullable ByteBuffer read(EntryAddress address) throws IOException {
    while (true) {
      long location = index.getLocation(address);
      if (index.isTrimmed(address)) {
        throw new IOException(address + " is trimmed");
      }
      if (location == Locations.ABSENT) {
        return null;
      }
      // A corrupt entry is read again too, because the disk's error may have been transient.
      long readableLocation = Locations.toReadable(location);
      JournalSegment segment = pool.findSegment(Locations.getSegmentNumber(readableLocation));
      JournalRecord record = segment == null ? null : tryReadRecord(segment, readableLocation);
      if (record != null && record.getAddress().equals(address)) {
        if (Locations.isCorrupt(location)) {
          index.replaceLocation(address, location, readableLocation);
        }
        return record.payload();
      }
      // The entry is corrupt, unless it was relocated or trimmed during the read.
      if (index.replaceLocation(address, location, Locations.toCorrupt(location))) {
        if (segment != null && Locations.isReadable(location)) {
          LOG.warn("{} is corrupt and will be copied from another queue node", address);
          reclaimer.markDamaged(segment);
        }
        throw new IOException(address + " is corrupt and not yet repaired");
      }
    }
  }

  private static @Nullable JournalRecord tryReadRecord(JournalSegment segment, long location)
      throws IOException {
    try {
      return segment.readRecord(location);
    } catch (ClosedChannelException deleted) {
      return null;
    }
  }

  @Override
  public long getLastEntryId(long ledgerId) {
    return index.getLastEntryId(ledgerId);
  }

  @Override
  public EntryAddress getLastEntry(int partition) {
    return index.getLastEntry(partition);
  }

  @Override
  public long getRepeatCount(int partition) {
    FenceState fenceState = fenceStateByPartition.get(partition);
    return fenceState == null ? 0 : fenceState.getRepeatCount();
  }

  /** Discards the partition's entries before {@code trimPoint}. */
  public void trim(EntryAddress trimPoint) {
    index.trim(trimPoint);
  }

  /**
   * Starts to replace one file that is older than {@code maxAge}, or was created before {@code
   * cutoffMillis}. A trimmed entry's bytes remain in a file that is reused, so only this bounds
   * their lifetime.
   */
  public void expireOldFile(Duration maxAge, long cutoffMillis) {
    pool.expireOldFile(maxAge, cutoffMillis);
  }

  public long getBytesCreatedBefore(long cutoffMillis) {
    return pool.getBytesCreatedBefore(cutoffMillis);
  }

  public Inventory getInventory() {
    return index.getInventory();
  }

  /** Returns the parts of {@code range} that are neither readable nor trimmed. */
  public List<EntryRange> findMissing(EntryRange range) {
    return index.findMissing(range);
  }

  /** Returns a number that grows with every write, across restarts. */
  public long getProgress() {
    return writer.getProgress();
  }

  /** Returns true from a write that found no space until a segment is available again. */
  public boolean isFull() {
    return pool.isExhausted();
  }

  @Override
  public QueueSpace getSpace() {
    return pool.getSpace();
  }

  @Override
  public long getCapacityBytes() {
    return pool.getCapacityBytes();
  }

  public JournalStatistics getStatistics() {
    return new JournalStatistics(
        pool.getSizeBytes(),
        pool.getDiskFreeBytes(),
        writer.getWriteCount(),
        writer.getWriteNanos());
  }

  @Override
  public void close() throws IOException {
    closed = true;
    threads.forEach(Thread::interrupt);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    files.close();
  }
}

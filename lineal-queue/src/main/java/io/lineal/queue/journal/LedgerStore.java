package io.lineal.queue.journal;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.spi.PartitionLog;
import io.lineal.queue.journal.Inventory.EntryRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

  /** Runs before the first damaged file changes, so that the caller can record the loss. */
  public interface DamageListener {
    void onDamage(String description) throws IOException;
  }

  private interface Step {
    /** Returns true to be called again without a pause. */
    boolean run() throws IOException, InterruptedException;
  }

  private final JournalIndex index = new JournalIndex();
  private final Consumer<Throwable> onFailure;
  private final SegmentPool pool;
  private final SegmentReclaimer reclaimer;
  private final JournalWriter writer;
  private final List<Thread> threads = new ArrayList<>();

  /** Includes fences that are not yet durable. Its lock orders adds and fences in the journal. */
  private final Map<Integer, Long> fencedLedgerIdByPartition = new HashMap<>();

  private volatile boolean closed;

  /**
   * Scans the journal in {@code directory} and starts its threads.
   *
   * @param onFailure receives an I/O error after which the store acknowledges nothing more
   */
  public LedgerStore(Path directory, DamageListener damageListener, Consumer<Throwable> onFailure)
      throws IOException {
    this.onFailure = onFailure;
    pool = new SegmentPool(directory);
    reclaimer = new SegmentReclaimer(pool, index);
    writer = new JournalWriter(pool, index, reclaimer::addSealed);
    loadSegments(damageListener);
    index.getFencedLedgerIds().forEach(this::raiseFence);
    Step writeBatch =
        () -> {
          writer.awaitSubmission();
          writer.writeQueued();
          return true;
        };
    startThread("journal-writer", writeBatch);
    startThread("journal-allocator", pool::adjustSpares);
    startThread("journal-reclaimer", () -> reclaimer.reclaimSegments(writer));
  }

  private void loadSegments(DamageListener damageListener) throws IOException {
    List<JournalSegment> unreadable = new ArrayList<>();
    List<JournalSegment> used = pool.load(unreadable);
    for (JournalSegment segment : unreadable) {
      damageListener.onDamage(segment + " is truncated or has a corrupt header");
      pool.delete(segment);
    }
    for (JournalSegment segment : used) {
      JournalSegment.Scan scan = segment.scan(index::add);
      boolean isNewest = segment == used.getLast();
      // Only the newest segment may end in a torn batch, which was never acknowledged.
      if (scan.hasGap() || !(scan.sealed() || isNewest)) {
        damageListener.onDamage(segment + " has a corrupt batch");
        reclaimer.markDamaged(segment);
      }
      if (isNewest) {
        writer.resume(segment, scan.endOffset());
      } else {
        reclaimer.addSealed(segment);
      }
    }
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
    synchronized (fencedLedgerIdByPartition) {
      int partition = LedgerIds.getPartition(address.ledgerId());
      boolean fenced = address.ledgerId() <= fencedLedgerIdByPartition.getOrDefault(partition, -1L);
      return fenced ? null : writer.enqueue(createRecord(address, payload));
    }
  }

  @Override
  public CompletableFuture<@Nullable Void> addCopy(EntryAddress address, ByteBuffer payload)
      throws IOException {
    return writer.submit(createRecord(address, payload));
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
    synchronized (fencedLedgerIdByPartition) {
      fencedLedgerIdByPartition.merge(LedgerIds.getPartition(ledgerId), ledgerId, Math::max);
    }
  }

  @Override
  public @Nullable ByteBuffer read(EntryAddress address) throws IOException {
    while (true) {
      long location = index.getLocation(address);
      if (location == Locations.CORRUPT || index.isTrimmed(address)) {
        throw new IOException(address + " is trimmed, or corrupt and not yet repaired");
      }
      if (location == Locations.ABSENT) {
        return null;
      }
      JournalRecord record = tryReadRecord(location);
      if (record != null && record.getAddress().equals(address)) {
        return record.payload();
      }
      // The entry is corrupt, unless it was relocated or trimmed during the read.
      if (index.markCorrupt(address, location)) {
        LOG.warn("{} is corrupt and will be copied from another queue node", address);
      }
    }
  }

  private @Nullable JournalRecord tryReadRecord(long location) {
    JournalSegment segment = pool.findSegment(Locations.getSegmentNumber(location));
    try {
      return segment == null ? null : segment.readRecord(location);
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", segment, e.toString());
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

  /** Discards the partition's entries before {@code trimPoint}. */
  public void trim(EntryAddress trimPoint) {
    index.trim(trimPoint);
  }

  /**
   * Starts to replace one file that is older than {@code maxAge}. A trimmed entry's bytes remain in
   * a file that is reused, so only this bounds their lifetime.
   */
  public void expireOldFile(Duration maxAge) {
    pool.expireOldFile(maxAge);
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
    pool.close();
  }
}

package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.BATCH_HEADER_BYTES;
import static io.lineal.queue.journal.SegmentFormat.BLOCK_BYTES;
import static io.lineal.queue.journal.SegmentFormat.SEGMENT_BYTES;

import com.google.common.primitives.Longs;
import io.lineal.core.spi.QueueSpace;
import io.lineal.queue.journal.SegmentFormat.Header;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Group commit: writes everything that is queued as one batch, with one fdatasync. */
final class JournalWriter {
  /**
   * The end of the last segment takes only fences, trim points and each ledger's first entry,
   * without which no log is opened or trimmed.
   */
  static final int RESERVED_BYTES = 1 << 20;

  private static final int MAX_BATCH_BYTES = LedgerStore.MAX_PAYLOAD_BYTES + BLOCK_BYTES;
  private static final int MAX_QUEUED_BYTES = 24 << 20;
  static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Request(JournalRecord record, CompletableFuture<@Nullable Void> durable) {}

  private final SegmentPool pool;
  private final JournalIndex index;
  private final HintFile progressFile;
  private final Consumer<JournalSegment> onSealed;
  private final Queue<Request> queue = new ConcurrentLinkedQueue<>();
  private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BYTES, true);
  private final Semaphore wakeUps = new Semaphore(0);
  private final ByteBuffer buffer = DirectIo.allocateBuffer(MAX_BATCH_BYTES);
  private final SecureRandom random = new SecureRandom();
  private final LongAdder writeCount = new LongAdder();
  private final LongAdder writeNanos = new LongAdder();
  private @Nullable JournalSegment active;
  private int offset;
  private boolean failed;
  private volatile long progress;
  private volatile long slowUntilNanos = System.nanoTime();

  JournalWriter(
      SegmentPool pool,
      JournalIndex index,
      HintFile progressFile,
      Consumer<JournalSegment> onSealed) {
    this.progressFile = progressFile;
    this.pool = pool;
    this.index = index;
    this.onSealed = onSealed;
  }

  /** Continues in the newest segment of an earlier run. Called before {@link #writeQueued}. */
  void resume(JournalSegment segment, int endOffset) throws IOException {
    active = segment;
    offset = endOffset;
    // This also flushes what a killed process left in the page cache.
    segment.storeHeader(segment.getHeader());
    // A crash may have cut off the fences that begin a segment, before any other batch.
    if (offset == BLOCK_BYTES) {
      writeFences();
    }
    progress = computeProgress(segment, offset);
  }

  static long computeProgress(JournalSegment segment, int offset) {
    return segment.getHeader().sequence() * SEGMENT_BYTES + offset;
  }

  /** Returns a progress that the journal has durably reached in an earlier run, or 0. */
  long loadRecordedProgress() {
    byte[] value = progressFile.readValue();
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  void recordProgress(long durableProgress) {
    progressFile.writeValue(Longs.toByteArray(durableProgress));
  }

  /** Returns a number that grows with every write, across restarts. */
  long getProgress() {
    return progress;
  }

  /** Returns the bytes after the last batch of the segment that is being written. */
  long getUnwrittenBytes() {
    return SEGMENT_BYTES - progress % SEGMENT_BYTES;
  }

  long getWriteCount() {
    return writeCount.sum();
  }

  long getWriteNanos() {
    return writeNanos.sum();
  }

  /** Queues a record for the thread in {@link #awaitSubmission}. */
  CompletableFuture<@Nullable Void> submit(JournalRecord record) throws InterruptedIOException {
    CompletableFuture<@Nullable Void> durable = enqueue(record);
    wakeUps.release();
    return durable;
  }

  /**
   * Queues a record for the next {@link #writeQueued}, and waits while the queue is full. Records
   * become durable in the order of the queue.
   */
  CompletableFuture<@Nullable Void> enqueue(JournalRecord record) throws InterruptedIOException {
    try {
      if (!queueCapacity.tryAcquire(getQueueCost(record), 0, TimeUnit.SECONDS)) {
        wakeUps.release();
        queueCapacity.acquire(getQueueCost(record));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the journal's queue was full");
    }
    Request request = new Request(record, new CompletableFuture<>());
    queue.add(request);
    return request.durable();
  }

  /** Returns true if a recent write has taken long. */
  boolean isDiskSlow() {
    return System.nanoTime() - slowUntilNanos < 0;
  }

  /** Has the thread in {@link #awaitSubmission} write the queued records. */
  void wakeUp() {
    wakeUps.release();
  }

  void awaitSubmission() throws InterruptedException {
    wakeUps.acquire();
    wakeUps.drainPermits();
  }

  /**
   * Returns the bytes that {@code record} counts in the queue. The minimum bounds the number of
   * small records.
   */
  private static int getQueueCost(JournalRecord record) {
    return Math.max(1024, SegmentFormat.getRecordSize(record));
  }

  /** After an exception the file's state is unknown, so later calls write nothing. */
  synchronized void writeQueued() throws IOException, InterruptedException {
    while (!failed && !queue.isEmpty()) {
      failed = true;
      writeNextBatch();
      failed = false;
    }
  }

  /** Seals {@code segment} early, if it is the one that is being written. */
  synchronized void sealIfActive(JournalSegment segment) throws IOException, InterruptedException {
    if (!failed && segment == active) {
      failed = true;
      tryStartSegment();
      failed = false;
    }
  }

  private void writeNextBatch() throws IOException, InterruptedException {
    List<Request> requests = takeRequests();
    List<JournalRecord> records = requests.stream().map(Request::record).toList();
    boolean hasSpace =
        canFitBatch(records, pool.getSpace() == QueueSpace.CRITICAL ? RESERVED_BYTES : 0)
            || tryStartSegment();
    if (!hasSpace) {
      records = records.stream().filter(JournalWriter::mayUseReserve).toList();
    }
    boolean isWritten = hasSpace || (!records.isEmpty() && canFitBatch(records, 0));
    if (isWritten) {
      writeBatch(records);
    }
    for (Request request : requests) {
      queueCapacity.release(getQueueCost(request.record()));
      if (hasSpace || (isWritten && mayUseReserve(request.record()))) {
        request.durable().complete(null);
      } else {
        request.durable().completeExceptionally(new IOException("the journal's disk is full"));
      }
    }
  }

  private List<Request> takeRequests() {
    Request first = queue.remove();
    List<Request> requests = new ArrayList<>(List.of(first));
    int size = BATCH_HEADER_BYTES + SegmentFormat.getRecordSize(first.record());
    for (Request next = queue.peek(); next != null; next = queue.peek()) {
      size += SegmentFormat.getRecordSize(next.record());
      if (size > MAX_BATCH_BYTES) {
        break;
      }
      requests.add(queue.remove());
    }
    return requests;
  }

  private static int getTotalSize(List<JournalRecord> records) {
    return records.stream().mapToInt(SegmentFormat::getRecordSize).sum();
  }

  private static boolean mayUseReserve(JournalRecord record) {
    return !record.isEntry() || record.entryId() == 0;
  }

  private boolean canFitBatch(List<JournalRecord> records, int reservedBytes) {
    int endOffset = offset + SegmentFormat.getBatchSize(getTotalSize(records));
    // The last block is reserved for the seal.
    return active != null && endOffset <= SEGMENT_BYTES - BLOCK_BYTES - reservedBytes;
  }

  private boolean tryStartSegment() throws IOException, InterruptedException {
    JournalSegment previous = active;
    JournalSegment spare = pool.takeSpare();
    if (spare == null) {
      return false;
    }
    long sequence = 1;
    if (previous != null) {
      writeBatch(List.of());
      sequence = previous.getHeader().sequence() + 1;
    }
    spare.storeHeader(new Header(sequence, random.nextLong()));
    active = spare;
    offset = BLOCK_BYTES;
    writeFences();
    if (previous != null) {
      onSealed.accept(previous);
    }
    return true;
  }

  /**
   * F7: every segment begins with all fences and trim points, so recycling the older ones loses
   * none.
   */
  private void writeFences() throws IOException {
    List<JournalRecord> records = new ArrayList<>();
    index.getFencedLedgerIds().forEach(id -> records.add(JournalRecord.createFence(id)));
    index.getTrimPoints().forEach(point -> records.add(JournalRecord.createTrimPoint(point)));
    if (!records.isEmpty()) {
      writeBatch(records);
    }
  }

  private void writeBatch(List<JournalRecord> records) throws IOException {
    JournalSegment segment = Objects.requireNonNull(active);
    long salt = segment.getHeader().salt();
    int recordBytes = getTotalSize(records);
    int batchSize = SegmentFormat.getBatchSize(recordBytes);
    buffer.clear().limit(batchSize);
    SegmentFormat.encodeBatchHeader(buffer, salt, recordBytes);
    segment.visitRecords(
        records,
        0,
        (record, location) ->
            SegmentFormat.encodeRecord(buffer, Locations.getOffset(location), salt, record));
    long startNanos = System.nanoTime();
    segment.write(buffer, offset);
    long endNanos = System.nanoTime();
    writeNanos.add(endNanos - startNanos);
    if (endNanos - startNanos > SLOW_WRITE_NANOS) {
      slowUntilNanos = endNanos + SLOW_PERIOD_NANOS;
    }
    writeCount.increment();
    segment.visitRecords(records, offset, index::add);
    if (!records.isEmpty()) {
      offset += batchSize;
      progress = computeProgress(segment, offset);
      recordProgress(progress);
    }
  }
}

package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.SEGMENT_BYTES;

import io.lineal.core.spi.QueueSpace;
import io.lineal.files.DurableFiles;
import io.lineal.queue.journal.SegmentFormat.Header;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the segment files. Spares are fully written in advance and reused, so that a journal write
 * allocates no block and its fdatasync does not wait for the file system's own journal. A busy
 * journal's new spares are only allocated, because the zeros would double its writes.
 */
final class SegmentPool implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPool.class);
  private static final String SUFFIX = ".segment";
  private static final int MIN_SPARE_COUNT = 2;
  private static final int MAX_CHUNK_BYTES = 1 << 20;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Stays free for ZooKeeper, without whose writes no log can be trimmed. */
  private static final int RESERVED_BYTES = 16 << 20;

  private final Path directory;
  private final JournalSegment.ReadChannelOpener opener;
  private final Map<Integer, JournalSegment> segments = new ConcurrentHashMap<>();
  private final BlockingQueue<JournalSegment> spares = new LinkedBlockingQueue<>();
  private final ByteBuffer zeros = DirectIo.allocateBuffer(MAX_CHUNK_BYTES);
  private final FillPacer pacer = new FillPacer();
  private volatile long capacityBytes = Long.MAX_VALUE;
  private volatile boolean diskFull;
  private volatile boolean lastTakeFailed;

  SegmentPool(Path directory, JournalSegment.ReadChannelOpener opener) {
    this.directory = directory;
    this.opener = opener;
  }

  /** Returns the segments in use, oldest first, and adds unreadable ones to {@code unreadable}. */
  List<JournalSegment> load(List<JournalSegment> unreadable) throws IOException {
    List<JournalSegment> used = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path path : paths) {
        int number = Integer.parseInt(path.getFileName().toString().replace(SUFFIX, ""));
        JournalSegment segment = new JournalSegment(number, path, opener);
        segments.put(number, segment);
        if (!segment.loadHeader()) {
          unreadable.add(segment);
        } else if (segment.getHeader().equals(Header.SPARE)) {
          spares.add(segment);
        } else {
          used.add(segment);
        }
      }
    }
    used.sort(Comparator.comparingLong(segment -> segment.getHeader().sequence()));
    return used;
  }

  @Nullable JournalSegment findSegment(int number) {
    return segments.get(number);
  }

  long getSizeBytes() {
    return (long) segments.size() * SEGMENT_BYTES;
  }

  long getBytesCreatedBefore(long cutoffMillis) {
    return SEGMENT_BYTES
        * segments.values().stream()
            .filter(segment -> segment.getCreatedMillis() < cutoffMillis)
            .count();
  }

  long getDiskFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Returns the size of the segments that the disk can hold besides the spares. Does no I/O. */
  long getCapacityBytes() {
    return capacityBytes;
  }

  /** A file system that does not know its free space reports 0. */
  private void measureCapacity() {
    long freeBytes = getDiskFreeBytes();
    long segmentCount = segments.size() + Math.max(freeBytes - RESERVED_BYTES, 0) / SEGMENT_BYTES;
    capacityBytes =
        freeBytes == 0 && !diskFull
            ? Long.MAX_VALUE
            : Math.max(segmentCount - MIN_SPARE_COUNT, 1) * SEGMENT_BYTES;
  }

  /** Waits for a spare. Returns null if there is none and the disk has no space for one. */
  @Nullable JournalSegment takeSpare() throws InterruptedException {
    pacer.recordSegmentStart(System.nanoTime());
    JournalSegment spare = spares.poll();
    while (spare == null && !diskFull) {
      spare = spares.poll(POLL_NANOS, TimeUnit.NANOSECONDS);
    }
    lastTakeFailed = spare == null;
    return spare;
  }

  boolean isExhausted() {
    return lastTakeFailed && spares.isEmpty();
  }

  /** A disk that has room for only two segments is not short of space while one is a spare. */
  QueueSpace getSpace() {
    int spareCount = spares.size();
    if (!diskFull || spareCount >= Math.clamp(segments.size() - 1, 1, MIN_SPARE_COUNT)) {
      return QueueSpace.AVAILABLE;
    }
    return spareCount > 0 ? QueueSpace.LOW : QueueSpace.CRITICAL;
  }

  /** Turns a segment that holds nothing of use into a spare. */
  void recycle(JournalSegment segment) throws IOException {
    segment.storeHeader(Header.SPARE);
    if (segment.loadHeader()) {
      spares.add(segment);
    } else {
      delete(segment);
    }
  }

  void delete(JournalSegment segment) throws IOException {
    segment.delete();
    // Only now may the allocator's thread give a new spare the same number, and so the same path.
    segments.remove(segment.getNumber());
  }

  /** Deletes a file that must neither be reused, nor reappear after a power loss. */
  void deleteDamaged(JournalSegment segment) throws IOException {
    delete(segment);
    DurableFiles.sync(directory);
  }

  /**
   * Marks one file that is older than {@code maxAge}, or was created before {@code cutoffMillis},
   * as expired, unless one is marked already. Spares come first, so that entries are not relocated
   * into a file that is about to expire.
   */
  void expireOldFile(Duration maxAge, long cutoffMillis) {
    long nowMillis = System.currentTimeMillis();
    if (findExpired().isEmpty()) {
      Stream.concat(spares.stream(), segments.values().stream())
          .filter(
              segment ->
                  Math.abs(nowMillis - segment.getCreatedMillis()) > maxAge.toMillis()
                      || segment.getCreatedMillis() < cutoffMillis)
          .findFirst()
          .ifPresent(JournalSegment::markExpired);
    }
  }

  Optional<JournalSegment> findExpired() {
    return segments.values().stream().filter(JournalSegment::isExpired).findAny();
  }

  /** Returns true if taking a spare leaves another for the next full segment. */
  boolean hasAllSpares() {
    return spares.size() >= MIN_SPARE_COUNT;
  }

  /** Creates or deletes at most one spare. Returns true if another call has work to do at once. */
  boolean adjustSpares() throws IOException, InterruptedException {
    measureCapacity();
    // An expired spare is replaced before it is deleted, because the disk may be full.
    if (spares.stream().filter(spare -> !spare.isExpired()).count() < MIN_SPARE_COUNT) {
      return tryCreateSpare();
    }
    JournalSegment expired = findExpired().orElse(null);
    if (expired != null && spares.remove(expired)) {
      delete(expired);
    }
    if (spares.size() > MIN_SPARE_COUNT && pacer.isJournalIdle(System.nanoTime())) {
      JournalSegment surplus = spares.poll();
      if (surplus != null) {
        delete(surplus);
      }
    }
    return false;
  }

  private boolean tryCreateSpare() throws InterruptedException {
    try {
      spares.add(createSpare());
      diskFull = false;
    } catch (IOException e) {
      if (!diskFull) {
        LOG.warn("Cannot create a journal segment in {}: {}", directory, e.toString());
      }
      diskFull = true;
    }
    return !diskFull;
  }

  private JournalSegment createSpare() throws IOException, InterruptedException {
    Path temporary = directory.resolve("spare.tmp");
    try (FileChannel channel = DirectIo.openForWriting(temporary)) {
      // A failed attempt must not keep the disk's last blocks.
      channel.truncate(0);
      checkFreeSpace();
      if (!pacer.shouldSkipFill() || !Preallocation.tryAllocate(temporary, SEGMENT_BYTES)) {
        fillWithZeros(channel);
      }

      channel.write(SegmentFormat.encodeHeader(Header.SPARE, System.currentTimeMillis()), 0);
    }
    int number = 0;
    while (segments.containsKey(number)) {
      number++;
    }
    Path path = directory.resolve(number + SUFFIX);
    DurableFiles.move(temporary, path);
    JournalSegment segment = new JournalSegment(number, path, opener);
    segment.loadHeader();
    segments.put(number, segment);
    return segment;
  }

  /** A file system that does not know its free space reports 0. */
  private void checkFreeSpace() throws IOException {
    long freeBytes = getDiskFreeBytes();
    if (freeBytes > 0 && freeBytes < SEGMENT_BYTES + RESERVED_BYTES) {
      throw new IOException("the disk has only " + freeBytes + " free bytes");
    }
  }

  /** Leaves most of the disk to the journal's writes, unless the last spare has been taken. */
  private void fillWithZeros(FileChannel channel) throws IOException, InterruptedException {
    boolean isDiskSlow = false;
    for (long offset = 0; offset < SEGMENT_BYTES; ) {
      // Small writes would use up a disk that limits its operations per second.
      int chunkBytes = isDiskSlow || spares.isEmpty() ? MAX_CHUNK_BYTES : FillPacer.CHUNK_BYTES;
      long startNanos = System.nanoTime();
      offset +=
          channel.write(
              zeros.clear().limit((int) Math.min(chunkBytes, SEGMENT_BYTES - offset)), offset);
      long writeNanos = System.nanoTime() - startNanos;
      isDiskSlow |= writeNanos > JournalWriter.SLOW_WRITE_NANOS;
      pauseWhileSpareRemains(pacer.computePauseNanos(chunkBytes, writeNanos));
    }
  }

  private void pauseWhileSpareRemains(long pauseNanos) throws InterruptedException {
    long endNanos = System.nanoTime() + pauseNanos;
    for (long remainingNanos = pauseNanos;
        remainingNanos > 0 && !spares.isEmpty();
        remainingNanos = endNanos - System.nanoTime()) {
      TimeUnit.NANOSECONDS.sleep(Math.min(remainingNanos, POLL_NANOS));
    }
  }

  @Override
  public void close() throws IOException {
    for (JournalSegment segment : segments.values()) {
      segment.close();
    }
  }
}

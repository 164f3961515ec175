package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import io.lineal.encryption.DataKey;
import io.lineal.store.disk.StoreDirectory;
import io.lineal.store.disk.StoreFile;
import io.lineal.store.disk.WriteQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Creates, reuses and deletes the files of segments. Overwriting a spare file allocates no blocks,
 * and deleting one stalls other files' syncs on a file system that discards its blocks.
 */
final class SegmentFiles {
  private static final int MAX_SPARE_COUNT = 2;

  private final StoreDirectory directory;
  private final WriteQueue writes;
  private final Map<Integer, StoreFile> openFiles = new ConcurrentHashMap<>();
  private final BitSet usedNumbers = new BitSet();
  private final Deque<Segment> spares = new ArrayDeque<>();

  /** The latest segment of each file, until its deletion has completed. */
  private final Set<Segment> storedSegments = new HashSet<>();

  SegmentFiles(StoreDirectory directory, WriteQueue writes) {
    this.directory = directory;
    this.writes = writes;
  }

  /** Opens the file of a segment that the manifest lists. It blocks. */
  void openExisting(Segment segment) throws IOException {
    usedNumbers.set(segment.fileNumber);
    storedSegments.add(segment);
    openFile(segment);
  }

  /** Returns a segment whose file is open when the writes submitted later run. */
  Segment createSegment(long ordinal, int salt, long createdMillis, @Nullable DataKey key) {
    Segment spare = spares.pollFirst();
    int fileNumber = spare == null ? usedNumbers.nextClearBit(0) : spare.fileNumber;
    Segment segment = new Segment(fileNumber, ordinal, salt, createdMillis, key);
    storedSegments.add(segment);
    if (spare == null) {
      usedNumbers.set(fileNumber);
      writes.submit(() -> openFile(segment), () -> {});
      writes.submitSync(directory::sync);
    } else {
      segment.file = spare.file;
      storedSegments.remove(spare);
    }
    return segment;
  }

  /** Takes back the file of a segment that no durable manifest lists. */
  void releaseFile(Segment segment, long nowNanos) {
    segment.releaseNanos = nowNanos;
    spares.addLast(segment);
    if (spares.size() > MAX_SPARE_COUNT) {
      deleteFile(spares.removeFirst());
    }
  }

  void deleteSpares(long releasedBeforeNanos) {
    while (!spares.isEmpty() && spares.getFirst().releaseNanos - releasedBeforeNanos < 0) {
      deleteFile(spares.removeFirst());
    }
  }

  /** A spare keeps its old entries until they are overwritten, even once it is reused. */
  void deleteSparesOfOtherKeys(long masterKeyId) {
    for (Segment spare : List.copyOf(spares)) {
      if (spare.getMasterKeyId() != masterKeyId) {
        spares.remove(spare);
        deleteFile(spare);
      }
    }
  }

  Set<Segment> getStoredSegments() {
    return storedSegments;
  }

  long getSpareBytes() {
    return spares.stream().mapToLong(Segment::getLength).sum();
  }

  /** Any thread may call this, once no write is in progress. */
  void close() {
    openFiles.values().forEach(StoreFile::close);
  }

  private void openFile(Segment segment) throws IOException {
    StoreFile file = directory.openFile(Segment.getFileName(segment.fileNumber));
    openFiles.put(segment.fileNumber, file);
    segment.file = file;
  }

  private void deleteFile(Segment segment) {
    int fileNumber = segment.fileNumber;
    usedNumbers.clear(fileNumber);
    writes.submit(
        () -> {
          directory.deleteFile(Segment.getFileName(fileNumber));
          requireNonNull(openFiles.remove(fileNumber)).close();
        },
        () -> storedSegments.remove(segment));
  }
}

package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments of one store, and how much of each is live. */
final class SegmentTable {
  /** Oldest first. The next manifest lists these. */
  private final List<Segment> sealedSegments = new ArrayList<>();

  private @Nullable Segment[] segmentsByFile = new Segment[1];
  private long recordBytes;

  /** Adds a segment that is being filled or recovered. */
  void addSegment(Segment segment) {
    if (segment.fileNumber >= segmentsByFile.length) {
      segmentsByFile = Arrays.copyOf(segmentsByFile, 2 * segment.fileNumber);
    }
    segmentsByFile[segment.fileNumber] = segment;
  }

  void markSealed(Segment segment) {
    sealedSegments.add(segment);
  }

  /** Removes the retired segments, and returns them. */
  List<Segment> removeRetired() {
    List<Segment> retired = sealedSegments.stream().filter(segment -> segment.retired).toList();
    sealedSegments.removeIf(segment -> segment.retired);
    return retired;
  }

  List<Segment> getSealedSegments() {
    return sealedSegments;
  }

  Segment getSegment(int fileNumber) {
    return requireNonNull(segmentsByFile[fileNumber]);
  }

  void countLiveBytes(int fileNumber, int length) {
    getSegment(fileNumber).recordBytes += length;
    recordBytes += length;
  }

  /** Reverses {@link #countLiveBytes} for the entry at {@code offset}. */
  void markDead(int fileNumber, int offset, int length) {
    countLiveBytes(fileNumber, -length);
    getSegment(fileNumber).markDead(offset, length);
  }

  /** Returns the length of all live records' entries. */
  long getRecordBytes() {
    return recordBytes;
  }
}

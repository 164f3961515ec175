package io.lineal.core.format;

import io.lineal.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * L2: a set of the row numbers of a bulk load.
 *
 * @param ranges in ascending order. None is empty, and no two are adjacent
 */
public record RowRanges(List<Range> ranges) {
  public static final RowRanges EMPTY = new RowRanges(List.of());
  public static final RowRanges ALL = EMPTY.with(new Range(0, LoadPart.ROW_NUMBER_COUNT));

  /** The row numbers from {@code first} up to, but without, {@code end}. */
  public record Range(long first, long end) {
    public Range {
      Limits.checkRange("the end of a row range", end, 0, LoadPart.ROW_NUMBER_COUNT);
      Limits.checkRange("the start of a row range", first, 0, end);
    }

    static Range read(ByteBuffer input) {
      return new Range(input.getLong(), input.getLong());
    }

    void write(ByteSink output) {
      output.putLong(first).putLong(end);
    }

    public boolean isEmpty() {
      return first == end;
    }

    public boolean contains(long rowNumber) {
      return first <= rowNumber && rowNumber < end;
    }

    public boolean contains(Range other) {
      return first <= other.first && other.end <= end;
    }
  }

  public static RowRanges read(ByteBuffer input) {
    List<Range> ranges = new ArrayList<>();
    for (int count = Formats.readCount(input); count > 0; count--) {
      Range range = Range.read(input);
      if (range.isEmpty() || (!ranges.isEmpty() && ranges.getLast().end >= range.first)) {
        throw new IllegalArgumentException("row ranges are empty, adjacent or not in order");
      }
      ranges.add(range);
    }
    return new RowRanges(List.copyOf(ranges));
  }

  public void write(ByteSink output) {
    output.putInt(ranges.size());
    ranges.forEach(range -> range.write(output));
  }

  public RowRanges with(Range added) {
    if (added.isEmpty()) {
      return this;
    }
    List<Range> merged = new ArrayList<>();
    int index = 0;
    while (index < ranges.size() && ranges.get(index).end < added.first) {
      merged.add(ranges.get(index++));
    }
    long first = added.first;
    long end = added.end;
    for (; index < ranges.size() && ranges.get(index).first <= end; index++) {
      first = Math.min(first, ranges.get(index).first);
      end = Math.max(end, ranges.get(index).end);
    }
    merged.add(new Range(first, end));
    merged.addAll(ranges.subList(index, ranges.size()));
    return new RowRanges(List.copyOf(merged));
  }

  public RowRanges intersect(RowRanges other) {
    List<Range> common = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    while (index < ranges.size() && otherIndex < other.ranges.size()) {
      Range range = ranges.get(index);
      Range otherRange = other.ranges.get(otherIndex);
      long first = Math.max(range.first, otherRange.first);
      long end = Math.min(range.end, otherRange.end);
      if (first < end) {
        common.add(new Range(first, end));
      }
      if (range.end == end) {
        index++;
      } else {
        otherIndex++;
      }
    }
    return new RowRanges(List.copyOf(common));
  }

  /** Returns the numbers of {@code range} that this set lacks. */
  public RowRanges findMissing(Range range) {
    RowRanges missing = EMPTY;
    long first = range.first;
    for (Range present : intersect(EMPTY.with(range)).ranges) {
      missing = missing.with(new Range(first, present.first));
      first = present.end;
    }
    return missing.with(new Range(first, range.end));
  }

  public boolean covers(Range range) {
    return range.isEmpty() || ranges.stream().anyMatch(present -> present.contains(range));
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean isAll() {
    return equals(ALL);
  }
}

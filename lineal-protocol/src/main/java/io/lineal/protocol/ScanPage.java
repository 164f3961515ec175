package io.lineal.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one partition, in {@link Key} order, tombstones included.
 *
 * @param entries may be empty although {@code next} is not null
 * @param next where to resume, or null at the end of the partition
 */
public record ScanPage(List<Entry> entries, @Nullable ScanPosition next) {
  /** A key and its {@link RecordFormat} encoding. */
  public record Entry(Key key, byte[] record) {}

  /** Returns this page with the encoded {@link RecordDigest} of each record in its place. */
  public ScanPage toDigests() {
    return new ScanPage(
        entries.stream()
            .map(entry -> new Entry(entry.key(), RecordDigest.of(entry.record()).encode()))
            .toList(),
        next);
  }
}

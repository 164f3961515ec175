package io.lineal.store.log;

import io.lineal.core.format.ByteSink;
import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.core.spi.RecordReader.MutationFilter;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link RecordStore#scanFiles} for the durable segments, with one read per page. */
public final class FileScanner {
  private static final int MIN_READ_BYTES = 512;
  private static final int EXPECTED_COMPRESSION_RATIO = 2;
  private static final int MAX_ENTRY_COUNT = 512;

  private final RecordCache cache;
  private final RecordLog log;
  private final StoreTasks tasks;
  private final EntryCodec codec = new EntryCodec();

  public FileScanner(RecordCache cache, RecordLog log, StoreTasks tasks) {
    this.cache = cache;
    this.log = log;
    this.tasks = tasks;
  }

  public void scan(
      FilePosition from, int maxBytes, MutationFilter filter, Consumer<FilePage> onPage) {
    List<Segment> segments = log.getFiles().getSealedSegments();
    Segment segment =
        segments.stream()
            .filter(
                candidate ->
                    !candidate.retired
                        && candidate.getAddress(candidate.dataLength) > from.address())
            .findFirst()
            .orElse(null);
    if (segment == null || !segment.durable) {
      onPage.accept(new FilePage(List.of(), FilePosition.finishAt(from.address())));
      return;
    }
    // A scan follows the log's growth for as many segments as the log had at its start.
    long endAddress = segments.getLast().getAddress(0) + (segments.size() + 1L) * Segment.MAX_BYTES;
    int start = Math.clamp(from.address() - segment.getAddress(0), 0, segment.dataLength);
    new PageScan(segment, start, Math.min(from.endAddress(), endAddress), maxBytes, filter, onPage)
        .readEntries(Math.max(maxBytes / EXPECTED_COMPRESSION_RATIO, MIN_READ_BYTES));
  }

  private final class PageScan {
    private final Segment segment;
    private final int start;
    private final long endAddress;
    private final MutationFilter filter;
    private final Consumer<FilePage> onPage;
    private final List<ScanPage.Entry> entries = new ArrayList<>();
    private long remainingBytes;

    private PageScan(
        Segment segment,
        int start,
        long endAddress,
        int maxBytes,
        MutationFilter filter,
        Consumer<FilePage> onPage) {
      this.segment = segment;
      this.start = start;
      this.endAddress = endAddress;
      this.remainingBytes = Math.max(maxBytes, 1);
      this.filter = filter;
      this.onPage = onPage;
    }

    private void readEntries(int maxLength) {
      int remainingLength = segment.dataLength - start;
      tasks.read(
          segment.getFile(),
          start,
          Math.min(maxLength, remainingLength),
          (bytes, length) -> {
            int firstLength =
                length == maxLength ? EntryCodec.getStoredLength(bytes, 0, segment) : 0;
            if (firstLength > length && firstLength <= remainingLength) {
              readEntries(firstLength);
            } else {
              onPage.accept(new FilePage(entries, addRecords(bytes, length)));
            }
          });
    }

    /** Returns the position after the entries that it has passed. */
    private FilePosition addRecords(byte[] bytes, int length) {
      int offset = 0;
      for (int count = 0;
          count < MAX_ENTRY_COUNT
              && remainingBytes > 0
              && codec.tryOpenEntry(bytes, offset, length, segment, start + offset);
          count++) {
        Key key = EntryCodec.getKey(bytes, offset);
        byte[] record = findCurrentRecord(key, bytes, offset);
        if (record != null && RecordFormat.isDamaged(record, 0)) {
          break;
        }
        if (record != null
            && filter.accepts(
                RecordFormat.getOrigin(record, 0), RecordFormat.getSequence(record, 0))) {
          entries.add(new ScanPage.Entry(key, record));
          remainingBytes -= key.getBytes().length + record.length;
        }
        offset += EntryCodec.getStoredLength(bytes, offset, segment);
      }
      long address = segment.getAddress(start + offset);
      // The file of a retired segment may have been reused, which is no damage.
      boolean isDamaged = offset == 0 && !segment.retired;
      return isDamaged ? FilePosition.finishAt(address) : new FilePosition(address, endAddress);
    }

    /** Returns the key's value, or null unless the index refers to the entry at {@code offset}. */
    private byte @Nullable [] findCurrentRecord(Key key, byte[] bytes, int offset) {
      IndexEntry entry = EntryCodec.isDelta(bytes, offset) ? null : log.getIndex().find(key);
      if (entry == null || log.getAddress(entry) != segment.getAddress(start + offset)) {
        return null;
      }
      long cell = cache.find(key);
      if (cell != RecordCache.NONE) {
        return cache.copyRecord(cell);
      }
      ByteSink copy = new ByteSink(0);
      log.decodeRecord(key, bytes, offset, (record, length, _) -> copy.put(record, 0, length));
      return copy.finish();
    }
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.LostRange;
import io.lineal.core.format.Progress;
import io.lineal.core.format.Sweep;
import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hides the records whose last mutation is in a lost range (F8). A replica that a rebuild did not
 * merge from, such as a standby, can hold a write that no other replica has. The rebuild overwrites
 * that record if it knows the key, but it cannot know the key of a lost insert.
 */
final class LostRecordFilter extends ForwardingStore {
  private final byte[] header = new byte[RecordFormat.HEADER_BYTES];
  private @Nullable MutationFilter lostMutations;

  LostRecordFilter(RecordStore store) {
    super(store);
  }

  /** Hides a range once the cursor covers its end, and so every record that was reissued. */
  void update(Progress progress) {
    if (progress.membership().lostRanges().isEmpty()) {
      return;
    }
    List<LostRange> ranges =
        progress.membership().lostRanges().stream()
            .filter(range -> progress.cursor().covers(range.site(), range.endSequence()))
            .toList();
    lostMutations = (origin, sequence) -> containsSequence(ranges, origin, sequence);
  }

  private static boolean containsSequence(List<LostRange> ranges, int origin, long sequence) {
    for (LostRange range : ranges) {
      if (range.contains(origin, sequence)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long find(Key key) {
    long handle = store.find(key);
    if (lostMutations == null || handle < 0) {
      return handle;
    }
    store.read(handle, 0, header, 0, header.length);
    return isLost(header) ? ABSENT : handle;
  }

  @Override
  public boolean peekUncached(Key key, int deltaLength, byte[] target) {
    return store.peekUncached(key, deltaLength, target) && !isLost(target);
  }

  @Override
  public byte @Nullable [] findOutline(Key key, int deltaLength) {
    byte[] outline = store.findOutline(key, deltaLength);
    return outline == null || isLost(outline) ? null : outline;
  }

  private boolean isLost(byte[] record) {
    return lostMutations != null
        && !Sweep.isMarker(record)
        && lostMutations.accepts(
            RecordFormat.getOrigin(record, 0), RecordFormat.getSequence(record, 0));
  }

  @Override
  public void scanFiles(
      FilePosition from, int maxBytes, MutationFilter filter, Consumer<FilePage> onPage) {
    store.scanFiles(from, maxBytes, excludeLost(filter), onPage);
  }

  @Override
  public void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    store.scan(from, minAddress, maxBytes, excludeLost(filter), onPage);
  }

  @Override
  public ScanPage scanHeaders(ScanPosition from, int maxKeyCount) {
    ScanPage page = store.scanHeaders(from, maxKeyCount);
    return new ScanPage(
        page.entries().stream().filter(entry -> !isLost(entry.record())).toList(), page.next());
  }

  private MutationFilter excludeLost(MutationFilter filter) {
    MutationFilter lost = lostMutations;
    return lost == null
        ? filter
        : (origin, sequence) -> !lost.accepts(origin, sequence) && filter.accepts(origin, sequence);
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.LostRange;
import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeState;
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

  /** B10: the purge, if its open round has released tombstones that are in a lost range. */
  private PurgeState overlappingPurge = PurgeState.NONE;

  LostRecordFilter(RecordStore store) {
    super(store);
  }

  /** Hides a range once the cursor covers its end, and so every record that was reissued. */
  void update(Progress progress) {
    if (progress.membership().lostRanges().isEmpty()) {
      return;
    }
    List<LostRange> ranges = listHiddenRanges(progress);
    lostMutations = (origin, sequence) -> containsSequence(ranges, origin, sequence);
    PurgeState purge = progress.membership().purge();
    overlappingPurge =
        !purge.released().isEmpty()
                && progress.membership().endsInLostRange(purge.latest().horizon())
            ? purge
            : PurgeState.NONE;
  }

  static List<LostRange> listHiddenRanges(Progress progress) {
    return progress.membership().lostRanges().stream()
        .filter(range -> progress.cursor().covers(range.site(), range.endSequence()))
        .toList();
  }

  /** Like {@link #scanHeaders}, with the hidden records. */
  ScanPage scanAllHeaders(ScanPosition from, int maxKeyCount) {
    return store.scanHeaders(from, maxKeyCount);
  }

  static boolean containsSequence(List<LostRange> ranges, int origin, long sequence) {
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
    return isLost(handle) ? ABSENT : handle;
  }

  @Override
  public long findCached(byte[] key, int keyLength, long keyHash) {
    long handle = super.findCached(key, keyLength, keyHash);
    return isLost(handle) ? NOT_CACHED : handle;
  }

  private boolean isLost(long handle) {
    if (lostMutations == null || handle < 0) {
      return false;
    }
    store.read(handle, 0, header, 0, header.length);
    return isLost(header);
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
    PurgeState purge = overlappingPurge;
    store.scanFiles(
        from,
        maxBytes,
        excludeLost(filter, purge),
        page -> onPage.accept(new FilePage(keepReleased(page.entries(), purge), page.next())));
  }

  @Override
  public void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    PurgeState purge = overlappingPurge;
    store.scan(
        from,
        minAddress,
        maxBytes,
        excludeLost(filter, purge),
        page -> onPage.accept(new ScanPage(keepReleased(page.entries(), purge), page.next())));
  }

  @Override
  public ScanPage scanHeaders(ScanPosition from, int maxKeyCount) {
    ScanPage page = store.scanHeaders(from, maxKeyCount);
    return new ScanPage(
        page.entries().stream().filter(entry -> !isLost(entry.record())).toList(), page.next());
  }

  /**
   * Drops the lost records other than released tombstones. Those are not reissued (G8), and no
   * sweep stands in for them yet, so a copy needs them to replace the receiver's older versions.
   */
  private List<ScanPage.Entry> keepReleased(List<ScanPage.Entry> entries, PurgeState purge) {
    return purge.isRoundOpen()
        ? entries.stream()
            .filter(
                entry -> !isLost(entry.record()) || isReleasedInLostRange(entry.record(), purge))
            .toList()
        : entries;
  }

  private boolean isReleasedInLostRange(byte[] record, PurgeState purge) {
    int origin = RecordFormat.getOrigin(record, 0);
    return purge.isReleased(record)
        && lostMutations != null
        && lostMutations.accepts(origin, purge.latest().horizon().get(origin));
  }

  /** Leaves the lost records to {@link #keepReleased} if {@code purge} has an open round. */
  private MutationFilter excludeLost(MutationFilter filter, PurgeState purge) {
    MutationFilter lost = lostMutations;
    return lost == null || purge.isRoundOpen()
        ? filter
        : (origin, sequence) -> !lost.accepts(origin, sequence) && filter.accepts(origin, sequence);
  }
}

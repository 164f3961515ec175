package io.lineal.core.partition;

import io.lineal.core.format.PurgeState;
import io.lineal.core.format.SequenceVector;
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

/** G3, G5: hides purged tombstones from everything but the {@link Applier}, until their removal. */
final class PurgedRecordFilter extends ForwardingStore {
  private final PartitionState state;
  private final byte[] header = new byte[RecordFormat.HEADER_BYTES];

  PurgedRecordFilter(RecordStore store, PartitionState state) {
    super(store);
    this.state = state;
  }

  @Override
  public long find(Key key) {
    long handle = store.find(key);
    // A standby's copy brings markers before the membership that has their round.
    if (handle < 0 || getLength(handle) > header.length) {
      return handle;
    }
    read(handle, 0, header, 0, header.length);
    return state.isPurged(header) ? ABSENT : handle;
  }

  @Override
  public void scanFiles(
      FilePosition from, int maxBytes, MutationFilter filter, Consumer<FilePage> onPage) {
    store.scanFiles(
        from,
        maxBytes,
        filter,
        page -> onPage.accept(new FilePage(excludeRemovable(page.entries()), page.next())));
  }

  @Override
  public void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    store.scan(
        from,
        minAddress,
        maxBytes,
        filter,
        page -> onPage.accept(new ScanPage(excludeRemovable(page.entries()), page.next())));
  }

  /** The tombstones of an open round stay, because no sweep stands in for them in a copy yet. */
  private List<ScanPage.Entry> excludeRemovable(List<ScanPage.Entry> entries) {
    PurgeState purge = state.getPurge();
    SequenceVector cursor = state.getProgress().cursor();
    return entries.stream()
        .filter(
            entry -> !Sweep.isMarker(entry.record()) && !purge.isRemovable(entry.record(), cursor))
        .toList();
  }
}

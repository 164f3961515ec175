package io.lineal.core.partition;

import io.lineal.core.format.LostRange;
import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeState;
import io.lineal.core.format.Sweep;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * F8: removes the records that {@link LostRecordFilter} hides, which no delete could erase. It
 * follows the checkpoint, so that no replay needs such a record.
 */
public final class LostRecordRemover {
  private static final int TICK_KEY_COUNT = 1024;

  private final ReplicaRuntime runtime;
  private final LostRecordFilter store;
  private List<LostRange> ranges = List.of();

  /** The purge round whose end allows the removal of the tombstones that a walk has kept. */
  private long awaitedRound = Long.MAX_VALUE;

  private @Nullable ScanPosition position;

  LostRecordRemover(ReplicaRuntime runtime, LostRecordFilter store) {
    this.runtime = runtime;
    this.store = store;
  }

  void tick(Progress checkpoint) {
    PurgeState purge = checkpoint.membership().purge();
    List<LostRange> hiddenRanges = LostRecordFilter.listHiddenRanges(checkpoint);
    if (!hiddenRanges.equals(ranges) || purge.completed().number() >= awaitedRound) {
      ranges = hiddenRanges;
      awaitedRound = Long.MAX_VALUE;
      position = ScanPosition.atSlot(runtime.getSlots().firstSlot());
    }
    if (position == null || store.isFull()) {
      return;
    }
    ScanPage page = store.scanAllHeaders(position, TICK_KEY_COUNT);
    for (ScanPage.Entry entry : page.entries()) {
      if (!isLost(entry.record())) {
        continue;
      }
      if (purge.isRoundOpen() && purge.latest().coversTombstone(entry.record())) {
        awaitedRound = purge.latest().number(); // B10: copies include it until then.
      } else {
        store.remove(entry.key());
      }
    }
    position = page.next();
  }

  private boolean isLost(byte[] header) {
    return !Sweep.isMarker(header)
        && LostRecordFilter.containsSequence(
            ranges, RecordFormat.getOrigin(header, 0), RecordFormat.getSequence(header, 0));
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeState;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import org.jspecify.annotations.Nullable;

/**
 * G5: removes purged tombstones from a replica's store. It follows the checkpoint, so that no
 * replay meets a mutation of a removed key.
 */
public final class TombstoneRemover {
  private static final int TICK_KEY_COUNT = 1024;

  private final Partition partition;
  private long removedRound;
  private long walkRound;
  private @Nullable ScanPosition position;

  public TombstoneRemover(Partition partition) {
    this.partition = partition;
  }

  public void tick() {
    Progress checkpoint = partition.getCheckpoint();
    partition.lostRecordRemover().tick(checkpoint);
    PurgeState purge = checkpoint.membership().purge();
    if (purge.completed().number() == removedRound
        || !checkpoint.cursor().covers(purge.completed().end())
        || partition.store().isFull()) {
      return;
    }
    if (position == null) {
      position = ScanPosition.atSlot(partition.runtime().getSlots().firstSlot());
      walkRound = purge.completed().number();
    }
    ScanPage page = partition.store().scanHeaders(position, TICK_KEY_COUNT);
    for (ScanPage.Entry entry : page.entries()) {
      if (purge.isRemovable(entry.record(), checkpoint.cursor())) {
        partition.store().remove(entry.key());
      }
    }
    position = page.next();
    if (position == null) {
      removedRound = walkRound;
    }
  }
}

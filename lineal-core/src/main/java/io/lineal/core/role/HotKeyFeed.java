package io.lineal.core.role;

import io.lineal.core.log.StandbyFeed;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message;
import io.lineal.core.partition.ReplicaView;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import java.util.List;

/**
 * Sends a sample of a leader's cache hits to its standbys, which cache those records. It does
 * nothing while all records are cached (journal/warm-standbys.md).
 */
final class HotKeyFeed {
  /** Costs a standby a disk read for at most one in this many of the leader's reads. */
  private static final int HITS_PER_KEY = 128;

  private static final int HITS_PER_KEY_BEFORE_HANDOVER = 4;

  private final ReplicaView replica;
  private final Standbys standbys;

  HotKeyFeed(ReplicaView replica, Standbys standbys) {
    this.replica = replica;
    this.standbys = standbys;
  }

  void tick(boolean isHandoverPlanned) {
    if (replica.store().isFullyCached()
        || replica.state().getFormatLevel() != FormatLevel.CURRENT) {
      return;
    }
    List<Key> keys =
        replica
            .store()
            .takeHitSample(isHandoverPlanned ? HITS_PER_KEY_BEFORE_HANDOVER : HITS_PER_KEY);
    for (StandbyFeed feed : standbys.getFeeds()) {
      if (!keys.isEmpty() && feed.isCurrent()) {
        replica.runtime().send(feed.getNode(), new Message.HotKeys(keys));
      }
    }
  }
}

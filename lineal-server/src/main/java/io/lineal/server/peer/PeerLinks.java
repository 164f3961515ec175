package io.lineal.server.peer;

import io.lineal.config.StorageNodeConfig;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.net.Shard;
import java.util.HashMap;
import java.util.Map;

/**
 * The outgoing links of one shard, to nodes that are named by their {@link PeerIds}. Only for that
 * shard's thread.
 */
public final class PeerLinks {
  private static final long MAX_LARGE_CALL_BYTES = 48 << 20;

  private record LinkKey(int site, int node, int targetShard, Transport.Lane lane) {}

  private final Map<LinkKey, PeerLink> links = new HashMap<>();
  private final Shard shard;
  private final PeerNetwork network;

  public PeerLinks(Shard shard, PeerNetwork network) {
    this.shard = shard;
    this.network = network;
  }

  /** Sends {@code frame} at the end of this pass, or drops it. */
  public void send(int node, Transport.Lane lane, PeerFrame frame) {
    StorageNodeConfig target = network.findNode(node);
    if (target != null) {
      send(target, lane, frame);
    }
  }

  /** Like the other {@code send}, for a {@code target} that the placement need not have. */
  public void send(StorageNodeConfig target, Transport.Lane lane, PeerFrame frame) {
    selectLink(target, lane, frame.partition()).send(frame);
  }

  /** See {@link Transport#hasCapacity}. A link with nothing unsent always has it. */
  public boolean hasCapacity(int node, Transport.Lane lane, int partition) {
    StorageNodeConfig target = network.findNode(node);
    if (target == null) {
      return true;
    }
    PeerLink link = selectLink(target, lane, partition);
    return !link.isHalfFull()
        && (lane != Transport.Lane.LARGE_CALL
            || link.getUnsentBytes() == 0
            || countUnsentBytes(lane) < MAX_LARGE_CALL_BYTES);
  }

  private long countUnsentBytes(Transport.Lane lane) {
    return links.entrySet().stream()
        .filter(entry -> entry.getKey().lane() == lane)
        .mapToLong(entry -> entry.getValue().getUnsentBytes())
        .sum();
  }

  /** Opens the link of {@code lane}, unless it is open. */
  public void connect(int node, Transport.Lane lane, int partition) {
    StorageNodeConfig target = network.findNode(node);
    if (target != null) {
      getLink(target, lane, partition).connect();
    }
  }

  /**
   * Returns the link of {@code lane}, or the {@code CONTROL} link while the {@code CALL} link
   * connects. The statuses that make a site reachable prove only that the {@code CONTROL} link is
   * up, and after a cut another link can take seconds longer.
   */
  private PeerLink selectLink(StorageNodeConfig target, Transport.Lane lane, int partition) {
    PeerLink link = getLink(target, lane, partition);
    if (lane != Transport.Lane.CALL || link.isEstablished()) {
      return link;
    }
    link.connect();
    return getLink(target, Transport.Lane.CONTROL, partition);
  }

  private PeerLink getLink(StorageNodeConfig target, Transport.Lane lane, int partition) {
    LinkKey key =
        new LinkKey(target.site(), target.id(), network.getTargetShard(target, partition), lane);
    PeerLink link = links.get(key);
    if (link == null) {
      link = new PeerLink(shard, network, target, key.targetShard(), lane);
      links.put(key, link);
    }
    link.setTarget(target);
    return link;
  }
}

package io.lineal.server.peer;

import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.net.Shard;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing links of one shard, to nodes that are named by their {@link PeerIds}. Only for that
 * shard's thread.
 */
public final class PeerLinks {
  private static final long MAX_LARGE_CALL_BYTES = 48 << 20;

  private record LinkKey(int site, int node, int targetShard, Transport.Lane lane) {}

  private final Map<LinkKey, PeerLink> links = new HashMap<>();

  /** Saves each message the lookups of its node and shard in {@link #routedPlacement}. */
  private final LongObjectMap<PeerLink> linksByRoute = new LongObjectHashMap<>();

  private @Nullable Placement routedPlacement;
  private final Shard shard;
  private final PeerNetwork network;

  public PeerLinks(Shard shard, PeerNetwork network) {
    this.shard = shard;
    this.network = network;
  }

  /** Sends {@code frame} at the end of this pass, or drops it. */
  public void send(int node, Transport.Lane lane, PeerFrame frame) {
    PeerLink link = findEstablishedLink(node, lane, frame.partition());
    if (link != null) {
      link.send(frame);
      return;
    }
    StorageNodeConfig target = network.findNode(node);
    if (target != null) {
      link = selectLink(target, lane, frame.partition());
      link.send(frame);
      if (link.getLane() == lane) {
        linksByRoute.put(encodeRoute(node, lane, frame.partition()), link);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal placement only empties the cache.
  private @Nullable PeerLink findEstablishedLink(int node, Transport.Lane lane, int partition) {
    Placement placement = network.getReceiver().getPlacement();
    if (placement != routedPlacement) {
      routedPlacement = placement;
      linksByRoute.clear();
    }
    PeerLink link = linksByRoute.get(encodeRoute(node, lane, partition));
    return link != null && link.isEstablished() ? link : null;
  }

  /** The map probes linearly from a key's hash code, so the bijective multiplication spreads it. */
  @SuppressWarnings("EnumOrdinal")
  private static long encodeRoute(int node, Transport.Lane lane, int partition) {
    long route = (long) node << Integer.SIZE | lane.ordinal() << Short.SIZE | (char) partition;
    return route * 0x9E3779B97F4A7C15L;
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

package io.lineal.server.peer;

import io.lineal.core.spi.Transport;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.net.Shard;
import java.util.HashMap;
import java.util.Map;

/** The outgoing links of one shard. Only for that shard's thread. */
public final class PeerLinks {
  private record LinkKey(int node, int targetShard, Transport.Lane lane) {}

  private final Map<LinkKey, PeerLink> links = new HashMap<>();
  private final Shard shard;
  private final PeerNetwork network;

  public PeerLinks(Shard shard, PeerNetwork network) {
    this.shard = shard;
    this.network = network;
  }

  /** Sends {@code frame} at the end of this pass, or drops it. */
  public void send(int node, Transport.Lane lane, PeerFrame frame) {
    getLink(node, lane, frame.partition()).send(frame);
  }

  /** Opens the link that {@link #send} would use, unless it is open. */
  public void connect(int node, Transport.Lane lane, int partition) {
    getLink(node, lane, partition).connect();
  }

  private PeerLink getLink(int node, Transport.Lane lane, int partition) {
    return links.computeIfAbsent(
        new LinkKey(node, network.getTargetShard(node, partition), lane), this::createLink);
  }

  private PeerLink createLink(LinkKey key) {
    return new PeerLink(shard, network, network.getNode(key.node()), key.targetShard(), key.lane());
  }
}

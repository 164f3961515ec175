package io.lineal.server.replica;

import io.lineal.core.spi.Transport;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.peer.PeerLinks;
import io.lineal.server.placement.SiteView;
import java.util.List;
import java.util.function.Supplier;

/** The {@link Transport} of one partition, on the links of its shard. */
record PartitionTransport(int partition, PeerLinks links, Supplier<SiteView> view)
    implements Transport {
  @Override
  public void send(int node, Lane lane, byte[] message) {
    links.send(node, lane, new PeerFrame(partition, message));
  }

  @Override
  public List<Integer> getReplicaNodes(int site) {
    return view.get().getReplicaNodes(site, partition);
  }
}

package io.lineal.server.replica;

import io.lineal.core.spi.Transport;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.server.peer.PeerLinks;
import io.lineal.server.placement.SiteMonitor;
import java.util.List;
import java.util.Set;

/** The {@link Transport} of one partition, on the links of its shard. */
record PartitionTransport(int partition, PeerLinks links, SiteMonitor monitor)
    implements Transport {
  @Override
  public void send(int node, Lane lane, byte[] message) {
    links.send(node, lane, new PeerFrame(partition, message));
  }

  @Override
  public boolean hasCapacity(int node, Lane lane) {
    return links.hasCapacity(node, lane, partition);
  }

  /**
   * Opens the links that a change of leader would need, here or at another site. Each one that is
   * opened only then adds a WAN round trip to the outage (journal/failover-gap.md).
   */
  void openLinks() {
    Topology topology = monitor.getView().topology();
    for (int site = 0; site < topology.siteNames().size(); site++) {
      if (site != topology.site()) {
        for (int node : getReplicaNodes(site)) {
          links.connect(node, Lane.CONTROL, partition);
          links.connect(node, Lane.STREAM, partition);
        }
      }
    }
  }

  @Override
  public List<Integer> getReplicaNodes(int site) {
    return monitor.getView().getReplicaNodes(site, partition);
  }

  @Override
  public boolean isSiteListed(int site) {
    return monitor.getListedSites().contains(site);
  }

  @Override
  public long getLeaderSilenceNanos() {
    return monitor.getLeaderSilenceNanos(partition);
  }

  @Override
  public boolean shouldReplaceLeader() {
    return monitor.shouldReplaceLeader(partition);
  }

  @Override
  public boolean shouldKeepLeadership() {
    return monitor.shouldKeepLeadership();
  }

  @Override
  public boolean isNodeSlow(int node) {
    Set<Integer> slowNodes = monitor.getView().health().slowNodes();
    return !slowNodes.isEmpty() && slowNodes.contains(node);
  }
}

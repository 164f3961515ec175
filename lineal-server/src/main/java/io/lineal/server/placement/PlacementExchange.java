package io.lineal.server.placement;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.net.Shard;
import io.lineal.server.peer.PeerLinks;
import io.lineal.server.peer.PeerNetwork;
import io.lineal.server.placement.NodeMessage.RemotePlacement;
import java.util.List;

/** N1: sends this site's placement to the other sites, and receives theirs. */
final class PlacementExchange {
  private final RemotePlacements received = new RemotePlacements();
  private final ClusterConfig config;
  private final int ownSite;
  private final Shard controlShard;
  private final PeerNetwork network;
  private final PeerLinks storedLinks;

  /** Separate, because a link follows one address for each node. */
  private final PeerLinks configuredLinks;

  PlacementExchange(ClusterConfig config, int ownSite, Shard controlShard, PeerNetwork network) {
    this.config = config;
    this.ownSite = ownSite;
    this.controlShard = controlShard;
    this.network = network;
    this.storedLinks = new PeerLinks(controlShard, network);
    this.configuredLinks = new PeerLinks(controlShard, network);
  }

  RemotePlacements getReceived() {
    return received;
  }

  /** May be called on any thread. */
  void handleMessage(int peerId, RemotePlacement message) {
    int site = message.placement().site();
    if (site == ownSite
        || site != network.getPeerIds().getSite(peerId)
        || message.placement().partitions().size() != config.partitionCount()) {
      throw new MalformedFrameException(
          "the placement is not that of another site of this cluster");
    }
    received.addOffer(message);
  }

  /**
   * Sends to every node of the other sites, so that each can tell whether this site is silent. A
   * silent site may have other addresses by now, so it also gets the message at the configured
   * ones.
   */
  void sendPlacement(Placement placement, SiteRank rank) {
    PeerFrame frame =
        new RemotePlacement(placement.getSite(ownSite).withQueueId(network.getQueueId()), rank)
            .toFrame();
    sendFrame(storedLinks, placement.listNodes(), frame);
    for (SiteConfig site : config.sites()) {
      if (SiteNames.hasSite(placement.siteNames(), site.id())
          && received.isSilent(placement, site.id())) {
        sendFrame(
            configuredLinks,
            site.storageNodes().stream().filter(node -> !isStored(node, placement)).toList(),
            frame);
      }
    }
  }

  private static boolean isStored(StorageNodeConfig node, Placement placement) {
    StorageNodeConfig stored = placement.findNode(node.site(), node.id());
    return stored != null && stored.getNativeAddress().equals(node.getNativeAddress());
  }

  private void sendFrame(PeerLinks links, List<StorageNodeConfig> nodes, PeerFrame frame) {
    controlShard.executeUnlessShutDown(
        () ->
            nodes.stream()
                .filter(node -> node.site() != ownSite)
                .forEach(node -> links.send(node, Transport.Lane.CONTROL, frame)));
  }
}

package io.lineal.server.peer;

import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * N5: the numbers by which a node's links and replicas name other nodes. Two sites that are cut off
 * from each other can add the same node ID, so the peer ID of another site's node includes that
 * site. Within {@code ownSite} it is the node ID.
 */
public record PeerIds(int ownSite) {
  private static final int SITE_STRIDE = StorageNodeConfig.MAX_ID + 1;

  public int getPeerId(int site, int nodeId) {
    return site == ownSite ? nodeId : (site + 1) * SITE_STRIDE + nodeId;
  }

  public int getSite(int peerId) {
    return peerId < SITE_STRIDE ? ownSite : peerId / SITE_STRIDE - 1;
  }

  @Nullable StorageNodeConfig findNode(Placement placement, int peerId) {
    return placement.findNode(getSite(peerId), peerId % SITE_STRIDE);
  }
}

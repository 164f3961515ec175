package io.lineal.queue;

import io.lineal.net.HostPort;
import io.lineal.net.LocalAddresses;
import io.lineal.security.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one queue node.
 *
 * @param nodeIndex this node's index in {@code nodes}
 * @param listenHost the host that the ports are bound to
 * @param maxFileAge the age at which a journal file is replaced, without its trimmed entries
 * @param tls the mutual TLS of every port, or null for plaintext
 */
public record QueueNodeSettings(
    SiteIdentity site,
    ConfiguredNodes nodes,
    int nodeIndex,
    String listenHost,
    Path dataDirectory,
    Duration maxFileAge,
    @Nullable NodeTls tls) {
  public QueueNodeSettings {
    int nodeCount = nodes.addresses().size();
    if (nodeCount == 2) {
      throw new IllegalArgumentException("a site needs 1, or at least 3, queue nodes, not 2");
    }
    if (nodeIndex < 0 || nodeIndex >= nodeCount) {
      throw new IllegalArgumentException(
          "nodeIndex " + nodeIndex + " is outside 0.." + (nodeCount - 1));
    }
  }

  /** Creates the settings of a node without TLS that listens on its advertised host. */
  public QueueNodeSettings(
      SiteIdentity site, List<QueueNodeAddress> nodes, int nodeIndex, Path dataDirectory) {
    this(site, ConfiguredNodes.createSingleGroup(nodes), nodeIndex, dataDirectory);
  }

  public QueueNodeSettings(
      SiteIdentity site, ConfiguredNodes nodes, int nodeIndex, Path dataDirectory) {
    this(
        site,
        nodes,
        nodeIndex,
        nodes.addresses().get(nodeIndex).host(),
        dataDirectory,
        Duration.ofDays(1),
        null);
  }

  /** Returns the address to bind for one of this node's ports. Blocks for a name lookup. */
  public InetSocketAddress getListenAddress(int port) throws IOException {
    return LocalAddresses.resolveListenAddress(new HostPort(listenHost, port));
  }

  /** Returns this node's address. */
  public QueueNodeAddress getAddress() {
    return nodes.addresses().get(nodeIndex);
  }
}

package io.lineal.queue;

import io.lineal.security.NodeTls;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one queue node.
 *
 * @param nodes the site's queue nodes, in the same order on every node of a new site. Afterwards
 *     the stored {@link QueueMembership} replaces them.
 * @param nodeIndex this node's index in {@code nodes}
 * @param tls the mutual TLS of every port, or null for plaintext
 */
public record QueueNodeSettings(
    List<QueueNodeAddress> nodes, int nodeIndex, Path dataDirectory, @Nullable NodeTls tls) {
  public QueueNodeSettings {
    nodes = List.copyOf(nodes);
    if (nodes.size() == 2) {
      throw new IllegalArgumentException("a site needs 1, or at least 3, queue nodes, not 2");
    }
    if (nodeIndex < 0 || nodeIndex >= nodes.size()) {
      throw new IllegalArgumentException(
          "nodeIndex " + nodeIndex + " is outside 0.." + (nodes.size() - 1));
    }
  }

  /** Creates the settings of a node without TLS. */
  public QueueNodeSettings(List<QueueNodeAddress> nodes, int nodeIndex, Path dataDirectory) {
    this(nodes, nodeIndex, dataDirectory, null);
  }

  /** Returns this node's address. */
  public QueueNodeAddress getAddress() {
    return nodes.get(nodeIndex);
  }
}

package io.lineal.queue;

import io.lineal.queue.MetadataEncoding.Decoder;
import io.lineal.security.NodeTls;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Polls queue nodes, and keeps one connection to each: a TLS handshake for every poll costs more
 * CPU than all other work of an idle node (journal/security.md). Methods block. Not thread-safe.
 */
public final class QueueNodePoller implements Closeable {
  private final @Nullable NodeTls tls;
  private final Map<QueueNodeAddress, RepairConnection> connections = new HashMap<>();

  public QueueNodePoller(@Nullable NodeTls tls) {
    this.tls = tls;
  }

  /** Returns the report of {@code node}, or nothing if it does not answer. */
  public Optional<QueueNodeHealth> fetchHealth(QueueNodeAddress node, SiteIdentity site) {
    try {
      return Optional.of(pollNode(node, site, RepairServer.HEALTH_REQUEST, QueueNodeHealth::read));
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  /** Like {@link #fetchHealth}. A node of the previous release does not answer. */
  public Optional<KeyUsage> fetchKeyUsage(QueueNodeAddress node, SiteIdentity site) {
    try {
      return Optional.of(pollNode(node, site, RepairServer.KEY_USAGE_REQUEST, KeyUsage::read));
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  PeerStatus fetchStatus(QueueNodeAddress node, SiteIdentity site) throws IOException {
    return pollNode(node, site, RepairServer.STATUS_REQUEST, PeerStatus::read);
  }

  /** Closes the connections to all nodes except {@code nodes}. */
  public void retainNodes(Collection<QueueNodeAddress> nodes) {
    connections.forEach(
        (node, connection) -> {
          if (!nodes.contains(node)) {
            connection.close();
          }
        });
    connections.keySet().retainAll(nodes);
  }

  @Override
  public void close() {
    retainNodes(List.of());
  }

  private <T> T pollNode(
      QueueNodeAddress node, SiteIdentity site, int requestType, Decoder<T> decoder)
      throws IOException {
    RepairConnection connection =
        new RepairClient(node, site, tls).sendPoll(requestType, connections.remove(node));
    try {
      T response = decoder.read(connection.getInput());
      connections.put(node, connection);
      return response;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }
}

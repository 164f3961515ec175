package io.lineal.server.client;

import io.lineal.protocol.wire.HelloFrame;
import io.lineal.security.Principal;
import io.lineal.server.net.FramedConnection;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** The client connections of one shard. */
public final class ClientConnections {
  private static final int CHECKS_PER_LIMIT = 4;
  private static final long MAX_RELAYED_BYTES = 16 << 20;

  final DecodedRequest.Pool requestPool = new DecodedRequest.Pool();

  private final Set<ClientConnection> connections = new HashSet<>();
  private final AtomicLong relayedBytes = new AtomicLong();
  private final Shard shard;
  private final NodeIdentity identity;
  private final ClientService service;
  private final long maxBufferedBytes;
  private long growthBytes;
  private boolean enforcing;

  public ClientConnections(
      Shard shard, NodeIdentity identity, ClientService service, long maxBufferedBytes) {
    this.shard = shard;
    this.identity = identity;
    this.service = service;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /** May be called on any thread. */
  public FramedConnection createConnection(HelloFrame hello, Principal principal) {
    return new ClientConnection(shard, identity, service, hello, principal, this);
  }

  /**
   * Sends the current topology to the connections that asked for it. May be called on any thread.
   */
  public void pushTopology() {
    shard.execute(() -> connections.forEach(ClientConnection::pushTopology));
  }

  void addConnection(ClientConnection connection) {
    connections.add(connection);
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
  }

  /**
   * Accounts for a request or a record on its way between two shards, until {@link
   * #releaseRelayedBytes}. Returns false if too many bytes are on their way. May be called on any
   * thread.
   */
  boolean tryReserveRelayedBytes(int bytes) {
    if (relayedBytes.get() > MAX_RELAYED_BYTES) {
      return false;
    }
    relayedBytes.addAndGet(bytes);
    return true;
  }

  void releaseRelayedBytes(int bytes) {
    relayedBytes.addAndGet(-bytes);
  }

  /**
   * Each connection's buffers are bounded, but many together could exhaust memory within one pass.
   * So growth triggers the check, not a timer.
   */
  void recordGrowth(ClientConnection source, int bytes) {
    growthBytes += bytes;
    if (growthBytes > maxBufferedBytes / CHECKS_PER_LIMIT && !enforcing) {
      enforcing = true;
      closeLargestConnections(source);
      enforcing = false;
      growthBytes = 0;
    }
  }

  /**
   * Returns true if the shard's client buffers are half full. Large replies are then refused, so
   * that no connection has to be closed for them.
   */
  boolean isHalfFull() {
    return countBufferedBytes() > maxBufferedBytes / 2;
  }

  private long countBufferedBytes() {
    return connections.stream().mapToLong(ClientConnection::getBufferedBytes).sum();
  }

  /** Spares {@code source}, which is in the middle of a change to its buffers. */
  private void closeLargestConnections(ClientConnection source) {
    long bufferedBytes = countBufferedBytes();
    if (bufferedBytes <= maxBufferedBytes) {
      return;
    }
    List<ClientConnection> candidates =
        connections.stream()
            .filter(connection -> connection != source)
            .sorted(Comparator.comparingLong(ClientConnection::getBufferedBytes).reversed())
            .toList();
    for (ClientConnection largest : candidates) {
      if (bufferedBytes <= maxBufferedBytes) {
        return;
      }
      bufferedBytes -= largest.getBufferedBytes();
      largest.closeWithError(
          "client buffers exceed " + maxBufferedBytes + " bytes, and this is the largest");
    }
  }
}

package io.lineal.server.client;

import io.lineal.security.Principal;
import io.lineal.server.net.FramedConnection;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/** The client connections of one shard. */
public final class ClientConnections {
  private static final long MAX_BUFFERED_BYTES = 256 << 20;
  private static final Duration MEMORY_CHECK_PERIOD = Duration.ofMillis(200);

  private final Set<ClientConnection> connections = new HashSet<>();
  private final Shard shard;
  private final NodeIdentity identity;
  private final ClientService service;

  public ClientConnections(Shard shard, NodeIdentity identity, ClientService service) {
    this.shard = shard;
    this.identity = identity;
    this.service = service;
    shard.runPeriodically(MEMORY_CHECK_PERIOD, this::enforceMemoryLimit);
  }

  /** May be called on any thread. */
  public FramedConnection createConnection(Principal principal) {
    return new ClientConnection(shard, identity, service, principal, connections);
  }

  /**
   * Sends the current topology to the connections that asked for it. May be called on any thread.
   */
  public void pushTopology() {
    shard.execute(() -> connections.forEach(ClientConnection::pushTopology));
  }

  /** Each connection's buffers are bounded, but many slow readers together could exhaust memory. */
  private void enforceMemoryLimit() {
    long bufferedBytes = connections.stream().mapToLong(ClientConnection::getBufferedBytes).sum();
    while (bufferedBytes > MAX_BUFFERED_BYTES) {
      ClientConnection largest =
          Collections.max(
              connections, Comparator.comparingLong(ClientConnection::getBufferedBytes));
      bufferedBytes -= largest.getBufferedBytes();
      largest.closeWithError(
          "client buffers exceed " + MAX_BUFFERED_BYTES + " bytes, and this is the largest");
    }
  }
}

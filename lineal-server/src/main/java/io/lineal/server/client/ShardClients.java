package io.lineal.server.client;

import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.server.net.Shard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clients with which the front ends read from other nodes. Each runs on a shard, which saves
 * two changes of thread for a connection of that shard (journal/frontend-read-path.md). It connects
 * at its first use.
 */
public final class ShardClients implements AutoCloseable {
  /** A node's connections grow with the square of its shards. */
  private static final int MAX_SHARD_COUNT = 8;

  private final LinealClient sharedClient;
  private final Supplier<ClientBuilder> builders;
  private final List<ShardClient> clients;

  /** {@code sharedClient} serves other threads, and a shard until its own client has connected. */
  public ShardClients(
      List<Shard> shards, LinealClient sharedClient, Supplier<ClientBuilder> builders) {
    this.sharedClient = sharedClient;
    this.builders = builders;
    this.clients =
        shards.size() > MAX_SHARD_COUNT
            ? List.of()
            : shards.stream().map(ShardClient::new).toList();
  }

  /** Returns the client for the current thread. */
  public LinealClient selectClient() {
    for (ShardClient client : clients) {
      if (client.shard.inEventLoop()) {
        return client.getClient();
      }
    }
    return sharedClient;
  }

  /** Does not wait, because a shard may be blocked. */
  @Override
  public void close() {
    clients.forEach(client -> client.shard.executeUnlessShutDown(client::close));
  }

  /** Confined to its shard. */
  private final class ShardClient {
    final Shard shard;
    private @Nullable CompletableFuture<LinealClient> connection;
    private boolean closed;

    ShardClient(Shard shard) {
      this.shard = shard;
    }

    LinealClient getClient() {
      if (closed) {
        return sharedClient;
      }
      if (connection == null || connection.isCompletedExceptionally()) {
        connection = builders.get().ioThread(shard).connectAsync();
      }
      return connection.state() == Future.State.SUCCESS ? connection.resultNow() : sharedClient;
    }

    void close() {
      closed = true;
      if (connection != null) {
        var _ = connection.thenAccept(LinealClient::close);
      }
    }
  }
}

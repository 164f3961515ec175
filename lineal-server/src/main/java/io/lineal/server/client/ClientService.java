package io.lineal.server.client;

import io.lineal.protocol.wire.Topology;
import io.lineal.server.replica.ReplicaRunner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a client connection needs from its node. Thread-safe. */
public interface ClientService {
  /**
   * Returns this node's running replica of the partition that holds {@code slot}, if it has one.
   */
  @Nullable ReplicaRunner findReplica(int slot);

  Topology getTopology();

  CompletableFuture<String> collectStatusJson();
}

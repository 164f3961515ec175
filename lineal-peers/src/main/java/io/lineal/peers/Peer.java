package io.lineal.peers;

import io.lineal.client.VersionedRecord;
import io.lineal.config.Address;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Another store. Each partition has one server at every site, and the primary of partition {@code
 * p} is at site {@code p}.
 */
public interface Peer extends AutoCloseable {
  Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  int getPartitionCount();

  /** Returns true if each primary has another replica at its own site. */
  default boolean hasStandbys() {
    return false;
  }

  int getPartition(Key key);

  /** Starts the servers, and returns when every primary accepts writes. */
  void startServers(Deployment deployment) throws IOException, InterruptedException;

  /** Connects to a server of {@code partition}. Futures complete on {@code eventLoop}. */
  ServerClient connect(Address address, int partition, EventLoop eventLoop);

  /** Returns a value that two servers of a partition share if they applied the same writes. */
  long fetchReplicationOffset(StorageNodeConfig server);

  void scanRecords(StorageNodeConfig server, int partition, Consumer<VersionedRecord> consumer);

  @Override
  void close();
}

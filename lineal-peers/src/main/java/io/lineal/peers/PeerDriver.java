package io.lineal.peers;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.ReplicaScanner;
import io.lineal.bench.driver.ResourceSample;
import io.lineal.client.VersionedRecord;
import io.lineal.config.Address;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Presents a running peer to the benchmark. */
record PeerDriver(Peer peer, Deployment deployment) implements Driver {
  /** The adapters cost more CPU for a request than the Java client. */
  private static final double RATE_PER_THREAD = 60_000;

  private record Replica(Peer peer, StorageNodeConfig server, int partition)
      implements ReplicaScanner {
    @Override
    public String getName() {
      return server.name();
    }

    @Override
    public void scanRecords(Consumer<VersionedRecord> consumer) {
      peer.scanRecords(server, partition, consumer);
    }
  }

  @Override
  public int getSiteCount() {
    return deployment.getConfig().sites().size();
  }

  @Override
  public Duration getRoundTrip(int firstSite, int secondSite) {
    return deployment.getConfig().getRoundTrip(firstSite, secondSite);
  }

  @Override
  public Duration getTimeout() {
    return Peer.REQUEST_TIMEOUT;
  }

  @Override
  public int getPartitionCount() {
    return peer.getPartitionCount();
  }

  @Override
  public int getPartition(Key key) {
    return peer.getPartition(key);
  }

  @Override
  public int getInsertSite(Key key) {
    return getPartition(key);
  }

  @Override
  public boolean hasFixedMasters() {
    return true;
  }

  @Override
  public double getRatePerThread() {
    return RATE_PER_THREAD;
  }

  @Override
  public Connection connect(int site) {
    return connectGroup(site, 1).getFirst();
  }

  @Override
  public List<Connection> connectGroup(int site, int count) {
    EventLoop eventLoop = EventLoops.createEventLoop();
    return Stream.generate(() -> openConnection(site, eventLoop)).limit(count).toList();
  }

  @Override
  public List<ReplicaScanner> getReplicas(int partition) {
    return deployment.listCopies(partition).stream()
        .<ReplicaScanner>map(server -> new Replica(peer, server, partition))
        .toList();
  }

  @Override
  public boolean isConverged() {
    return IntStream.range(0, getPartitionCount())
        .mapToObj(deployment::listCopies)
        .allMatch(
            servers -> servers.stream().map(peer::fetchReplicationOffset).distinct().count() == 1);
  }

  /** The primaries are fixed: no server can be promoted. */
  @Override
  public long getFailoverCount() {
    return 0;
  }

  @Override
  public Optional<ResourceSample> sampleResources() throws IOException {
    return Optional.of(deployment.sampleResources());
  }

  @Override
  public void close() {
    peer.close();
  }

  private Connection openConnection(int site, EventLoop eventLoop) {
    List<ServerClient> localServers = new ArrayList<>();
    List<ServerClient> primaries = new ArrayList<>();
    for (int partition = 0; partition < getPartitionCount(); partition++) {
      Address localAddress = deployment.getServers(partition).get(site).getNativeAddress();
      Address primaryAddress = deployment.getRoute(site, deployment.getPrimary(partition));
      ServerClient local = peer.connect(localAddress, partition, eventLoop);
      localServers.add(local);
      primaries.add(partition == site ? local : peer.connect(primaryAddress, partition, eventLoop));
    }
    return new PeerConnection(eventLoop, peer::getPartition, localServers, primaries);
  }
}

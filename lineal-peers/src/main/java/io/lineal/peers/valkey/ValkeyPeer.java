package io.lineal.peers.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.UserHomes;
import io.lineal.bench.workload.Workload;
import io.lineal.client.VersionedRecord;
import io.lineal.config.Address;
import io.lineal.config.StorageNodeConfig;
import io.lineal.peers.Deployment;
import io.lineal.peers.EventLoops;
import io.lineal.peers.Peer;
import io.lineal.peers.ServerClient;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Valkey, sharded by the application: every site has a primary for the users who first lived there,
 * and an asynchronous replica of each other site's primary.
 */
public final class ValkeyPeer implements Peer {
  private static final int SCAN_PAGE_KEY_COUNT = 1000;

  /** The reasons are in docs/peers.md. */
  private static final List<String> SETTINGS =
      List.of(
          "--appendonly", "yes",
          "--save", "",
          "--auto-aof-rewrite-percentage", "0",
          "--hash-max-listpack-value", "1024",
          "--latency-tracking", "no",
          "--repl-diskless-sync-delay", "0");

  private final EventLoop adminLoop = EventLoops.createEventLoop();
  private final Workload workload;
  private final KeySpace keySpace;
  private final UserHomes firstHomes;
  private byte[] scriptDigest = Bytes.EMPTY;

  public ValkeyPeer(Workload workload) {
    this.workload = workload;
    keySpace = new KeySpace(workload.record());
    firstHomes = new UserHomes(workload);
  }

  @Override
  public int getPartitionCount() {
    return workload.getSiteCount();
  }

  @Override
  public int getPartition(Key key) {
    long keyId = keySpace.parseKeyId(key);
    return keyId >= 0 && keyId < workload.recordCount()
        ? firstHomes.getHome((int) keyId)
        : key.getSlot() % getPartitionCount();
  }

  @Override
  public void startServers(Deployment deployment) throws IOException, InterruptedException {
    for (int partition = 0; partition < getPartitionCount(); partition++) {
      StorageNodeConfig primary = deployment.getPrimary(partition);
      deployment.startServer(primary, createCommand(primary, "--appendfsync", "always"));
      scriptDigest = (byte[]) runCommand(primary, "SCRIPT", "LOAD", readScript());
      for (StorageNodeConfig replica : deployment.getServers(partition)) {
        if (replica.site() != primary.site()) {
          deployment.startServer(replica, createCommand(replica, "--appendfsync", "everysec"));
          Address route = deployment.getRoute(replica.site(), primary);
          runCommand(replica, "REPLICAOF", route.host(), route.port());
        }
      }
    }
  }

  @Override
  public ServerClient connect(Address address, int partition, EventLoop eventLoop) {
    return new ValkeyClient(new RespConnection(address, eventLoop), scriptDigest, partition);
  }

  /** Returns -1 for a replica that is not connected to its primary. */
  @Override
  public long fetchReplicationOffset(StorageNodeConfig server) {
    String info = new String((byte[]) runCommand(server, "INFO", "replication"), UTF_8);
    String prefix = "master_repl_offset:";
    String line = info.lines().filter(text -> text.startsWith(prefix)).findFirst().orElseThrow();
    return info.contains("master_link_status:down")
        ? -1
        : Long.parseLong(line.substring(prefix.length()));
  }

  /** SCAN repeats a key only while a table shrinks, and tombstones prevent that. */
  @Override
  public void scanRecords(
      StorageNodeConfig server, int partition, Consumer<VersionedRecord> consumer) {
    try (ServerClient client = connect(server.getNativeAddress(), partition, adminLoop)) {
      String cursor = "0";
      do {
        List<?> page = (List<?>) runCommand(server, "SCAN", cursor, "COUNT", SCAN_PAGE_KEY_COUNT);
        cursor = new String((byte[]) page.get(0), UTF_8);
        List<Key> keys =
            ((List<?>) page.get(1)).stream().map(key -> Key.wrap((byte[]) key)).toList();
        awaitReply(() -> client.readRecords(keys)).forEach(consumer);
      } while (!cursor.equals("0"));
    }
  }

  @Override
  public void close() {
    adminLoop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static ProcessBuilder createCommand(StorageNodeConfig server, String... settings) {
    List<String> command = new ArrayList<>();
    command.addAll(List.of("valkey-server", "--bind", server.host()));
    command.addAll(List.of("--port", Integer.toString(server.nativePort())));
    command.addAll(SETTINGS);
    command.addAll(List.of(settings));
    return new ProcessBuilder(command);
  }

  private static String readScript() throws IOException {
    try (InputStream script = requireNonNull(ValkeyPeer.class.getResourceAsStream("write.lua"))) {
      return new String(script.readAllBytes(), UTF_8);
    }
  }

  private Object runCommand(StorageNodeConfig server, Object... arguments) {
    try (RespConnection connection = new RespConnection(server.getNativeAddress(), adminLoop)) {
      return awaitReply(
          () -> connection.sendCommand(Stream.of(arguments).map(Resp::encodeText).toList()));
    }
  }

  private <T> T awaitReply(Supplier<CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(Supplier::get, adminLoop)
        .join();
  }
}

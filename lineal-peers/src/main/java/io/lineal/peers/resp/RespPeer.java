package io.lineal.peers.resp;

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
import io.lineal.peers.resp.RespServer.Role;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Valkey or Kvrocks, sharded by the application: every site has a primary for the users who first
 * lived there, a standby of it, and an asynchronous replica of each other site's primary.
 */
public final class RespPeer implements Peer {
  private static final int SCAN_PAGE_KEY_COUNT = 1000;
  private static final int WRITE_CONNECTION_COUNT = 8;

  private final EventLoop adminLoop = EventLoops.createEventLoop();
  private final Workload workload;
  private final RespServer program;
  private final RecordLayout layout;
  private final List<String> extraArguments;
  private final KeySpace keySpace;
  private final UserHomes firstHomes;
  private byte[] scriptDigest = Bytes.EMPTY;

  /** {@code extraArguments} end the command line of every server. */
  public RespPeer(
      Workload workload, RespServer program, RecordLayout layout, List<String> extraArguments) {
    this.workload = workload;
    this.program = program;
    this.layout = layout;
    this.extraArguments = extraArguments;
    keySpace = new KeySpace(workload.record());
    firstHomes = new UserHomes(workload);
  }

  @Override
  public boolean hasStandbys() {
    return true;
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
      deployment.startServer(primary, createCommand(primary, Role.PRIMARY));
      scriptDigest = (byte[]) runCommand(primary, "SCRIPT", "LOAD", createScript());
      for (StorageNodeConfig replica : deployment.listCopies(partition)) {
        if (!replica.equals(primary)) {
          Role role = replica.site() == primary.site() ? Role.STANDBY : Role.REMOTE_REPLICA;
          deployment.startServer(replica, createCommand(replica, role));
          Address route = deployment.getRoute(replica.site(), primary);
          runCommand(replica, "SLAVEOF", route.host(), route.port());
        }
      }
    }
  }

  @Override
  public ServerClient connect(Address address, int partition, EventLoop eventLoop) {
    List<byte[]> waitCommand =
        Stream.concat(program.getWaitCommand().stream(), Stream.of(REQUEST_TIMEOUT.toMillis()))
            .map(Resp::encodeText)
            .toList();
    return new RespClient(
        openConnections(address, eventLoop, program.getReadConnectionCount()),
        new WriteBatcher(
            openConnections(address, eventLoop, WRITE_CONNECTION_COUNT), waitCommand, eventLoop),
        layout,
        scriptDigest,
        partition);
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
    EventLoop eventLoop = EventLoops.createEventLoop();
    try (ServerClient client = connect(server.getNativeAddress(), partition, eventLoop)) {
      String cursor = "0";
      do {
        List<?> page = (List<?>) runCommand(server, "SCAN", cursor, "COUNT", SCAN_PAGE_KEY_COUNT);
        cursor = new String((byte[]) page.get(0), UTF_8);
        List<Key> keys =
            ((List<?>) page.get(1)).stream().map(key -> Key.wrap((byte[]) key)).toList();
        awaitReply(eventLoop, () -> client.readRecords(keys)).forEach(consumer);
      } while (!cursor.equals("0"));
    } finally {
      EventLoops.stopEventLoop(eventLoop);
    }
  }

  @Override
  public void close() {
    EventLoops.stopEventLoop(adminLoop);
  }

  private static List<RespConnection> openConnections(
      Address address, EventLoop eventLoop, int count) {
    return Stream.generate(() -> new RespConnection(address, eventLoop)).limit(count).toList();
  }

  private ProcessBuilder createCommand(StorageNodeConfig server, Role role) {
    List<String> command = new ArrayList<>(program.createCommand(role));
    command.addAll(
        List.of("--bind", server.host(), "--port", Integer.toString(server.nativePort())));
    command.addAll(extraArguments);
    return new ProcessBuilder(command);
  }

  private String createScript() throws IOException {
    return "local USE_SETRANGE = %s%n".formatted(program.hasPartialWrites())
        + readScript(layout.name().toLowerCase(Locale.ROOT) + ".lua")
        + readScript("write.lua");
  }

  private static String readScript(String name) throws IOException {
    try (InputStream script = requireNonNull(RespPeer.class.getResourceAsStream(name))) {
      return new String(script.readAllBytes(), UTF_8);
    }
  }

  private Object runCommand(StorageNodeConfig server, Object... arguments) {
    try (RespConnection connection = new RespConnection(server.getNativeAddress(), adminLoop)) {
      return awaitReply(
          adminLoop,
          () -> connection.sendCommand(Stream.of(arguments).map(Resp::encodeText).toList()));
    }
  }

  private static <T> T awaitReply(EventLoop eventLoop, Supplier<CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(Supplier::get, eventLoop)
        .join();
  }
}

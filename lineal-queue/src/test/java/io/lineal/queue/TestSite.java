package io.lineal.queue;

import static org.awaitility.Awaitility.await;

import io.lineal.config.QueueNodeConfig;
import io.lineal.encryption.Keyring;
import io.lineal.net.HostResolver;
import io.lineal.queue.journal.Inventory.EntryRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The queue nodes of one site, embedded in the test's process, and their clients. */
class TestSite implements AutoCloseable {
  static final ClusterIdentity IDENTITY = new ClusterIdentity("test", List.of("a", "b"), "a", 4);
  static final SiteIdentity SITE = new SiteIdentity("test", "a");
  static final String HOST = "127.0.0.1";
  static final InetAddress LOOPBACK = InetAddress.ofLiteral(HOST);

  // Below the ranges of local clusters, which the tests of other modules start meanwhile.
  private static final int FIRST_PORT = 3_000;
  private static final int PORT_COUNT = 900;

  private static final AtomicInteger PORT_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private final Path directory;
  private final List<QueueNodeAddress> addresses = new ArrayList<>();
  private final List<Integer> groups = new ArrayList<>();
  private final Map<Integer, QueueNode> nodes = new HashMap<>();
  private final List<QueueClient> clients = new ArrayList<>();
  private final TaskQueue owner = new TaskQueue();
  private Keyring keyring = Keyring.createEmpty();

  TestSite(Path directory, int nodeCount) {
    this.directory = directory;
    for (int index = 0; index < nodeCount; index++) {
      var _ = addAddress();
    }
  }

  /** Lists one more node for those that start from now on. */
  final QueueNodeAddress addAddress() {
    return addAddress(QueueNodeConfig.DEFAULT_GROUP);
  }

  final QueueNodeAddress addAddress(int group) {
    groups.add(group);
    addresses.add(
        new QueueNodeAddress(HOST, findPort(), findPort(), findPort(), findPort(), findPort()));
    return addresses.getLast();
  }

  /** Stays below the ephemeral range, where a client's socket could take a stopped node's port. */
  private static int findPort() {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + PORT_INDEX.getAndIncrement() % PORT_COUNT;
      try (ServerSocket socket = new ServerSocket(port, 1, LOOPBACK)) {
        return socket.getLocalPort();
      } catch (IOException inUse) {
        // The next port is tried.
      }
    }
    throw new AssertionError("no port from " + FIRST_PORT + " is free");
  }

  List<QueueNodeAddress> getAddresses() {
    return addresses;
  }

  ConfiguredNodes getConfiguredNodes() {
    return new ConfiguredNodes(addresses, groups);
  }

  Path getDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  TaskQueue getOwner() {
    return owner;
  }

  QueueNode getNode(int index) {
    return Objects.requireNonNull(nodes.get(index));
  }

  void startNode(int index) throws IOException {
    nodes.put(
        index,
        QueueNode.start(
            new QueueNodeSettings(SITE, getConfiguredNodes(), index, getDirectory(index))));
  }

  void stopNode(int index) {
    QueueNode node = nodes.remove(index);
    if (node != null) {
      node.close();
    }
  }

  /** Starts the nodes and waits until they are ready. */
  void start(int... indexes) throws IOException {
    for (int index : indexes) {
      startNode(index);
    }
    awaitReady(indexes);
  }

  void startAll() throws IOException {
    start(IntStream.range(0, addresses.size()).toArray());
  }

  void stopAll() {
    IntStream.range(0, addresses.size()).forEach(this::stopNode);
  }

  boolean isReady(int index) {
    return QueueNode.isReady(addresses.get(index), SITE, null);
  }

  void awaitReady(int... indexes) {
    await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(TaskQueue.TIMEOUT)
        .until(() -> IntStream.of(indexes).allMatch(this::isReady));
  }

  /**
   * Waits until every node has committed a new ZooKeeper session. Unlike {@link #awaitReady}, this
   * does not take the word of a node that was frozen and has yet to notice that it lost its quorum.
   */
  void awaitQuorumOfAll() {
    awaitQuorum(IntStream.range(0, addresses.size()).toArray());
  }

  /** Like {@link #awaitQuorumOfAll}, for the nodes at {@code indexes}. */
  void awaitQuorum(int... indexes) {
    for (int index : indexes) {
      QueueNodeAddress address = addresses.get(index);
      await()
          .pollDelay(Duration.ZERO)
          .atMost(TaskQueue.TIMEOUT)
          .ignoreException(IOException.class)
          .until(
              () -> {
                try (MetadataStore metadata = new MetadataStore(List.of(address), SITE, null)) {
                  return metadata
                      .read(SiteRecord.PATH, new Deadline("a read", Duration.ofSeconds(3)))
                      .isPresent();
                }
              });
    }
  }

  PeerStatus fetchStatus(int index) throws IOException {
    return new RepairClient(addresses.get(index), SITE, null).fetchStatus();
  }

  /** Waits until every node stores the same entries. */
  void awaitRepair() {
    await()
        .pollInterval(Duration.ofMillis(50))
        .atMost(TaskQueue.TIMEOUT)
        .until(
            () -> {
              Set<List<EntryRange>> distinctEntries = new HashSet<>();
              for (int index = 0; index < addresses.size(); index++) {
                distinctEntries.add(fetchStatus(index).inventory().entries());
              }
              return distinctEntries.size() == 1;
            });
  }

  /** Sets the keys of the clients that are created from now on. */
  void setKeyring(Keyring newKeyring) {
    keyring = newKeyring;
  }

  QueueClient createClient() throws IOException {
    return createClient(HostResolver.SYSTEM);
  }

  private QueueClient createClient(HostResolver resolver) throws IOException {
    clients.add(new QueueClient(SITE, getConfiguredNodes(), null, keyring, resolver));
    return clients.getLast();
  }

  /** Retries as a storage node does, because cold JVMs can miss the timeout of one attempt. */
  QueueClient joinClient() throws IOException {
    return joinClient(HostResolver.SYSTEM);
  }

  QueueClient joinClient(HostResolver resolver) throws IOException {
    QueueClient client = createClient(resolver);
    await()
        .atMost(TaskQueue.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() -> client.joinCluster(IDENTITY, null));
    return client;
  }

  BlockingWriter open(QueueClient client, int partition) {
    return BlockingWriter.open(owner, client.getLog(partition, owner), Long.MAX_VALUE);
  }

  /** Repeats an attempt that met a ZooKeeper election, as a standby does. */
  BlockingWriter openWithRetry(QueueClient client, int partition) {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(3))
        .ignoreException(CompletionException.class)
        .until(() -> open(client, partition), _ -> true);
  }

  @Override
  public void close() {
    clients.forEach(QueueClient::close);
    stopAll();
  }
}

package io.lineal.cli;

import static io.lineal.cli.SecuredCluster.connectPlain;
import static io.lineal.cli.SecuredCluster.exchangeText;
import static io.lineal.cli.SecuredCluster.startTls;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.net.HostResolver;
import io.lineal.protocol.Key;
import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.protocol.wire.PongFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.TopologyRequestFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.LedgerMessageCodec;
import io.lineal.queue.ledger.Network;
import io.lineal.queue.net.Channels;
import io.lineal.queue.net.LedgerServer;
import io.lineal.queue.net.SocketNetwork;
import io.lineal.security.CertificateAuthority;
import io.lineal.security.Credential;
import io.lineal.security.NodeTls;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.SecurityDirectory;
import io.lineal.server.net.NodeIdentity;
import io.lineal.status.NodeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every port serves a node's certificate and no other, also after the CA has been replaced. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class SecuredPortsTest {
  enum Port {
    PEER,
    NATIVE,
    HTTP,
    BOOKIE,
    ZOOKEEPER,
    QUORUM,
    ELECTION,
    REPAIR
  }

  private final SecuredCluster secured = new SecuredCluster(1, 2, 3);
  private final QueueNodeConfig queueNode = secured.getSite().queueNodes().getFirst();

  SecuredPortsTest() throws IOException {}

  @AfterAll
  void closeCluster() throws IOException {
    secured.close();
  }

  @ParameterizedTest
  @EnumSource(Port.class)
  void refusesMissingForeignAndExpiredCertificates(Port port) throws IOException {
    CertificateAuthority authority = secured.readAuthority();
    // With the same name, the client offers its certificate, and the signature must be checked.
    CertificateAuthority foreign =
        CertificateAuthority.create(
            authority.credential().certificate().getSubjectX500Principal(),
            Instant.now().plusSeconds(3600));

    assertThat(isServed(port, null)).as("missing").isFalse();
    assertThat(isServed(port, issueCredential(foreign, 3600))).as("foreign").isFalse();
    assertThat(isServed(port, issueCredential(authority, -60))).as("expired").isFalse();
    assertThat(isServed(port, issueCredential(authority, 3600))).as("valid").isTrue();
  }

  @Test
  void bookieRefusesAClientThatSkipsTls() throws IOException {
    try (Socket socket = connectPlain(queueNode.bookiePort())) {
      assertThat(isHelloAnswered(socket)).isFalse();
    }
  }

  /** Each connection sends a TLS record of 16 KiB byte by byte, so that no read times out. */
  @Test
  void slowHandshakesDoNotExcludeANodeFromTheRepairPort() throws IOException {
    List<Socket> sockets = new CopyOnWriteArrayList<>();
    try (ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          sender.scheduleWithFixedDelay(
              () -> sockets.forEach(SecuredPortsTest::trySendByte), 0, 100, TimeUnit.MILLISECONDS);
      while (sockets.size() < 140) {
        Socket socket = connectPlain(queueNode.repairPort());
        socket.getOutputStream().write(HexFormat.of().parseHex("1603034000"));
        sockets.add(socket);
      }
      Credential credential = issueCredential(secured.readAuthority(), 3600);

      await().atMost(SecuredCluster.TIMEOUT).until(() -> isServed(Port.REPAIR, credential));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static void trySendByte(Socket socket) {
    try {
      socket.getOutputStream().write(0);
    } catch (IOException _) {
      // The node has closed the connection in favour of a newer one.
    }
  }

  /** The handshake's timeout would close the second connection together with the first. */
  @Test
  void bookieClosesItsOldestHandshakeBeyondTheLimit() throws IOException {
    SSLContext context = secured.createContext(issueCredential(secured.readAuthority(), 3600));
    await()
        .atMost(SecuredCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              List<Socket> sockets = new ArrayList<>();
              try {
                while (sockets.size() <= LedgerServer.MAX_HANDSHAKE_COUNT) {
                  sockets.add(connectPlain(queueNode.bookiePort()));
                }
                sockets.getFirst().getInputStream().readAllBytes();
                return isHelloAnswered(startTls(context, sockets.get(1)));
              } finally {
                for (Socket socket : sockets) {
                  socket.close();
                }
              }
            });
  }

  /** The attempt is repeated, because on a busy machine a timeout can close the first socket. */
  @Test
  @ExpectedToFail(
      value = "Bug 97: ZooKeeper's ports have no limit on connections without a credential",
      withExceptions = AssertionError.class)
  void zooKeeperClosesItsOldestHandshakeBeyondTheLimit() throws IOException {
    SSLContext context = secured.createContext(issueCredential(secured.readAuthority(), 3600));
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(isOldestZooKeeperHandshakeServed(context)).isFalse();
    }
  }

  private boolean isOldestZooKeeperHandshakeServed(SSLContext context) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= LedgerServer.MAX_HANDSHAKE_COUNT) {
        sockets.add(connectPlain(queueNode.zookeeperPort()));
      }
      // This answer shows that ZooKeeper has accepted the earlier connections.
      var _ = exchangeText(context, queueNode.zookeeperPort(), "srvr");
      try (Socket oldest = startTls(context, sockets.getFirst())) {
        oldest.getOutputStream().write("srvr".getBytes(StandardCharsets.US_ASCII));
        return oldest.getInputStream().read() >= 0;
      }
    } catch (IOException _) {
      return false;
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void refusesANodeCertificateThatWasReplaced() throws IOException {
    StorageNodeConfig node = secured.getNode();
    SSLContext replaced = new NodeTls(secured.getSecurityDirectory(), node.name()).getContext();
    long reloadCount = countReloads(node);
    secured.runCommand("certs", "renew", node.name()).assertSuccess();
    await().atMost(SecuredCluster.TIMEOUT).until(() -> countReloads(node) > reloadCount);
    runRevocation("--keep-current", node.name());

    assertThatThrownBy(() -> sendHello(replaced, new HelloFrame(0, 1, getClusterIdentity())))
        .isInstanceOf(IOException.class);
    secured.getCluster().waitUntilReady(SecuredCluster.TIMEOUT);
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      writeRecords(client);
    }
  }

  @Test
  void everyPortRefusesARevokedCertificate() throws IOException {
    Credential revoked = issueNodeCredential("revoked");
    runRevocation("revoked");

    for (Port port : Port.values()) {
      assertThat(isServed(port, revoked)).as("revoked at %s", port).isFalse();
    }
    secured.waitForAuditLine("'address':'127.0.0.1'", "'revoked_certificate'", "CN=revoked,");
  }

  /**
   * An older connection with a valid certificate shows that no timeout has closed the revoked one.
   * If one has closed both, the attempt is repeated. The quorum and election ports have shorter
   * timeouts than a reload, and are in the next test.
   */
  @Test
  void revocationClosesOpenConnections() throws IOException {
    StorageNodeConfig node = secured.getNode();
    Set<Integer> remainingPorts =
        new HashSet<>(
            List.of(
                node.nativePort(),
                node.httpPort(),
                node.respPort(),
                queueNode.bookiePort(),
                queueNode.zookeeperPort(),
                queueNode.repairPort()));
    SSLContext valid = secured.createContext(issueCredential(secured.readAuthority(), 3600));
    for (int attempt = 0; attempt < 5 && !remainingPorts.isEmpty(); attempt++) {
      String name = "leaked-" + attempt;
      SSLContext leaked = secured.createContext(issueNodeCredential(name));
      try (Closer sockets = Closer.create()) {
        Map<Integer, List<SSLSocket>> pairs = new HashMap<>();
        for (int port : remainingPorts) {
          List<SSLSocket> pair = new ArrayList<>();
          for (SSLContext context : List.of(valid, leaked)) {
            pair.add(sockets.register(startTls(context, connectPlain(port))));
            pair.getLast().startHandshake();
            // A health request and a hello each raise a short initial timeout.
            if (port == queueNode.repairPort()) {
              pair.getLast().getOutputStream().write(new byte[] {2, 1});
            } else if (port == node.nativePort()) {
              sendFrame(pair.getLast(), HelloFrame.forClient(0));
            }
          }
          pairs.put(port, pair);
        }
        runRevocation(name);
        remainingPorts.removeIf(
            port ->
                isClosed(requireNonNull(pairs.get(port)).getLast(), /* timeoutMillis= */ 5000)
                    && !isClosed(requireNonNull(pairs.get(port)).getFirst(), 50));
      }
    }

    assertThat(remainingPorts).as("ports of %s and %s", node, queueNode).isEmpty();
  }

  /** A node does not close its own connections, so only its peers can have ended its terms. */
  @Test
  void siteReplacesRevokedLeadersUntilTheyAreRenewed() throws IOException {
    QueueNodeConfig leader = waitForZooKeeperLeader();
    StorageNodeConfig storageNode = secured.getSite().storageNodes().getLast();
    try {
      runRevocation(leader.name(), storageNode.name());

      assertThat(waitForZooKeeperLeader()).isNotEqualTo(leader);
      assertThat(secured.runCommand("certs", "list").output())
          .containsPattern(leader.name() + " +revoked");
      await()
          .atMost(SecuredCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                try (LinealClient client =
                    secured.createBuilder(secured.readAdminToken()).connect()) {
                  writeRecords(client);
                  assertThat(
                          NodeStatus.parseJson(
                                  client.getAdmin().getNodeStatusAsync(storageNode.id()).join())
                              .ready())
                      .isFalse();
                }
              });
    } finally {
      secured.runCommand("certs", "create").assertSuccess();
      secured.getCluster().waitUntilReady(SecuredCluster.TIMEOUT);
    }
  }

  private QueueNodeConfig waitForZooKeeperLeader() {
    String name =
        await()
            .atMost(SecuredCluster.TIMEOUT)
            .until(() -> secured.getCluster().findZooKeeperLeader(0), Optional::isPresent)
            .orElseThrow();
    return (QueueNodeConfig) secured.getCluster().getConfig().getNode(name);
  }

  private static boolean isClosed(Socket socket, int timeoutMillis) {
    try {
      socket.setSoTimeout(timeoutMillis);
      socket.getInputStream().readAllBytes();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  /** Also creates a file for {@code name}, without which {@code certs revoke} refuses the name. */
  private Credential issueNodeCredential(String name) throws IOException {
    Credential credential =
        secured.readAuthority().issueCredential(name, "127.0.0.1", Instant.now().plusSeconds(3600));
    Files.copy(
        secured.getSecurityDirectory().getNodeFile(secured.getSite().queueNodes().getLast().name()),
        secured.getSecurityDirectory().getNodeFile(name));
    return credential;
  }

  /** Runs {@code certs revoke}, and waits until every node has loaded the list. */
  private void runRevocation(String... arguments) throws IOException {
    Map<NodeConfig, Long> previousCounts = new HashMap<>();
    for (NodeConfig node : secured.getCluster().getConfig().getNodes()) {
      previousCounts.put(node, countLogLines(node, "Loaded the revocations"));
    }
    secured
        .runCommand(Stream.concat(Stream.of("certs", "revoke"), Stream.of(arguments)).toArray())
        .assertSuccess();
    previousCounts.forEach(
        (node, count) ->
            await()
                .atMost(SecuredCluster.TIMEOUT)
                .until(() -> countLogLines(node, "Loaded the revocations") > count));
  }

  /**
   * No node starts with another host's certificate, so the test listens in place of one. The third
   * node has no quorum, and therefore keeps sending its votes.
   */
  @Test
  void zooKeeperPeerRefusesTheCertificateOfAnotherHost() throws IOException {
    List<QueueNodeConfig> stopped = secured.getSite().queueNodes().subList(0, 2);
    try {
      for (QueueNodeConfig node : stopped) {
        secured.getCluster().stopNode(node.name());
      }
      assertThat(receivesPeerIdentity(queueNode.host())).isTrue();
      assertThat(receivesPeerIdentity("other.test")).isFalse();
    } finally {
      for (QueueNodeConfig node : stopped) {
        secured.getCluster().startNode(node.name());
      }
      secured.getCluster().waitUntilReady(SecuredCluster.TIMEOUT);
    }
  }

  /**
   * Presents a certificate for {@code host} on the election port of {@link #queueNode}. Returns
   * true if the peer that connects goes on to name the node that it expects.
   */
  private boolean receivesPeerIdentity(String host) throws IOException {
    Credential credential =
        secured.readAuthority().issueCredential("test", host, Instant.now().plusSeconds(3600));
    try (ServerSocket listener =
        secured
            .createContext(credential)
            .getServerSocketFactory()
            .createServerSocket(queueNode.electionPort(), 0, InetAddress.getLoopbackAddress())) {
      // The peer's own timeout can end a connection before its first byte.
      String input =
          await()
              .atMost(SecuredCluster.TIMEOUT)
              .ignoreExceptionsInstanceOf(IOException.class)
              .until(() -> readUntilClose(listener), text -> !text.isEmpty());
      return input.contains(queueNode.getBookieAddress().toString());
    }
  }

  private static String readUntilClose(ServerSocket listener) throws IOException {
    try (Socket socket = listener.accept()) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    }
  }

  @Test
  void queueClientRefusesTheCertificateOfAnotherHost() throws IOException {
    assertThat(receivesHelloFrom(queueNode.host())).isTrue();
    assertThat(receivesHelloFrom("localhost")).isFalse();
  }

  /** Connects to the bookie port of {@link #queueNode}, and expects a node named {@code host}. */
  private boolean receivesHelloFrom(String host) throws IOException {
    SecurityDirectory directory =
        SecurityDirectory.find(secured.getCluster().getConfig()).orElseThrow();
    EventLoop loop = Channels.createLoop("queue-client");
    Network network =
        new SocketNetwork(
            loop,
            new HostResolver(_ -> List.of(InetAddress.ofLiteral(queueNode.host()))),
            new NodeTls(directory, secured.getNode().name()));
    CompletableFuture<Network.Connection> connection = new CompletableFuture<>();
    CompletableFuture<Boolean> received = new CompletableFuture<>();
    Network.Listener listener =
        new Network.Listener() {
          @Override
          public void handleOpened() {
            connection.join().send(new LedgerMessage.Hello("", "", new UUID(0, 0), ""));
          }

          @Override
          public void handleClosed() {
            received.complete(false);
          }

          @Override
          public void handleInput() {}

          @Override
          public void handleMessage(LedgerMessage message) {
            received.complete(true);
          }
        };
    loop.execute(
        () -> connection.complete(network.connect(host + ":" + queueNode.bookiePort(), listener)));
    try {
      return received.orTimeout(1, TimeUnit.MINUTES).join();
    } finally {
      Channels.stopLoop(loop);
    }
  }

  @Test
  void findsTheZooKeeperLeaderOverTls() throws IOException {
    assertThat(secured.getCluster().findZooKeeperLeader(0)).isPresent();
  }

  /** The client's connection was opened earlier, and outlives the certificate. */
  @Test
  void storageNodeIsNotReadyWhileItsCertificateHasExpired() throws IOException {
    StorageNodeConfig node = secured.getNode();
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect();
        SecurityAdmin admin = new SecurityAdmin(secured.getCluster().getConfig())) {
      Callable<Boolean> isReady =
          () ->
              NodeStatus.parseJson(client.getAdmin().getNodeStatusAsync(node.id()).join()).ready();
      await().atMost(SecuredCluster.TIMEOUT).until(isReady);
      long reloadCount = countReloads(node);
      try {
        // The node refuses a certificate that expires before it reads the file.
        await()
            .atMost(SecuredCluster.TIMEOUT)
            .until(
                () -> {
                  admin.renewCertificate(node, Duration.ofSeconds(3));
                  return countReloads(node) > reloadCount;
                });

        await().atMost(SecuredCluster.TIMEOUT).until(isReady, ready -> !ready);
      } finally {
        admin.renewCertificate(node, Duration.ofDays(1));
      }
      await().atMost(SecuredCluster.TIMEOUT).until(isReady);
    }
  }

  @Test
  void adminTokenDoesNotMakeAPeer() throws IOException {
    HelloFrame hello = new HelloFrame(0, 1, getClusterIdentity(), secured.readAdminToken());
    assertThat(sendHello(secured.createContext(null), hello))
        .isEqualTo(new ErrorFrame("a peer must present a node certificate"));
  }

  @Test
  void clientRefusesAForeignCaAndAnotherHostName(@TempDir Path directory) throws IOException {
    Path otherConfig =
        Files.copy(
            secured.getCluster().getDirectory().resolve("cluster.toml"),
            directory.resolve("other.toml"));
    CommandResult.runCommand("certs", "create", "--config", otherConfig).assertSuccess();
    ClientBuilder foreign =
        secured
            .createBuilder(secured.readAdminToken())
            .tls(directory.resolve("security/ca.pem"))
            .connectTimeout(Duration.ofSeconds(3));
    assertThatThrownBy(foreign::connect).hasMessageContaining("certification path");

    ClientBuilder misnamed =
        LinealClient.builder()
            .seeds(List.of("localhost:" + secured.getNode().nativePort()))
            .tls(secured.createContext(null))
            .connectTimeout(Duration.ofSeconds(3));
    assertThatThrownBy(misnamed::connect).hasMessageContaining("matching localhost");
  }

  @Test
  void replacesTheCaUnderLoadWithoutAFailedWrite() throws IOException {
    Credential previous = issueCredential(secured.readAuthority(), 3600);
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      runRotationStep(client, "add-ca");
      secured.runCommand("certs", "retire-ca").assertFailure(1, "is from an earlier CA");
      runRotationStep(client, "renew");
      runRotationStep(client, "retire-ca");

      for (Port port : Port.values()) {
        assertThat(isServed(port, previous)).as("retired CA at %s", port).isFalse();
      }
      // Restarts make the other processes, and the client, open new connections of every kind.
      restartNode(secured.getNode());
      for (QueueNodeConfig node : secured.getSite().queueNodes()) {
        restartNode(node);
        writeRecords(client);
      }
    }
  }

  private void runRotationStep(LinealClient client, String step) throws IOException {
    Map<NodeConfig, Long> previousCounts = new HashMap<>();
    for (NodeConfig node : secured.getCluster().getConfig().getNodes()) {
      previousCounts.put(node, countReloads(node));
    }
    secured.runCommand("certs", step).assertSuccess();
    previousCounts.forEach(
        (node, count) ->
            await()
                .atMost(SecuredCluster.TIMEOUT)
                .until(
                    () -> {
                      writeRecords(client);
                      return countReloads(node) > count;
                    }));
  }

  private long countReloads(NodeConfig node) throws IOException {
    return countLogLines(node, "trusted_ca_count");
  }

  private long countLogLines(NodeConfig node, String text) throws IOException {
    return secured.readLog(node).lines().filter(line -> line.contains(text)).count();
  }

  private void restartNode(NodeConfig node) throws IOException {
    secured.getCluster().stopNode(node.name());
    secured.getCluster().startNode(node.name());
    secured.getCluster().waitUntilReady(SecuredCluster.TIMEOUT);
  }

  private static void writeRecords(LinealClient client) {
    for (int index = 0; index < 8; index++) {
      assertThat(
              client
                  .writeAsync(Key.of("key" + index), Write.update(Map.of("field", "value")), null)
                  .join()
                  .version())
          .isPositive();
    }
  }

  private static Credential issueCredential(CertificateAuthority authority, long validSeconds)
      throws IOException {
    return authority.issueCredential("test", "127.0.0.1", Instant.now().plusSeconds(validSeconds));
  }

  private boolean isServed(Port port, @Nullable Credential credential) throws IOException {
    SSLContext context = secured.createContext(credential);
    try {
      return switch (port) {
        case PEER ->
            sendHello(context, new HelloFrame(0, 1, getClusterIdentity())) instanceof WelcomeFrame;
        case NATIVE -> sendHello(context, HelloFrame.forClient(0)) instanceof WelcomeFrame;
        case HTTP ->
            exchangeText(context, secured.getNode().httpPort(), "GET /v1/status HTTP/1.0\r\n\r\n")
                .startsWith("HTTP/1.1 200");
        case BOOKIE -> isServedByBookie(context);
        case ZOOKEEPER ->
            exchangeText(context, queueNode.zookeeperPort(), "srvr").contains("Zookeeper version");
        // Only the leader listens on its quorum port.
        case QUORUM ->
            secured.getSite().queueNodes().stream()
                .anyMatch(node -> completesHandshake(context, node.quorumPort()));
        case ELECTION -> completesHandshake(context, queueNode.electionPort());
        // The reply to a health request begins with the node's identity.
        case REPAIR ->
            exchangeText(context, queueNode.repairPort(), "\2\1")
                .contains(queueNode.getBookieAddress().toString());
      };
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException refused) {
      return false;
    }
  }

  /** In TLS 1.2, a client's handshake ends only after the server has accepted its certificate. */
  private static boolean completesHandshake(SSLContext context, int port) {
    try (SSLSocket socket = startTls(context, connectPlain(port))) {
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});
      socket.startHandshake();
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  @Test
  void removedIdentityGetsNoTopologyOnAnOpenConnection() throws IOException {
    String token = secured.addIdentity("departing", "--rights", "read");
    try (Socket socket =
        startTls(secured.createContext(null), connectPlain(secured.getNode().nativePort()))) {
      sendFrame(socket, HelloFrame.forClient(0, token));
      assertThat(receivesTopology(socket)).isTrue();

      secured.runCommand("identity", "remove", "departing").assertSuccess();

      await().atMost(SecuredCluster.TIMEOUT).until(() -> !receivesTopology(socket));
    }
  }

  private String getClusterIdentity() {
    return NodeIdentity.of(secured.getCluster().getConfig(), secured.getNode()).cluster();
  }

  private Frame sendHello(SSLContext context, HelloFrame hello) throws IOException {
    try (Socket socket = startTls(context, connectPlain(secured.getNode().nativePort()))) {
      sendFrame(socket, hello);
      return receiveFrame(socket);
    }
  }

  private static void sendFrame(Socket socket, Frame frame) throws IOException {
    ByteBuf request = Unpooled.buffer();
    Frames.write(request, frame);
    socket.getOutputStream().write(ByteBufUtil.getBytes(request));
  }

  private static Frame receiveFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int length = Integer.reverseBytes(input.readInt());
    return requireNonNull(
        Frames.read(
            Unpooled.buffer().writeIntLE(length).writeBytes(input.readNBytes(length)),
            Frames.MAX_LENGTH));
  }

  /** Asks for the topology, and returns true if it arrives before the answer to a ping. */
  private static boolean receivesTopology(Socket socket) throws IOException {
    sendFrame(socket, new TopologyRequestFrame());
    sendFrame(socket, new PingFrame(1));
    boolean received = false;
    for (Frame frame = receiveFrame(socket);
        !(frame instanceof PongFrame);
        frame = receiveFrame(socket)) {
      received |= frame instanceof Topology;
    }
    return received;
  }

  private boolean isServedByBookie(SSLContext context) throws IOException {
    try (Socket socket = startTls(context, connectPlain(queueNode.bookiePort()))) {
      return isHelloAnswered(socket);
    }
  }

  /** A queue node names itself in its answer to any hello, and then closes the connection. */
  private boolean isHelloAnswered(Socket socket) throws IOException {
    ByteBuf hello =
        LedgerMessageCodec.encode(
            new LedgerMessage.Hello("", "", new UUID(0, 0), ""), ByteBufAllocator.DEFAULT);
    socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
    hello.release();
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII)
        .contains(":" + queueNode.bookiePort());
  }
}

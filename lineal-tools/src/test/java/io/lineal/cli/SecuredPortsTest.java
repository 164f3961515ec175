package io.lineal.cli;

import static io.lineal.cli.SecuredCluster.connectPlain;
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
import io.lineal.protocol.Key;
import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.queue.net.LedgerServer;
import io.lineal.security.CertificateAuthority;
import io.lineal.security.Credential;
import io.lineal.security.NodeTls;
import io.lineal.security.SecurityAdmin;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.net.Socket;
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
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every port serves a node's certificate and no other, also after the CA has been replaced. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class SecuredPortsTest extends SecuredPortsFixture {

  SecuredPortsTest() throws IOException {}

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
  void ledgerPortRefusesAClientThatSkipsTls() throws IOException {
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

  /** The handshake's timeout would close the second connection together with the first. */
  @Test
  void ledgerPortClosesItsOldestHandshakeBeyondTheLimit() throws IOException {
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

  @Test
  void queueClientRefusesTheCertificateOfAnotherHost() throws IOException {
    assertThat(receivesHelloFrom(queueNode.host())).isTrue();
    assertThat(receivesHelloFrom("localhost")).isFalse();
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
}

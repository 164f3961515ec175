package io.lineal.cli;

import static io.lineal.cli.SecuredCluster.connectPlain;
import static io.lineal.cli.SecuredCluster.exchangeText;
import static io.lineal.cli.SecuredCluster.startTls;
import static java.util.Objects.requireNonNull;
import static org.awaitility.Awaitility.await;

import io.lineal.config.QueueNodeConfig;
import io.lineal.net.HostResolver;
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
import io.lineal.security.SecurityDirectory;
import io.lineal.server.net.NodeIdentity;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;

/** A secured cluster, and clients that speak the protocol of each of its ports. */
abstract class SecuredPortsFixture {
  enum Port {
    PEER,
    NATIVE,
    HTTP,
    LEDGER,
    ZOOKEEPER,
    QUORUM,
    ELECTION,
    REPAIR
  }

  final SecuredCluster secured = new SecuredCluster(1, 2, 3);
  final QueueNodeConfig queueNode = secured.getSite().queueNodes().getFirst();

  SecuredPortsFixture() throws IOException {}

  @AfterAll
  void closeCluster() throws IOException {
    secured.close();
  }

  static void trySendByte(Socket socket) {
    try {
      socket.getOutputStream().write(0);
    } catch (IOException _) {
      // The node has closed the connection in favour of a newer one.
    }
  }

  boolean isOldestZooKeeperHandshakeServed(SSLContext context) throws IOException {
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

  static boolean isClosed(Socket socket, int timeoutMillis) {
    try {
      socket.setSoTimeout(timeoutMillis);
      socket.getInputStream().readAllBytes();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  /** Also creates a file for {@code name}, without which {@code certs revoke} refuses the name. */
  Credential issueNodeCredential(String name) throws IOException {
    Credential credential =
        secured.readAuthority().issueCredential(name, "127.0.0.1", Instant.now().plusSeconds(3600));
    Files.copy(
        secured.getSecurityDirectory().getNodeFile(secured.getSite().queueNodes().getLast().name()),
        secured.getSecurityDirectory().getNodeFile(name));
    return credential;
  }

  /**
   * Presents a certificate for {@code host} on the election port of {@link #queueNode}. Returns
   * true if the peer that connects goes on to name the node that it expects.
   */
  boolean receivesPeerIdentity(String host) throws IOException {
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

  /** Connects to the ledger port of {@link #queueNode}, and expects a node named {@code host}. */
  boolean receivesHelloFrom(String host) throws IOException {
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

  static Credential issueCredential(CertificateAuthority authority, long validSeconds)
      throws IOException {
    return authority.issueCredential("test", "127.0.0.1", Instant.now().plusSeconds(validSeconds));
  }

  boolean isServed(Port port, @Nullable Credential credential) throws IOException {
    SSLContext context = secured.createContext(credential);
    try {
      return switch (port) {
        case PEER ->
            sendHello(context, new HelloFrame(0, 1, getClusterIdentity())) instanceof WelcomeFrame;
        case NATIVE -> sendHello(context, HelloFrame.forClient(0)) instanceof WelcomeFrame;
        case HTTP ->
            exchangeText(context, secured.getNode().httpPort(), "GET /v1/status HTTP/1.0\r\n\r\n")
                .startsWith("HTTP/1.1 200");
        case LEDGER -> isServedByLedgerPort(context);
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

  String getClusterIdentity() {
    return NodeIdentity.of(secured.getCluster().getConfig(), secured.getNode()).cluster();
  }

  Frame sendHello(SSLContext context, HelloFrame hello) throws IOException {
    try (Socket socket = startTls(context, connectPlain(secured.getNode().nativePort()))) {
      sendFrame(socket, hello);
      return receiveFrame(socket);
    }
  }

  static void sendFrame(Socket socket, Frame frame) throws IOException {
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
  static boolean receivesTopology(Socket socket) throws IOException {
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

  private boolean isServedByLedgerPort(SSLContext context) throws IOException {
    try (Socket socket = startTls(context, connectPlain(queueNode.bookiePort()))) {
      return isHelloAnswered(socket);
    }
  }

  /** A queue node names itself in its answer to any hello, and then closes the connection. */
  boolean isHelloAnswered(Socket socket) throws IOException {
    ByteBuf hello =
        LedgerMessageCodec.encode(
            new LedgerMessage.Hello("", "", new UUID(0, 0), ""), ByteBufAllocator.DEFAULT);
    socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
    hello.release();
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII)
        .contains(":" + queueNode.bookiePort());
  }
}

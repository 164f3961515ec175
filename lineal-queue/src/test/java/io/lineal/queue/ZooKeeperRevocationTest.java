package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.security.NodeTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.StaticHostProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ZooKeeperRevocationTest {
  private static final int READ_TIMEOUT_MILLIS = (int) Duration.ofMinutes(1).toMillis();

  /** The server never answers, and the client would wait for longer than the test. */
  @Test
  void clientClosesItsConnectionToARevokedServer(@TempDir Path root) throws Exception {
    TestCertificates certificates = new TestCertificates(root);
    NodeTls clientTls = certificates.createTls("client");
    NodeTls serverTls = certificates.createTls("server");
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout(READ_TIMEOUT_MILLIS);
      ZooKeeper client =
          new ZooKeeper(
              "127.0.0.1:" + listener.getLocalPort(),
              10 * READ_TIMEOUT_MILLIS,
              _ -> {},
              /* canBeReadOnly= */ false,
              // With a name, the address is not looked up as "localhost".
              new StaticHostProvider(
                  List.of(InetSocketAddress.createUnresolved("127.0.0.1", listener.getLocalPort())),
                  host ->
                      new InetAddress[] {
                        InetAddress.getByAddress(host, new byte[] {127, 0, 0, 1})
                      }),
              ZooKeeperTls.createClientConfig(clientTls));
      try (Socket socket = serverTls.wrapServerSocket(listener.accept())) {
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        assertThat(socket.getInputStream().read()).isNotNegative();

        certificates.revokeNode("server");
        clientTls.reloadRevocations();

        assertThat(isClosedByPeer(socket)).isTrue();
      } finally {
        Thread.startVirtualThread(() -> closeClient(client));
      }
    }
  }

  private static boolean isClosedByPeer(Socket socket) {
    try {
      socket.getInputStream().readAllBytes();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  /** Waits for the next failed connection. */
  private static void closeClient(ZooKeeper client) {
    try {
      client.close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

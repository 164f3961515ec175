package io.lineal.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.cluster.ClusterOptions;
import io.lineal.config.Address;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeploymentTest {
  private static final ClusterOptions LAYOUT =
      ClusterOptions.forTemporaryDirectory().withSiteCount(2).withStorageNodeCount(1);

  @Test
  void delaysARouteBetweenSitesByTheirRoundTrip() throws IOException {
    try (Deployment deployment = new Deployment(LAYOUT, /* hasStandbys= */ false)) {
      StorageNodeConfig server = deployment.getPrimary(0);
      Address route = deployment.getRoute(1, server);
      try (ServerSocket listener = openListener(server.nativePort());
          Socket client = new Socket(route.host(), route.port());
          Socket accepted = listener.accept()) {
        long startNanos = System.nanoTime();
        client.getOutputStream().write(7);
        accepted.getOutputStream().write(accepted.getInputStream().read() + 1);
        assertThat(client.getInputStream().read()).isEqualTo(8);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThanOrEqualTo(deployment.getConfig().getRoundTrip(0, 1));
        client.shutdownOutput();
        assertThat(accepted.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void reportsTheOutputOfAServerThatExits() throws IOException {
    try (Deployment deployment = new Deployment(LAYOUT, /* hasStandbys= */ false)) {
      ProcessBuilder command = new ProcessBuilder("echo", "unknown option");
      assertThatThrownBy(() -> deployment.startServer(deployment.getPrimary(0), command))
          .hasMessageContaining("us-west-storage-1 did not start")
          .hasMessageContaining("unknown option");
    }
  }

  @Test
  void findsTheOwnerOfAPort() throws IOException {
    int port;
    try (ServerSocket listener = openListener(0)) {
      port = listener.getLocalPort();
      assertThat(SocketOwners.ownsPort(ProcessHandle.current(), port)).isTrue();
    }
    assertThat(SocketOwners.ownsPort(ProcessHandle.current(), port)).isFalse();
  }

  private static ServerSocket openListener(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}

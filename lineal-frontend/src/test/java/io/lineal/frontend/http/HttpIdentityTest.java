package io.lineal.frontend.http;

import static io.lineal.frontend.TestIdentities.addServiceIdentity;
import static io.lineal.frontend.TestIdentities.createSecuredConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.frontend.monitor.ActivityHistory;
import io.lineal.frontend.monitor.ClusterMonitor;
import io.lineal.frontend.monitor.NodeMetrics;
import io.lineal.frontend.monitor.PeerClient;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.frontend.net.Listener;
import io.lineal.frontend.service.RecordService;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.SecurityLoader;
import io.lineal.security.Tokens;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HttpIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_CONNECTION_COUNT = 70;

  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final SecurityLoader loader = new SecurityLoader();

  @AutoClose("shutdownGracefully")
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  /** A connection beyond the limit would get the response to its first request only. */
  @Test
  void connectionsWithoutACredentialDoNotExcludeAnIdentity(@TempDir Path directory)
      throws IOException {
    ClusterConfig config = createSecuredConfig(node, directory);
    String token = Tokens.generateToken();
    String request = "HEAD /v1/records/a HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    ConnectionLimits limits = new ConnectionLimits(MAX_CONNECTION_COUNT, 1 << 20, TIMEOUT, TIMEOUT);
    List<TestSocket> silent = new ArrayList<>();
    try (SecurityAdmin admin = new SecurityAdmin(config);
        Listener listener = new Listener(limits, null)) {
      addServiceIdentity(admin, token, List.of());
      int port = bindHttpPort(listener, config);
      try (TestSocket early = new TestSocket(port)) {
        early.send(request);
        assertThat(early.readLine()).startsWith("HTTP/1.1 404 ");
        while (silent.size() < 2 * MAX_CONNECTION_COUNT) {
          silent.add(new TestSocket(port));
        }
        try (TestSocket late = new TestSocket(port)) {
          for (TestSocket socket : List.of(early, late)) {
            socket.send(request.repeat(2));
            socket.shutdownOutput();
            assertThat(socket.readToEnd()).containsSubsequence("HTTP/1.1 404 ", "HTTP/1.1 404 ");
          }
        }
      }
    } finally {
      for (TestSocket socket : silent) {
        socket.close();
      }
    }
  }

  /** Serves the secured protocol without TLS, and returns its port. */
  private int bindHttpPort(Listener listener, ClusterConfig config) throws IOException {
    StorageNodeConfig self = node.getConfig(0);
    NodeContext context =
        new NodeContext(config, self, node.getSite(), node, loader.loadSecurity(config, self));
    NodeMetrics metrics = new NodeMetrics(context);
    PeerClient peers = new PeerClient(config, self, null, group, NioSocketChannel.class);
    return listener.bind(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        group,
        NioServerSocketChannel.class,
        new HttpProtocol(
            context,
            new RecordService(context, metrics.createRequestTimers("http")),
            metrics,
            new ClusterMonitor(config, node::getPlacement, peers),
            new ActivityHistory(),
            group));
  }
}

package io.lineal.frontend.redis;

import static io.lineal.frontend.TestIdentities.addServiceIdentity;
import static io.lineal.frontend.TestIdentities.createSecuredConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.frontend.monitor.NodeMetrics;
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
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RedisIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final SecurityLoader loader = new SecurityLoader();

  @AutoClose("shutdownGracefully")
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  @Test
  void removalReachesCommandsThatWaitForTheirKey(@TempDir Path directory) throws IOException {
    ClusterConfig config = createSecuredConfig(node, directory);
    String token = Tokens.generateToken();
    try (SecurityAdmin admin = new SecurityAdmin(config);
        Listener listener = new Listener(ConnectionLimits.DEFAULT, null)) {
      addServiceIdentity(admin, token, List.of());
      int port = bindRedisPort(listener, config);
      try (TestSocket service = new TestSocket(port);
          TestSocket probe = new TestSocket(port)) {
        assertThat(service.call("AUTH " + token)).isEqualTo("+OK");
        assertThat(probe.call("AUTH " + token)).isEqualTo("+OK");
        CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
        service.send("HSET a x 1\r\nHGET a x\r\nHSET a x 2\r\n");
        await().atMost(TIMEOUT).until(() -> gate.getNumberOfDependents() > 0);

        admin.removeIdentity("service");
        await().atMost(TIMEOUT).until(() -> probe.call("PING").startsWith("-NOAUTH"));
        gate.complete(true);

        assertThat(service.readReply()).isEqualTo(":1");
        assertThat(service.readReplies(2)).allMatch(reply -> reply.startsWith("-NOAUTH"));
      }
    }
  }

  @Test
  void identityWithExcludedFieldsNeitherDeletesARecordNorDetectsThem(@TempDir Path directory)
      throws IOException {
    ClusterConfig config = createSecuredConfig(node, directory);
    String token = Tokens.generateToken();
    node.getSite().update("visible", Map.of("name", "Ada"));
    node.getSite().update("hidden", Map.of("password", "secret"));
    try (SecurityAdmin admin = new SecurityAdmin(config);
        Listener listener = new Listener(ConnectionLimits.DEFAULT, null)) {
      addServiceIdentity(admin, token, List.of("password"));
      try (TestSocket service = new TestSocket(bindRedisPort(listener, config))) {
        assertThat(service.call("AUTH " + token)).isEqualTo("+OK");

        assertThat(service.call("INCR visible")).startsWith("-WRONGTYPE");
        assertThat(service.call("INCR hidden")).isEqualTo(":1");
        assertThat(service.call("HDEL visible name")).isEqualTo(":1");
        assertThat(node.getSite().get("visible").isPresent()).isTrue();
      }
    }
  }

  /** Both keys read as absent, so "the key exists" would contradict the identity's reads. */
  @Test
  void setIfAbsentOfAnIdentityWithExcludedFieldsIsRefusedForARecordWithoutVisibleOnes(
      @TempDir Path directory) throws IOException {
    ClusterConfig config = createSecuredConfig(node, directory);
    String token = Tokens.generateToken();
    node.getSite().update("emptied", Map.of("name", "Ada"));
    node.getSite().update("hidden", Map.of("password", "secret"));
    try (SecurityAdmin admin = new SecurityAdmin(config);
        Listener listener = new Listener(ConnectionLimits.DEFAULT, null)) {
      addServiceIdentity(admin, token, List.of("password"));
      try (TestSocket service = new TestSocket(bindRedisPort(listener, config))) {
        assertThat(service.call("AUTH " + token)).isEqualTo("+OK");
        assertThat(service.call("SET new 1 NX")).isEqualTo("+OK");
        assertThat(service.call("SET emptied 1 NX")).isEqualTo("$-1");
        assertThat(service.call("HDEL emptied name")).isEqualTo(":1");

        assertThat(service.call("SET emptied 1 NX"))
            .startsWith("-NOPERM")
            .isEqualTo(service.call("SET hidden 1 NX"));
      }
    }
  }

  @Test
  void connectionWithoutACredentialDoesNotExcludeAnIdentity(@TempDir Path directory)
      throws IOException {
    ClusterConfig config = createSecuredConfig(node, directory);
    String token = Tokens.generateToken();
    ConnectionLimits limits =
        new ConnectionLimits(/* maxConnections= */ 1, /* sharedBytes= */ 1 << 20, TIMEOUT, TIMEOUT);
    try (SecurityAdmin admin = new SecurityAdmin(config);
        Listener listener = new Listener(limits, null)) {
      addServiceIdentity(admin, token, List.of());
      int port = bindRedisPort(listener, config);
      try (TestSocket anonymous = new TestSocket(port)) {
        assertThat(anonymous.call("PING")).startsWith("-NOAUTH");

        try (TestSocket service = new TestSocket(port)) {
          assertThat(service.call("AUTH " + token)).isEqualTo("+OK");
          assertThat(anonymous.readToEnd()).isEmpty();
          try (TestSocket excess = new TestSocket(port)) {
            assertThat(excess.readToEnd()).startsWith("-REFUSED connection count exceeds");
          }
          assertThat(service.call("PING")).isEqualTo("+PONG");
        }
      }
    }
  }

  /** Serves the secured protocol without TLS, and returns its port. */
  private int bindRedisPort(Listener listener, ClusterConfig config) throws IOException {
    StorageNodeConfig self = node.getConfig(0);
    NodeContext context =
        new NodeContext(config, self, node.getSite(), node, loader.loadSecurity(config, self));
    RecordService records =
        new RecordService(context, new NodeMetrics(context).createRequestTimers("redis"));
    return listener.bind(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        group,
        NioServerSocketChannel.class,
        new RedisProtocol(
            context,
            0,
            /* standalone= */ true,
            records,
            new ScanCoverage(context),
            new LargeCommandLimit(),
            () -> 0));
  }
}

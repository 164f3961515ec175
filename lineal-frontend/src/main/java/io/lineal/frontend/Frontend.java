package io.lineal.frontend;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.frontend.http.HttpProtocol;
import io.lineal.frontend.monitor.ClusterMonitor;
import io.lineal.frontend.monitor.NodeMetrics;
import io.lineal.frontend.monitor.PeerClient;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.frontend.net.Listener;
import io.lineal.frontend.redis.RedisProtocol;
import io.lineal.frontend.service.RecordService;
import io.lineal.security.NodeTls;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The HTTP and Redis ports of one storage node. */
public final class Frontend implements AutoCloseable {
  private final Listener http;
  private final Listener redis;

  private Frontend(ConnectionLimits limits, @Nullable NodeTls tls) {
    this.http = new Listener(limits, tls);
    this.redis = new Listener(limits, tls);
  }

  /**
   * Listens on the node's HTTP and Redis addresses. The caller keeps the client and the threads.
   */
  public static Frontend start(NodeContext node, EventLoops loops, ConnectionLimits limits)
      throws IOException {
    Frontend frontend = new Frontend(limits, node.getTls());
    ClusterConfig config = node.config();
    StorageNodeConfig self = node.self();
    NodeMetrics metrics = new NodeMetrics(node);
    metrics.registerListener("http", frontend.http);
    metrics.registerListener("redis", frontend.redis);
    HttpProtocol httpProtocol =
        new HttpProtocol(
            node,
            new RecordService(node, metrics.createRequestTimers("http")),
            metrics,
            new ClusterMonitor(
                config,
                node.view()::getPlacement,
                new PeerClient(config, self, node.getTls(), loops.http(), loops.channelClass())));
    RedisProtocol redisProtocol =
        new RedisProtocol(
            node,
            new RecordService(node, metrics.createRequestTimers("redis")),
            frontend.redis::getConnectionCount);
    try {
      frontend.http.bind(
          self.getHttpAddress().toSocketAddress(),
          loops.http(),
          loops.serverChannelClass(),
          httpProtocol);
      frontend.redis.bind(
          self.getRespAddress().toSocketAddress(),
          loops.redis(),
          loops.serverChannelClass(),
          redisProtocol);
    } catch (IOException exception) {
      frontend.close();
      throw exception;
    }
    return frontend;
  }

  /** Closes both ports and their connections. Must not be called on an event loop. */
  @Override
  public void close() {
    http.close();
    redis.close();
  }
}

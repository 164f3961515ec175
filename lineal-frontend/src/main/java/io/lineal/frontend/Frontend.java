package io.lineal.frontend;

import io.lineal.client.LinealClient;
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
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;

/** The HTTP and Redis ports of one storage node. */
public final class Frontend implements AutoCloseable {
  private final Listener http;
  private final Listener redis;

  private Frontend(ConnectionLimits limits) {
    this.http = new Listener(limits);
    this.redis = new Listener(limits);
  }

  /**
   * Listens on the HTTP and Redis addresses of {@code self}.
   *
   * @param client a client of the node's own site, which the caller closes after this front end
   * @param group serves the connections
   */
  public static Frontend start(
      ClusterConfig config,
      StorageNodeConfig self,
      LinealClient client,
      NodeView view,
      EventLoopGroup group,
      Class<? extends SocketChannel> channelClass,
      Class<? extends ServerChannel> serverChannelClass)
      throws IOException {
    NodeContext node = new NodeContext(config, self, client, view);
    return start(node, ConnectionLimits.DEFAULT, group, channelClass, serverChannelClass);
  }

  static Frontend start(
      NodeContext node,
      ConnectionLimits limits,
      EventLoopGroup group,
      Class<? extends SocketChannel> channelClass,
      Class<? extends ServerChannel> serverChannelClass)
      throws IOException {
    Frontend frontend = new Frontend(limits);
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
            new ClusterMonitor(config, new PeerClient(config, self, group, channelClass)));
    RedisProtocol redisProtocol =
        new RedisProtocol(
            node,
            new RecordService(node, metrics.createRequestTimers("redis")),
            frontend.redis::getConnectionCount);
    try {
      frontend.http.bind(
          self.getHttpAddress().toSocketAddress(), group, serverChannelClass, httpProtocol);
      frontend.redis.bind(
          self.getRespAddress().toSocketAddress(), group, serverChannelClass, redisProtocol);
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

package io.lineal.server.peer;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.security.NodeTls;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import io.lineal.server.net.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Knows how to reach the other storage nodes. Thread-safe. */
public final class PeerNetwork {
  private final ClusterConfig config;
  private final Supplier<Placement> placement;
  private final NodeIdentity identity;
  private final @Nullable NodeTls tls;
  private final IntConsumer onProcessExit;
  private final LongAdder crossSiteBytes = new LongAdder();

  /**
   * Creates a network that calls {@code onProcessExit} when a node of this site refuses a
   * connection.
   */
  public PeerNetwork(
      ClusterConfig config,
      Supplier<Placement> placement,
      NodeIdentity identity,
      @Nullable NodeTls tls,
      IntConsumer onProcessExit) {
    this.config = config;
    this.placement = placement;
    this.identity = identity;
    this.tls = tls;
    this.onProcessExit = onProcessExit;
  }

  /**
   * Checks that {@code hello} is from another node of this cluster.
   *
   * @throws MalformedFrameException if it is not
   */
  public void validateHello(HelloFrame hello, Channel channel) {
    if (tls != null && !NodeTls.isNode(channel)) {
      throw new MalformedFrameException("a peer must present a node certificate");
    }
    if (!hello.clusterIdentity().equals(identity.cluster())) {
      throw new MalformedFrameException(
          "the peer belongs to another cluster; this one has " + identity.cluster());
    }
    // An unknown ID is accepted: it may be that of a new node which brings the news of itself.
    if (hello.node() < 0 || hello.node() == identity.node()) {
      throw new MalformedFrameException(
          "node ID " + hello.node() + " is not that of another storage node");
    }
  }

  public long getCrossSiteBytesSent() {
    return crossSiteBytes.sum();
  }

  @Nullable StorageNodeConfig findNode(int node) {
    return placement.get().findNode(node);
  }

  int getTargetShard(StorageNodeConfig node, int partition) {
    return partition == PeerFrame.NODE
        ? HelloFrame.CONTROL_SHARD
        : placement.get().getShard(node, partition, config.settings().storageThreads());
  }

  boolean isLocal(StorageNodeConfig node) {
    return node.site() == identity.site();
  }

  HelloFrame createHello(int targetShard) {
    return new HelloFrame(targetShard, identity.node(), identity.cluster());
  }

  void recordSentBytes(StorageNodeConfig target, int length) {
    if (!isLocal(target)) {
      crossSiteBytes.add(length);
    }
  }

  /**
   * Connects {@code connection}, or closes it. A name lookup can block, so it has its own thread.
   */
  void connect(Shard shard, StorageNodeConfig target, OutboundConnection connection) {
    Thread.startVirtualThread(
        () -> {
          InetSocketAddress address = target.getNativeAddress().toSocketAddress();
          Optional<InetSocketAddress> proxy =
              config.wanProxy().filter(_ -> !isLocal(target)).map(Address::toSocketAddress);
          shard.executeUnlessShutDown(
              () -> connectResolved(shard, target, address, proxy, connection));
        });
  }

  private void connectResolved(
      Shard shard,
      StorageNodeConfig target,
      InetSocketAddress address,
      Optional<InetSocketAddress> proxy,
      OutboundConnection connection) {
    ChannelHandler initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            Sockets.configureChannel(channel);
            proxy.ifPresent(
                proxyAddress -> channel.pipeline().addLast(createProxyHandler(proxyAddress)));
            if (tls != null) {
              channel.pipeline().addLast(tls.createClientHandler(target.getNativeAddress()));
            }
            channel.pipeline().addLast(connection);
          }
        };
    new Bootstrap()
        .group(shard)
        .channel(Sockets.getChannelClass())
        .disableResolver()
        .handler(initializer)
        .connect(address)
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                connection.close(attempt.cause().toString());
                if (isLocal(target) && attempt.cause() instanceof ConnectException) {
                  onProcessExit.accept(target.id());
                }
              }
            });
  }

  private Socks5ProxyHandler createProxyHandler(InetSocketAddress proxy) {
    // The user name tells the proxy which link to use. RFC 1929 requires a non-empty password.
    String siteName = config.sites().get(identity.site()).name();
    return new Socks5ProxyHandler(proxy, siteName, siteName);
  }
}

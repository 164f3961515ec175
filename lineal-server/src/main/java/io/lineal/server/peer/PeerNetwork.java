package io.lineal.server.peer;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.net.Dialer;
import io.lineal.net.HostResolver;
import io.lineal.protocol.SiteNames;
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
import io.netty.channel.ConnectTimeoutException;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Knows how to reach the other storage nodes. Thread-safe. */
public final class PeerNetwork {
  /** The node that a network serves. Its methods are called on any shard. */
  public interface Receiver {
    Placement getPlacement();

    /** F9: returns 0 while the ID is unknown. */
    long getClusterId();

    /** {@code returnPath} sends on the connection of {@code frame}, from any thread. */
    void handleMessage(int node, PeerFrame frame, Consumer<PeerFrame> returnPath);

    /** A node of this site has refused a connection. */
    void handleProcessExit(int node);
  }

  private final ClusterConfig config;
  private final NodeIdentity identity;
  private final String siteName;
  private final @Nullable NodeTls tls;
  private final HostResolver resolver;
  private final Receiver receiver;
  private final Optional<InetSocketAddress> wanProxy;
  private final LongAdder crossSiteBytes = new LongAdder();
  private volatile long queueId;

  public PeerNetwork(
      ClusterConfig config,
      NodeIdentity identity,
      @Nullable NodeTls tls,
      HostResolver resolver,
      Receiver receiver) {
    this.config = config;
    this.identity = identity;
    this.siteName = config.getSite(identity.site()).name();
    this.tls = tls;
    this.resolver = resolver;
    this.receiver = receiver;
    this.wanProxy = config.wanProxy().map(Address::toSocketAddress);
  }

  /** Must precede this node's first message. */
  public void setQueueId(UUID id) {
    queueId = id.getLeastSignificantBits() | 1;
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
    return receiver.getPlacement().findNode(node);
  }

  int getTargetShard(StorageNodeConfig node, int partition) {
    return partition == PeerFrame.NODE
        ? HelloFrame.CONTROL_SHARD
        : receiver.getPlacement().getShard(node, partition, config.settings().storageThreads());
  }

  boolean isLocal(StorageNodeConfig node) {
    return node.site() == identity.site();
  }

  HelloFrame createHello(int targetShard) {
    return new HelloFrame(targetShard, identity.node(), identity.cluster());
  }

  NodeIdentity getIdentity() {
    return identity;
  }

  Receiver getReceiver() {
    return receiver;
  }

  Dialer createDialer(StorageNodeConfig target) {
    return new Dialer(resolver, target.getNativeAddress().toHostPort());
  }

  Greeting createGreeting(int targetNode) {
    return new Greeting(receiver.getClusterId(), queueId, identity.site(), targetNode, siteName);
  }

  boolean hasCurrentIds(Greeting own) {
    return own.clusterId() == receiver.getClusterId() && own.queueId() == queueId;
  }

  /** Returns true if {@code site} was removed, and its ID {@code node} now names another node. */
  boolean isReusedId(int node, int site) {
    Placement placement = receiver.getPlacement();
    return site >= 0
        && site < placement.siteNames().size()
        && !SiteNames.hasSite(placement.siteNames(), site)
        && placement.findNode(node) != null;
  }

  /** N5: refuses a greeting that misnames its site, or is for another node. */
  void checkNames(Greeting greeting) {
    if (greeting.targetNode() != identity.node()) {
      throw new MalformedFrameException(
          "the address belongs to node ID "
              + identity.node()
              + "; expected "
              + greeting.targetNode());
    }
    // A site without a name here is new or removed. It may ask for the membership (F10).
    List<String> siteNames = receiver.getPlacement().siteNames();
    if (SiteNames.hasSite(siteNames, greeting.site())
        && !siteNames.get(greeting.site()).equals(greeting.siteName())) {
      throw new MalformedFrameException(
          "site ID "
              + greeting.site()
              + " belongs to "
              + siteNames.get(greeting.site())
              + ", which is not the peer's site");
    }
  }

  /** N5: refuses a greeting that is not from the site of {@code node}. */
  void checkSite(int node, Greeting greeting) {
    StorageNodeConfig sender = findNode(node);
    if (sender != null && sender.site() != greeting.site()) {
      throw new MalformedFrameException(
          "node ID " + node + " is of site " + sender.site() + ", not of site " + greeting.site());
    }
  }

  /**
   * N5: refuses a greeting from another cluster, or from a node of this site with another queue ID.
   */
  void checkIds(Greeting greeting) {
    if (areDifferent(greeting.clusterId(), receiver.getClusterId())) {
      throw new MalformedFrameException("the peer belongs to another cluster of the same name");
    }
    if (greeting.site() == identity.site() && areDifferent(greeting.queueId(), queueId)) {
      throw new MalformedFrameException("the peer uses another queue of this site");
    }
  }

  private static boolean areDifferent(long firstId, long secondId) {
    return firstId != secondId && firstId != 0 && secondId != 0;
  }

  void recordSentBytes(StorageNodeConfig target, int length) {
    if (!isLocal(target)) {
      crossSiteBytes.add(length);
    }
  }

  /** Connects {@code connection}, or closes it. */
  void connect(
      Shard shard, StorageNodeConfig target, Dialer dialer, OutboundConnection connection) {
    Optional<InetSocketAddress> proxy = wanProxy.filter(_ -> !isLocal(target));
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
    dialer
        .connect(
            new Bootstrap().group(shard).channel(Sockets.getChannelClass()).handler(initializer))
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                connection.close(attempt.cause().toString());
                if (isLocal(target) && isRefusal(attempt.cause()) && dialer.isAddressCertain()) {
                  receiver.handleProcessExit(target.id());
                }
              }
            });
  }

  private static boolean isRefusal(Throwable cause) {
    return cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
  }

  private Socks5ProxyHandler createProxyHandler(InetSocketAddress proxy) {
    // The user name tells the proxy which link to use. RFC 1929 requires a non-empty password.
    return new Socks5ProxyHandler(proxy, siteName, siteName);
  }
}

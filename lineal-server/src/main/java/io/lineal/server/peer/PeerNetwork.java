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
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Knows how to reach the other storage nodes. Thread-safe. */
public final class PeerNetwork {
  /** The node that a network serves. Its methods are called on any shard. */
  public interface Receiver {
    Placement getPlacement();

    /** F9: returns 0 while the ID is unknown. */
    long getClusterId();

    /**
     * {@code node} is one of the {@link PeerIds}. {@code returnPath} sends on the connection of
     * {@code frame}, from any thread.
     */
    void handleMessage(int node, PeerFrame frame, Consumer<PeerFrame> returnPath);

    /** A node of this site has refused a connection. */
    void handleProcessExit(int node);
  }

  private final NodeIdentity identity;
  private final String siteName;
  private final @Nullable NodeTls tls;
  private final HostResolver resolver;
  private final Receiver receiver;
  private final Optional<InetSocketAddress> wanProxy;
  private final LongAdder crossSiteBytes = new LongAdder();
  private final PeerIds peerIds;
  private final long processId = ThreadLocalRandom.current().nextLong();

  /** By site, the last greeting on a connection that this node has opened. */
  private final Map<Integer, Greeting> dialedGreetings = new ConcurrentHashMap<>();

  /** By node ID. It caches {@code threadCountLookup}, because each message needs one. */
  private final Map<Integer, Integer> threadCounts = new ConcurrentHashMap<>();

  private final Function<Integer, Integer> threadCountLookup;

  private volatile long queueId;

  public PeerNetwork(
      ClusterConfig config,
      NodeIdentity identity,
      @Nullable NodeTls tls,
      HostResolver resolver,
      Receiver receiver) {
    this.threadCountLookup = config::getThreadCount;
    this.identity = identity;
    this.siteName = config.getSite(identity.site()).name();
    this.peerIds = new PeerIds(identity.site());
    this.tls = tls;
    this.resolver = resolver;
    this.receiver = receiver;
    this.wanProxy = config.wanProxy().map(Address::toSocketAddress);
  }

  /** Must precede this node's first message. */
  public void setQueueId(UUID id) {
    queueId = id.getLeastSignificantBits() | 1;
  }

  /** Returns 0 until {@link #setQueueId}. */
  public long getQueueId() {
    return queueId;
  }

  public PeerIds getPeerIds() {
    return peerIds;
  }

  /**
   * Checks that {@code hello} is from a node of this cluster.
   *
   * @throws MalformedFrameException if it is not
   */
  public void validateHello(HelloFrame hello, Channel channel) {
    if (tls != null && !NodeTls.isNode(channel)) {
      tls.logMissingCertificate(channel);
      throw new MalformedFrameException("a peer must present a node certificate");
    }
    if (!hello.clusterIdentity().equals(identity.cluster())) {
      throw new MalformedFrameException(
          "the peer belongs to another cluster; this one has " + identity.cluster());
    }
    // An unknown ID is accepted: it may be that of a new node which brings the news of itself.
    if (hello.node() < 0 || hello.node() > StorageNodeConfig.MAX_ID) {
      throw new MalformedFrameException(
          "node ID " + hello.node() + " is not that of a storage node");
    }
  }

  public long getCrossSiteBytesSent() {
    return crossSiteBytes.sum();
  }

  @Nullable StorageNodeConfig findNode(int node) {
    return peerIds.findNode(receiver.getPlacement(), node);
  }

  int getTargetShard(StorageNodeConfig node, int partition) {
    return partition == PeerFrame.NODE || partition == PeerFrame.SHARD_HEARTBEAT
        ? HelloFrame.CONTROL_SHARD
        : receiver
            .getPlacement()
            .getShard(node, partition, threadCounts.computeIfAbsent(node.id(), threadCountLookup));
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

  Greeting createGreeting(int targetSite, int targetNode) {
    return new Greeting(
        receiver.getClusterId(),
        queueId,
        processId,
        identity.site(),
        targetSite,
        targetNode,
        siteName);
  }

  boolean hasCurrentIds(Greeting own) {
    return own.clusterId() == receiver.getClusterId() && own.queueId() == queueId;
  }

  /** N5: refuses a greeting that misnames its site, is for another node, or is this process's. */
  void checkNames(Greeting greeting) {
    if (greeting.targetSite() != identity.site() || greeting.targetNode() != identity.node()) {
      throw new MalformedFrameException(
          String.format(
              Locale.ROOT,
              "the address belongs to node ID %d of site %d; expected %d of site %d",
              identity.node(),
              identity.site(),
              greeting.targetNode(),
              greeting.targetSite()));
    }
    if (greeting.processId() == processId) {
      throw new MalformedFrameException("the peer is this process");
    }
    if (greeting.site() < 0 || greeting.site() >= ClusterConfig.MAX_SITE_COUNT) {
      throw new MalformedFrameException("site ID " + greeting.site() + " is out of range");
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

  void recordDialedGreeting(Greeting greeting) {
    dialedGreetings.put(greeting.site(), greeting);
  }

  /**
   * N5: returns false if nothing shows yet that the sender of {@code greeting} is of this cluster.
   * Another cluster of the same name may still dial this node's address. So until the node knows
   * its cluster's ID, it relies on the peers that it has dialed itself.
   */
  boolean isTrusted(Greeting greeting) {
    return receiver.getClusterId() != 0
        || greeting.site() == identity.site()
        || dialedGreetings.values().stream()
            .anyMatch(
                dialed ->
                    (dialed.site() == greeting.site() && dialed.queueId() == greeting.queueId())
                        || (dialed.clusterId() != 0 && dialed.clusterId() == greeting.clusterId()));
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
            Sockets.configureChannel(channel, tls != null);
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
                if (isLocal(target)
                    && target.id() != identity.node()
                    && isRefusal(attempt.cause())
                    && dialer.isAddressCertain()) {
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

package io.lineal.cluster.wan;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.net.ConnectException;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sets up a connection between two sites, as slowly as a TCP handshake over their link. */
final class TunnelConnector {
  /** How long a connection attempt hangs on a cut link, in place of TCP's SYN retries. */
  private static final Duration CUT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration CUT_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private record Endpoint(String host, int port) {}

  private record Target(int site, Address address) {}

  private record Routes(Map<String, Integer> siteByName, Map<Endpoint, Target> targets) {}

  private final Supplier<ClusterConfig> configSource;
  private final LinkTable links;
  private final List<RelayLoop> loops;

  private volatile Routes routes;

  TunnelConnector(Supplier<ClusterConfig> configSource, LinkTable links, List<RelayLoop> loops) {
    this.configSource = configSource;
    this.links = links;
    this.loops = loops;
    this.routes = readRoutes();
  }

  private Routes readRoutes() {
    ClusterConfig config = configSource.get();
    links.updateSites(config);
    return new Routes(
        config.sites().stream().collect(Collectors.toMap(SiteConfig::name, SiteConfig::id)),
        indexTargets(config));
  }

  /** Follows a change of the configuration's sites or nodes. */
  synchronized void reloadConfig() {
    routes = readRoutes();
  }

  private static Map<Endpoint, Target> indexTargets(ClusterConfig config) {
    Map<Endpoint, Target> targets = new HashMap<>();
    for (var node : config.getStorageNodes()) {
      for (Address address : node.getAddresses()) {
        String literal = address.toSocketAddress().getAddress().getHostAddress();
        for (String host : List.of(address.host(), literal)) {
          targets.put(
              new Endpoint(host, address.port()),
              new Target(node.site(), new Address(host, address.port())));
        }
      }
    }
    return targets;
  }

  /** Reads the configuration again for an unknown endpoint, which may be that of a new node. */
  private @Nullable Target findTarget(Endpoint endpoint) {
    if (!routes.targets().containsKey(endpoint)) {
      reloadConfig();
    }
    return routes.targets().get(endpoint);
  }

  /** Hands {@code client} to a relay loop, which calls {@code closeListener} at the end. */
  void connectClient(SocketChannel client, Runnable closeListener)
      throws IOException, InterruptedException {
    SocksHandshake handshake = new SocksHandshake(client.socket());
    SocksHandshake.Request request = handshake.readRequest();
    Integer sourceSite = routes.siteByName().get(request.userName());
    Target target = findTarget(new Endpoint(request.host(), request.port()));
    if (sourceSite == null || target == null || sourceSite == target.site()) {
      handshake.writeReply(SocksHandshake.NOT_ALLOWED);
      throw new ProtocolException(
          "the user name must be a site, and the target a storage node of another site");
    }
    Link outbound = links.getLink(sourceSite, target.site());
    Link inbound = links.getLink(target.site(), sourceSite);
    waitForRoundTrip(outbound, inbound);
    SocketChannel server = SocketChannel.open();
    try {
      connectServer(server, target, handshake);
      selectLoop(sourceSite, target.site())
          .addTunnel(new Tunnel(client, server, outbound, inbound, closeListener));
    } catch (IOException e) {
      server.close();
      throw e;
    }
  }

  private static void connectServer(SocketChannel server, Target target, SocksHandshake handshake)
      throws IOException {
    try {
      server.socket().connect(target.address().toSocketAddress(), CONNECT_TIMEOUT_MILLIS);
    } catch (IOException e) {
      handshake.writeReply(SocksHandshake.CONNECTION_REFUSED);
      throw e;
    }
    handshake.writeReply(SocksHandshake.SUCCEEDED);
  }

  private static void waitForRoundTrip(Link outbound, Link inbound)
      throws ConnectException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CUT_TIMEOUT.toNanos();
    for (Link link : List.of(outbound, inbound)) {
      Thread.sleep(Duration.ofNanos(link.getDelayNanos()));
      while (link.isCut()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new ConnectException("the link is cut");
        }
        Thread.sleep(CUT_POLL_INTERVAL);
      }
    }
  }

  /** All connections of a pair of sites share a loop, so their bandwidth cap needs no lock. */
  private RelayLoop selectLoop(int firstSite, int secondSite) {
    int higherSite = Math.max(firstSite, secondSite);
    int pairIndex = higherSite * (higherSite - 1) / 2 + Math.min(firstSite, secondSite);
    return loops.get(pairIndex % loops.size());
  }
}

package io.lineal.check.load;

import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.KeyClass;
import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import io.lineal.protocol.wire.Topology;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The connections of a run to every site, through every interface. */
public final class Endpoints implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterConfig config;
  private final FaultyRelay relay;
  private final Connector connector;
  private final Connector relayConnector;
  private final HttpClient httpClient;
  private final Map<Integer, LinealClient> directClients = new ConcurrentHashMap<>();
  private final Map<Integer, LinealClient> relayedClients = new ConcurrentHashMap<>();
  private final List<SiteConfig> sites = new CopyOnWriteArrayList<>();
  private final Map<StorageNodeConfig, RedisEndpoint> redisEndpoints = new ConcurrentHashMap<>();

  public Endpoints(ClusterConfig config, long seed) throws IOException {
    this(config, Connector.forCluster(config), seed);
  }

  Endpoints(ClusterConfig config, Connector connector, long seed) throws IOException {
    this.config = config;
    this.connector = connector;
    httpClient = connector.createHttpClient();
    relayConnector = connector.forRelay();
    relay = new FaultyRelay(relayConnector, connector, seed);
    try {
      config.sites().forEach(this::addSite);
    } catch (RefusedException e) {
      close();
      throw new IOException("cannot connect to every site: " + e.getMessage(), e);
    }
  }

  /** Connects to {@code site}, and includes it in the traffic. */
  void addSite(SiteConfig site) {
    directClients.put(site.id(), connectSite(site));
    relayedClients.put(
        site.id(),
        connectClient(
            relayConnector, listSeeds(site).stream().map(relay::getRelayAddress).toList()));
    sites.add(site);
  }

  /** Starts no more traffic at {@code site}, and moves no record there. Its clients stay open. */
  public void removeSite(int site) {
    sites.removeIf(other -> other.id() == site);
  }

  /** Returns the sites that get traffic. */
  public List<Integer> listSiteIds() {
    return sites.stream().map(SiteConfig::id).toList();
  }

  /** Returns a new client, which the caller must close. */
  public LinealClient connectSite(SiteConfig site) {
    return connectClient(connector, listSeeds(site));
  }

  public LinealClient getClient(int site) {
    return Objects.requireNonNull(directClients.get(site));
  }

  public HttpClient getHttpClient() {
    return httpClient;
  }

  public HttpRequest.Builder createHttpRequest(StorageNodeConfig node, String path) {
    return connector.createHttpRequest(node.getHttpAddress(), path);
  }

  public long getRelayFaultCount() {
    return relay.getFaultCount();
  }

  Connector getConnector() {
    return connector;
  }

  ClusterConfig getConfig() {
    return config;
  }

  JavaEndpoint getJavaEndpoint(int site) {
    return new JavaEndpoint(getClient(site), Protocol.JAVA, null);
  }

  Endpoint getReplicaEndpoint(StorageNodeConfig node) {
    return new JavaEndpoint(getClient(node.site()), Protocol.JAVA, node);
  }

  /** The Java client uses only the site of {@code node}, and chooses the node itself. */
  BatchEndpoint getEndpoint(Protocol protocol, StorageNodeConfig node) {
    return switch (protocol) {
      case JAVA -> getJavaEndpoint(node.site());
      case RELAYED ->
          new JavaEndpoint(Objects.requireNonNull(relayedClients.get(node.site())), protocol, null);
      case HTTP -> new HttpEndpoint(connector, httpClient, node);
      case REDIS -> getRedisEndpoint(node);
    };
  }

  BatchEndpoint drawEndpoint(RandomGenerator random, Protocol protocol, String key) {
    return routeKey(protocol, drawNode(random), key);
  }

  /** Redis gets the key's leader at the site of {@code node}, because any other node redirects. */
  BatchEndpoint routeKey(Protocol protocol, StorageNodeConfig node, String key) {
    return getEndpoint(
        protocol, protocol == Protocol.REDIS ? findLeader(node.site(), key).orElse(node) : node);
  }

  /** The relay would close the connection during most multi-reads, so none passes through it. */
  BatchEndpoint.MultiReader drawMultiReader(RandomGenerator random) {
    StorageNodeConfig node = drawNode(random);
    return random.nextBoolean()
        ? getJavaEndpoint(node.site())
        : new HttpEndpoint(connector, httpClient, node);
  }

  StorageNodeConfig drawNode(RandomGenerator random) {
    List<StorageNodeConfig> nodes =
        sites.stream().flatMap(site -> site.storageNodes().stream()).toList();
    return nodes.get(random.nextInt(nodes.size()));
  }

  private RedisEndpoint getRedisEndpoint(StorageNodeConfig node) {
    return redisEndpoints.computeIfAbsent(node, _ -> new RedisEndpoint(connector, node));
  }

  /**
   * Returns the leader of {@code key} at {@code site} by its topology, which has added nodes too.
   */
  Optional<StorageNodeConfig> findLeader(int site, String key) {
    Admin admin = getClient(site).getAdmin();
    int leader = admin.getLeader(computePartition(key));
    return admin.getTopology().nodes().stream()
        .filter(node -> node.id() == leader)
        .findAny()
        .map(node -> convertNode(site, node));
  }

  private static StorageNodeConfig convertNode(int site, Topology.Node node) {
    Address address = Address.parse(node.nativeAddress());
    return new StorageNodeConfig(
        node.id(),
        site,
        node.name(),
        address.host(),
        address.port(),
        Address.parse(node.httpAddress()).port(),
        Address.parse(node.respAddress()).port(),
        Path.of(""));
  }

  public int computePartition(String key) {
    return Slots.getPartition(Key.of(key).getSlot(), config.partitionCount());
  }

  String createProbeKey(String runId, int site, int partition) {
    return createProbeKeys(KeyClass.PROBE, runId, site, partition, 1).getFirst();
  }

  List<String> createProbeKeys(
      KeyClass keyClass, String runId, int site, int partition, int keyCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> keyClass.createKey(runId, site + "-" + partition + "-" + index))
        .filter(key -> computePartition(key) == partition)
        .limit(keyCount)
        .toList();
  }

  @Override
  public void close() {
    directClients.values().forEach(LinealClient::close);
    relayedClients.values().forEach(LinealClient::close);
    redisEndpoints.values().forEach(RedisEndpoint::close);
    httpClient.shutdownNow();
    relay.close();
  }

  static List<String> listSeeds(SiteConfig site) {
    return site.storageNodes().stream().map(node -> node.getNativeAddress().toString()).toList();
  }

  static LinealClient connectClient(Connector connector, List<String> seeds) {
    return connector.createClientBuilder().seeds(seeds).connectTimeout(CONNECT_TIMEOUT).connect();
  }
}

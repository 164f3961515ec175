package io.lineal.bench.driver;

import io.lineal.admin.ClientCredentials;
import io.lineal.admin.SiteAdmin;
import io.lineal.admin.SiteReport;
import io.lineal.bench.workload.Share;
import io.lineal.client.Admin;
import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.cluster.CpuPlan;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.StoreStatistics;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Slots;
import io.lineal.status.NodeStatus;
import io.lineal.status.ReplicaReport;
import io.lineal.verify.NodeReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives a running Lineal cluster through the Java client. */
public final class LinealDriver implements Driver {
  private final ClusterConfig config;
  private final Share share;
  private final int[] siteIds;
  private final @Nullable LocalResources resources;

  /** One client per site, for status requests and scans. */
  private final List<LinealClient> clients = new ArrayList<>();

  /** By partition, the site that masters keys that never existed, at the start of the run. */
  private final int[] insertSites;

  private LinealDriver(ClusterConfig config, Share share, @Nullable LocalResources resources)
      throws IOException {
    this.config = config;
    this.share = share;
    this.resources = resources;
    this.siteIds = config.sites().stream().mapToInt(SiteConfig::id).toArray();
    for (SiteConfig site : config.sites()) {
      try {
        clients.add(createBuilder(toSiteIndex(site.id())).connect());
      } catch (LinealException e) {
        close();
        throw new IOException(
            "cannot connect to site %s: %s".formatted(site.name(), e.getMessage()), e);
      }
    }
    try {
      this.insertSites = fetchInsertSites();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private int[] fetchInsertSites() throws IOException {
    int[] sites = new int[getPartitionCount()];
    Arrays.setAll(sites, partition -> Slots.getDefaultInsertSite(partition, getSiteCount()));
    for (LinealClient client : clients) {
      SiteReport report = new SiteAdmin(client).fetchReport();
      for (SiteReport.PartitionReport partition : report.partitions()) {
        if (report.site().equals(partition.insertSite())) {
          sites[partition.partition()] = toSiteIndex(client.getSite());
        }
      }
    }
    return sites;
  }

  /** Connects to the local cluster in {@code directory}, whose resource use it can measure. */
  public static LinealDriver forLocalCluster(Path directory) throws IOException {
    LocalCluster cluster = LocalCluster.attach(directory);
    return new LinealDriver(cluster.getConfig(), Share.WHOLE, new LocalResources(cluster));
  }

  public static LinealDriver forConfig(ClusterConfig config, Share share) throws IOException {
    return new LinealDriver(config, share, null);
  }

  @Override
  public int getSiteCount() {
    return config.sites().size();
  }

  @Override
  public int toSiteIndex(int siteId) {
    int index = Arrays.binarySearch(siteIds, siteId);
    if (index < 0) {
      throw new IllegalStateException("the configuration has no site with id = " + siteId);
    }
    return index;
  }

  @Override
  public int toSiteId(int siteIndex) {
    return siteIds[siteIndex];
  }

  @Override
  public Duration getRoundTrip(int firstSite, int secondSite) {
    return config.getRoundTrip(toSiteId(firstSite), toSiteId(secondSite));
  }

  @Override
  public Duration getTimeout() {
    return Limits.DEFAULT_TIMEOUT;
  }

  @Override
  public int getPartitionCount() {
    return config.partitionCount();
  }

  @Override
  public Share getShare() {
    return share;
  }

  @Override
  public int getPartition(Key key) {
    return Slots.getPartition(key.getSlot(), getPartitionCount());
  }

  @Override
  public int getInsertSite(Key key) {
    return insertSites[getPartition(key)];
  }

  @Override
  public Connection connect(int site) {
    return new LinealConnection(createBuilder(site).connect());
  }

  /** The shares take turns among the sites, so that those share the traffic to the other sites. */
  @Override
  public Optional<LinealClient> findLoadClient() {
    return Optional.of(clients.get((share.number() - 1) % clients.size()));
  }

  @Override
  public Optional<CpuPlan> getCpuPlan() {
    return resources == null ? Optional.empty() : Optional.of(CpuPlan.forThisMachine(config));
  }

  @Override
  public List<Connection> connectGroup(int site, int count) {
    LinealClient owner = createBuilder(site).connect();
    ClientBuilder builder = createBuilder(site).shareIoThread(owner);
    return Stream.concat(Stream.of(owner), Stream.generate(builder::connect).limit(count - 1L))
        .<Connection>map(LinealConnection::new)
        .toList();
  }

  @Override
  public List<ReplicaScanner> getReplicas(int partition) {
    return listReplicas(partition).stream().<ReplicaScanner>map(LinealReplica::new).toList();
  }

  /** The replicas of a partition have applied the same mutations if their cursors are equal. */
  @Override
  public boolean isConverged() {
    Map<Integer, NodeStatus> reports = fetchReports();
    for (int partition : listOwnPartitions()) {
      Set<Optional<List<Long>>> cursors = new HashSet<>();
      Set<Admin> sites = new HashSet<>();
      for (NodeReplica replica : listReplicas(partition)) {
        cursors.add(findCursor(reports.get(replica.node()), partition));
        sites.add(replica.admin());
      }
      if (sites.size() < getSiteCount()
          || cursors.size() > 1
          || cursors.contains(Optional.empty())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public long getFailoverCount() {
    return fetchReports().values().stream()
        .flatMap(NodeStatus::streamReplicas)
        .filter(replica -> share.containsPartition(replica.partition(), getPartitionCount()))
        .mapToLong(replica -> replica.counters().failovers())
        .sum();
  }

  @Override
  public Optional<ResourceSample> sampleResources() throws IOException {
    return resources == null ? Optional.empty() : Optional.of(resources.sampleResources());
  }

  @Override
  public Optional<StorageSample> sampleStorage() throws IOException {
    OptionalLong deviceReadCount =
        resources == null ? OptionalLong.empty() : OptionalLong.of(resources.readDeviceReadCount());
    Map<String, StoreStatistics> stores = new HashMap<>();
    for (Map.Entry<Integer, NodeStatus> node : fetchReports().entrySet()) {
      for (ReplicaReport replica : node.getValue().replicas()) {
        if (replica.store() != null) {
          stores.put(node.getKey() + "/" + replica.status().partition(), replica.store());
        }
      }
    }
    return Optional.of(new StorageSample(stores, deviceReadCount));
  }

  @Override
  public Map<String, NodeMemory> sampleNodeMemory() throws IOException {
    return resources == null ? Map.of() : resources.sampleNodeMemory();
  }

  @Override
  public List<String> listSettingDifferences() {
    boolean pinned = getCpuPlan().filter(plan -> !plan.getGeneratorCpus().isEmpty()).isPresent();
    return SettingDifferences.listDifferences(config, pinned);
  }

  @Override
  public void close() {
    clients.forEach(LinealClient::close);
  }

  private ClientBuilder createBuilder(int site) {
    return ClientCredentials.createBuilder(config, config.sites().get(site));
  }

  private List<NodeReplica> listReplicas(int partition) {
    List<Admin> sites = clients.stream().map(LinealClient::getAdmin).toList();
    return NodeReplica.listReplicas(sites, partition).stream()
        .filter(NodeReplica::isReadable)
        .toList();
  }

  /** Returns the status of each node that has a readable replica and answers, by node ID. */
  private Map<Integer, NodeStatus> fetchReports() {
    Map<Integer, CompletableFuture<String>> requests = new HashMap<>();
    listOwnPartitions().stream()
        .map(this::listReplicas)
        .flatMap(List::stream)
        .forEach(
            replica ->
                requests.computeIfAbsent(
                    replica.node(),
                    node -> replica.admin().getNodeStatusAsync(node).exceptionally(failure -> "")));
    Map<Integer, NodeStatus> reports = new HashMap<>();
    requests.forEach(
        (node, request) -> {
          String json = request.join();
          if (!json.isEmpty()) {
            reports.put(node, parseReport(json));
          }
        });
    return reports;
  }

  private static Optional<List<Long>> findCursor(@Nullable NodeStatus report, int partition) {
    if (report == null) {
      return Optional.empty();
    }
    return report
        .streamReplicas()
        .filter(replica -> replica.partition() == partition)
        .map(ReplicaStatus::cursor)
        .findFirst();
  }

  private static NodeStatus parseReport(String json) {
    try {
      return NodeStatus.parseJson(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

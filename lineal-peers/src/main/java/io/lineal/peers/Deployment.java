package io.lineal.peers;

import io.lineal.admin.ListenPorts;
import io.lineal.admin.Polling;
import io.lineal.bench.driver.ResourceSample;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.FileTrees;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessStatistics;
import io.lineal.cluster.wan.WanControl;
import io.lineal.cluster.wan.WanProxy;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A peer's server processes and the WAN between them, in a temporary directory. Each server takes
 * the name and port of a storage node of a local cluster, so the WAN proxy serves it unchanged.
 */
public final class Deployment implements AutoCloseable {
  public static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private record Route(int site, StorageNodeConfig server) {}

  private final Path directory;
  private final ClusterConfig config;
  private final boolean hasStandbys;
  private final WanProxy proxy;
  private final WanBridge bridge;
  private final Map<StorageNodeConfig, Process> processes = new ConcurrentHashMap<>();
  private final Map<Route, Address> routes = new ConcurrentHashMap<>();

  /**
   * {@code layout} states the sites, the ports, and one storage node per partition, plus one with
   * {@code hasStandbys}.
   */
  Deployment(ClusterOptions layout, boolean hasStandbys) throws IOException {
    this.hasStandbys = hasStandbys;
    directory = Files.createTempDirectory("lineal-peers-");
    config = LocalCluster.planConfig(layout, directory);
    proxy = WanProxy.start(config, directory.resolve("wan.json"));
    bridge = new WanBridge(config);
  }

  ClusterConfig getConfig() {
    return config;
  }

  /** Returns the servers of {@code partition}, indexed by site. */
  public List<StorageNodeConfig> getServers(int partition) {
    return config.sites().stream().map(site -> site.storageNodes().get(partition)).toList();
  }

  /** Returns the servers of {@code partition}, followed by its standby if the peer has any. */
  public List<StorageNodeConfig> listCopies(int partition) {
    List<StorageNodeConfig> copies = new ArrayList<>(getServers(partition));
    if (hasStandbys) {
      copies.add(config.getSite(partition).storageNodes().getLast());
    }
    return copies;
  }

  public StorageNodeConfig getPrimary(int partition) {
    return getServers(partition).get(partition);
  }

  /** Returns the address at which programs at {@code site} reach {@code server}. */
  public Address getRoute(int site, StorageNodeConfig server) {
    return site == server.site()
        ? server.getNativeAddress()
        : routes.computeIfAbsent(new Route(site, server), _ -> bridge.openRoute(_ -> site, server));
  }

  /** Returns one address at which every server reaches {@code server}, each over its own link. */
  public Address openSharedRoute(StorageNodeConfig server) {
    return bridge.openRoute(this::findOwnerSite, server);
  }

  /** Runs {@code command} in the data directory of {@code server}, and waits until it listens. */
  public void startServer(StorageNodeConfig server, ProcessBuilder command)
      throws IOException, InterruptedException {
    ListenPorts.checkAvailable(server.name(), List.of(server.getNativeAddress()));
    Path log = Files.createDirectories(server.dataDirectory()).resolve("output.log");
    Process process =
        command
            .directory(server.dataDirectory().toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    processes.put(server, process);
    if (!Polling.waitUntil(START_TIMEOUT, () -> !process.isAlive() || isListening(server))
        || !process.isAlive()) {
      throw new IOException(
          "%s did not start; its output:%n%s".formatted(server.name(), Files.readString(log)));
    }
  }

  /** The proxy runs in this process, so its CPU time is part of the generator's. */
  ResourceSample sampleResources() throws IOException {
    double cpuSeconds = 0;
    long residentBytes = 0;
    for (Map.Entry<StorageNodeConfig, Process> entry : processes.entrySet()) {
      ProcessHandle process = entry.getValue().toHandle();
      Duration cpuTime =
          process
              .info()
              .totalCpuDuration()
              .orElseThrow(() -> new IOException(entry.getKey().name() + " has exited"));
      cpuSeconds += cpuTime.toNanos() / 1e9;
      residentBytes += ProcessStatistics.getResidentBytes(process);
    }
    long diskBytes = FileTrees.computeSize(directory);
    long wanBytes = new WanControl(config.wanProxy().orElseThrow()).getForwardedBytes();
    long writtenBytes = FileTrees.readDeviceWrittenBytes(directory);
    return new ResourceSample(
        cpuSeconds, 0, 0, residentBytes, 0, diskBytes, 0, writtenBytes, wanBytes);
  }

  /** Kills the servers and deletes their data. A second call does nothing. */
  @Override
  public synchronized void close() throws IOException {
    bridge.close();
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    proxy.close();
    FileTrees.deleteTree(directory);
  }

  private int findOwnerSite(int port) throws IOException {
    for (Map.Entry<StorageNodeConfig, Process> entry : processes.entrySet()) {
      if (SocketOwners.ownsPort(entry.getValue().toHandle(), port)) {
        return entry.getKey().site();
      }
    }
    throw new IOException("no server owns port " + port);
  }

  private static boolean isListening(StorageNodeConfig server) {
    try (Socket _ = new Socket(server.host(), server.nativePort())) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}

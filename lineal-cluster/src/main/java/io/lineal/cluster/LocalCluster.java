package io.lineal.cluster;

import io.lineal.admin.ListenPorts;
import io.lineal.admin.NodeAdmin;
import io.lineal.admin.NodeProbe;
import io.lineal.admin.Preflight;
import io.lineal.cluster.wan.WanControl;
import io.lineal.config.Address;
import io.lineal.config.Checks;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.files.PrivateFiles;
import io.lineal.security.SecurityAdmin;
import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * All sites on one Linux machine: every node is a process with its own directory and log file, and
 * traffic between sites passes through a WAN proxy. It is safe for use by several threads.
 *
 * <p>The class path must contain lineal-cli, whose {@code server} command the nodes run.
 */
public final class LocalCluster implements AutoCloseable {
  /** The name by which the methods for nodes address the WAN proxy. */
  public static final String PROXY_NAME = "wan-proxy";

  /** A cluster uses at most this many ports, from its base port, until a site is added. */
  public static final int MAX_PORT_COUNT = 500;

  /** Long enough for 25 JVMs on two cores, and for replaying a full log. */
  public static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration STOP_GRACE_PERIOD = Duration.ofSeconds(30);

  private final ClusterDirectory directory;
  private final ProcessTable processes;
  private final @Nullable Watchdog watchdog;
  private final CpuPlan cpuPlan;
  private volatile ClusterConfig config;
  private volatile List<ProcessSpec> specs;
  private volatile ClusterLauncher launcher;

  private LocalCluster(
      ClusterDirectory directory, ProcessTable processes, @Nullable Watchdog watchdog) {
    this.config = directory.readConfig();
    this.directory = directory;
    this.processes = processes;
    this.watchdog = watchdog;
    this.cpuPlan = CpuPlan.forThisMachine(config);
    this.specs = ProcessSpec.listProcesses(config, directory, cpuPlan);
    this.launcher = new ClusterLauncher(config, directory, processes);
  }

  /**
   * Creates a cluster, or starts the processes of an existing one that are down. It returns when
   * the cluster is ready. If it fails and no process was running before, none is left.
   */
  public static LocalCluster start(ClusterOptions options) throws IOException {
    return start(options, ProcessEnvironment.DEFAULT);
  }

  public static LocalCluster start(ClusterOptions options, ProcessEnvironment environment)
      throws IOException {
    Path path = options.directory();
    if (needsFreePorts(options)) {
      try (DatagramSocket reservation = Ports.reserveFreeRange()) {
        return start(options.withBasePort(reservation.getLocalPort()), environment);
      }
    }
    ClusterDirectory directory =
        ClusterDirectory.create(path == null ? Files.createTempDirectory("lineal-") : path);
    ProcessTable processes = new ProcessTable(directory, environment);
    try (Closeable _ = directory.acquireLock()) {
      if (!processes.findProcesses().isEmpty()) {
        if (options.owned()) {
          throw new IOException("the cluster in %s is already running".formatted(path));
        }
        ClusterLauncher.launchCluster(options, directory, processes, environment);
        return new LocalCluster(directory, processes, null);
      }
      Watchdog watchdog = Watchdog.start(directory, processes, path == null);
      try {
        ClusterLauncher.launchCluster(options, directory, processes, environment);
      } catch (IOException | RuntimeException e) {
        watchdog.removeCluster();
        throw e;
      }
      if (!options.owned()) {
        watchdog.dismiss();
      }
      return new LocalCluster(directory, processes, options.owned() ? watchdog : null);
    }
  }

  /** Opens the cluster in {@code path}, whether or not it is running. */
  public static LocalCluster attach(Path path) throws IOException {
    ClusterDirectory directory = ClusterDirectory.open(path);
    return new LocalCluster(directory, new ProcessTable(directory), null);
  }

  /** Returns the names, ports and round trips that a new cluster would have. It starts nothing. */
  public static ClusterConfig planConfig(ClusterOptions options, Path path) throws IOException {
    if (needsFreePorts(options)) {
      try (DatagramSocket reservation = Ports.reserveFreeRange()) {
        return planConfig(options.withBasePort(reservation.getLocalPort()), path);
      }
    }
    return ClusterLauncher.planCluster(options, ClusterDirectory.create(path));
  }

  private static boolean needsFreePorts(ClusterOptions options) {
    return options.directory() == null && options.basePort() == null;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Path getDirectory() {
    return directory.root();
  }

  public Path getConfigFile() {
    return directory.getConfigFile();
  }

  public Path getLogFile(String name) {
    return directory.getLogFile(getSpec(name).name());
  }

  public ClusterStatus getStatus() {
    return createCollector().collectStatus();
  }

  /** Returns the name of the node that leads {@code partition} at {@code site}. */
  public Optional<String> findLeader(int site, int partition) {
    return createCollector().collectLeader(site, partition);
  }

  /** Returns the name of the queue node that leads the ZooKeeper ensemble of {@code site}. */
  public Optional<String> findZooKeeperLeader(int site) {
    return config.getSite(site).queueNodes().stream()
        .filter(node -> isRunning(node.name()) && NodeProbe.isZooKeeperLeader(config, node))
        .map(NodeConfig::name)
        .findFirst();
  }

  /**
   * Waits until every node is ready, every partition has a leader and current standbys, and all
   * sites reach each other except over links that are cut. It fails at once if a node is down.
   */
  public void waitUntilReady(Duration timeout) throws IOException {
    launcher.waitForNoProblems(specs, timeout, collector -> collector.collectStatus().problems());
  }

  /** Waits until a node accepts connections, which does not depend on any other node. */
  public void waitUntilNodeListens(String name, Duration timeout) throws IOException {
    ProcessSpec spec = getSpec(name);
    launcher.waitForNoProblems(
        List.of(spec),
        timeout,
        _ ->
            spec.addresses().stream().anyMatch(NodeProbe::isListening)
                ? List.of()
                : List.of(spec.name() + " does not listen"));
  }

  /** Waits until one node is ready, whatever the state of the others. */
  public void waitUntilNodeReady(String name, Duration timeout) throws IOException {
    ProcessSpec spec = getSpec(name);
    launcher.waitForNoProblems(
        List.of(spec), timeout, collector -> collector.collectProcessProblems(spec.name()));
  }

  /** Starts a node that is down, with whatever its data directory holds. It does not wait. */
  public void startNode(String name) throws IOException {
    launcher.startProcess(getSpec(name));
  }

  /**
   * Creates a node at the site of {@code admin}, makes it a member and starts it. It does not wait.
   */
  public NodeConfig addNode(NodeAdmin admin, ProcessRole role) throws IOException {
    return addNodes(admin, role, 1, QueueNodeConfig.DEFAULT_GROUP).getFirst();
  }

  /** Like {@link #addNode}, for {@code count} nodes. Queue nodes join {@code queueGroup}. */
  public synchronized List<NodeConfig> addNodes(
      NodeAdmin admin, ProcessRole role, int count, int queueGroup) throws IOException {
    int site = admin.client().getSite();
    List<NodeConfig> nodes;
    try (Closeable _ = directory.acquireLock()) {
      ClusterConfig current = directory.readConfig();
      nodes = ClusterPlanner.planNodes(current, site, role, count, queueGroup, directory);
      for (NodeConfig node : nodes) {
        ListenPorts.checkAvailable(node.name(), node.getAllAddresses());
      }
      ClusterConfig changed = current.withSite(current.getSite(site).withNodes(nodes));
      createMissingCertificates(changed);
      for (NodeConfig node : nodes) {
        var _ = admin.addNode(node);
      }
      saveConfig(changed);
    }
    for (NodeConfig node : nodes) {
      startNode(node.name());
    }
    return nodes;
  }

  /**
   * Stops nodes of one site that {@link NodeAdmin} has removed, and deletes their data and
   * configuration.
   */
  public synchronized void deleteNodes(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      stopNode(node.name());
      FileTrees.deleteTree(node.dataDirectory());
    }
    try (Closeable _ = directory.acquireLock()) {
      ClusterConfig current = directory.readConfig();
      saveConfig(current.withSite(current.getSite(nodes.getFirst().site()).withoutNodes(nodes)));
    }
  }

  /**
   * Configures a further site, and returns once its nodes listen. {@link SiteMembershipAdmin} then
   * adds it.
   */
  public synchronized SiteConfig createSite(String name) throws IOException {
    SiteConfig site;
    try (Closeable _ = directory.acquireLock()) {
      ClusterConfig current = directory.readConfig();
      site =
          ClusterPlanner.planSite(
              current, directory.findNextSiteId(current), Checks.checkName(name), directory);
      ClusterConfig changed = current.withSite(site);
      for (NodeConfig node : site.listNodes()) {
        ListenPorts.checkAvailable(node.name(), node.getAllAddresses());
      }
      WanControl wan = getWan();
      createMissingCertificates(changed);
      saveConfig(changed);
      wan.reloadConfig();
      launcher.startSite(site.listNodes().stream().map(node -> getSpec(node.name())).toList());
    }
    return site;
  }

  /**
   * Kills a site that {@link SiteMembershipAdmin} has removed, and deletes its data and its
   * configuration.
   */
  public synchronized void deleteSite(String name) throws IOException {
    SiteConfig site = config.getSite(name);
    killNode(site.listNodes().stream().map(NodeConfig::name).toArray(String[]::new));
    for (NodeConfig node : site.listNodes()) {
      FileTrees.deleteTree(node.dataDirectory());
    }
    try (Closeable _ = directory.acquireLock()) {
      ClusterConfig current = directory.readConfig();
      directory.saveNextSiteId(current);
      saveConfig(current.withoutSite(site));
    }
    getWan().reloadConfig();
  }

  /**
   * Changes settings in the configuration file, and returns the cluster with them. Each node reads
   * them at its next start.
   */
  public synchronized LocalCluster changeSettings(Map<String, String> settings) throws IOException {
    try (Closeable _ = directory.acquireLock()) {
      ClusterConfig current = directory.readConfig();
      ClusterConfig changed = ClusterPlanner.changeSettings(current, settings);
      if (!changed.equals(current)) {
        changed.write(directory.getConfigFile());
      }
    }
    return new LocalCluster(directory, processes, watchdog);
  }

  private static void createMissingCertificates(ClusterConfig changed) throws IOException {
    if (changed.securityDirectory().isPresent()) {
      try (SecurityAdmin security = new SecurityAdmin(changed)) {
        security.createMissingFiles(Duration.ofDays(SecurityAdmin.DEFAULT_VALIDITY_DAYS));
      }
    }
  }

  private void saveConfig(ClusterConfig changed) throws IOException {
    changed.write(directory.getConfigFile());
    specs = ProcessSpec.listProcesses(changed, directory, cpuPlan);
    launcher = new ClusterLauncher(changed, directory, processes);
    config = changed;
  }

  /** Sends SIGKILL to those of the nodes that are running, and waits for their exit. */
  public void killNode(String... names) throws IOException {
    List<ProcessHandle> targets = new ArrayList<>();
    for (String name : names) {
      findProcess(name).ifPresent(targets::add);
    }
    processes.killProcesses(targets);
  }

  /** Sends SIGTERM, which lets a storage node hand over its partitions, and waits for the exit. */
  public void stopNode(String name) throws IOException {
    processes.terminateProcesses(findProcess(name).stream().toList(), STOP_GRACE_PERIOD);
  }

  /**
   * Waits until a restart of the node would fail no request. It fails at once if a node of its site
   * is down, or has other formats than this build.
   */
  public void waitUntilRestartable(String name, Duration timeout) throws IOException {
    NodeConfig node = config.getNode(name);
    List<ProcessSpec> siteSpecs =
        specs.stream()
            .filter(spec -> spec.role() != ProcessRole.PROXY)
            .filter(spec -> config.getNode(spec.name()).site() == node.site())
            .toList();
    launcher.waitForNoProblems(siteSpecs, timeout, _ -> new Preflight(config, node).findProblems());
  }

  /** Stops a node with SIGTERM, starts it on this build, and waits until it is ready. */
  public void restartNode(String name) throws IOException {
    stopNode(name);
    startNode(name);
    waitUntilNodeReady(name, START_TIMEOUT);
  }

  public void freezeNode(String name) throws IOException {
    processes.sendSignal(getProcess(name), "STOP");
  }

  public void resumeNode(String name) throws IOException {
    processes.sendSignal(getProcess(name), "CONT");
  }

  /** Empties the data directory of a node that is down, as a replaced disk would. */
  public void wipeNode(String name) throws IOException {
    if (isRunning(name)) {
      throw new IOException("%s is running; stop it before wiping its data".formatted(name));
    }
    Path dataDirectory = config.getNode(name).dataDirectory();
    PrivateFiles.prepareDirectory(dataDirectory);
    FileTrees.deleteContents(dataDirectory);
  }

  public boolean isRunning(String name) {
    return findProcess(name).isPresent();
  }

  public OptionalLong getPid(String name) {
    return findProcess(name).stream().mapToLong(ProcessHandle::pid).findFirst();
  }

  public List<Long> getPids(ProcessRole role) {
    return findProcesses(role).stream().map(ProcessHandle::pid).toList();
  }

  /** Returns the user and system time of the running processes of {@code role}. */
  public Duration getCpuTime(ProcessRole role) {
    return findProcesses(role).stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  public long getResidentBytes(ProcessRole role) {
    return findProcesses(role).stream().mapToLong(ProcessStatistics::getResidentBytes).sum();
  }

  /** Returns the size of the files in the data directories of {@code role}. */
  public long getDiskBytes(ProcessRole role) throws IOException {
    long totalBytes = 0;
    for (NodeConfig node : config.getNodes()) {
      totalBytes += ProcessRole.of(node) == role ? FileTrees.computeSize(node.dataDirectory()) : 0;
    }
    return totalBytes;
  }

  /** Fails if the proxy is down, because another cluster may be using its ports. */
  public WanControl getWan() throws IOException {
    Optional<Address> remoteProxy = config.wanProxy().filter(address -> !address.isLocal());
    if (remoteProxy.isEmpty()) {
      var _ = getProcess(PROXY_NAME);
    }
    return new WanControl(config.wanProxy().orElseThrow());
  }

  /** Stops every process and keeps the data. Storage nodes go first, as they need the queue. */
  public void stop() throws IOException {
    processes.terminateProcesses(findProcesses(ProcessRole.STORAGE), STOP_GRACE_PERIOD);
    processes.terminateProcesses(processes.findProcesses().values(), STOP_GRACE_PERIOD);
  }

  /** Kills an owned cluster and deletes a temporary one. Any other cluster keeps running. */
  @Override
  public void close() throws IOException {
    if (watchdog != null) {
      watchdog.removeCluster();
    }
  }

  private StatusCollector createCollector() {
    return new StatusCollector(config, directory, processes.findProcesses());
  }

  private ProcessSpec getSpec(String name) {
    String exactName = name.equalsIgnoreCase(PROXY_NAME) ? PROXY_NAME : config.getNode(name).name();
    return specs.stream()
        .filter(spec -> spec.name().equals(exactName))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the configuration has no %s on this machine".formatted(exactName)));
  }

  private Optional<ProcessHandle> findProcess(String name) {
    return processes.findProcess(getSpec(name).name());
  }

  private ProcessHandle getProcess(String name) throws IOException {
    return findProcess(name)
        .orElseThrow(() -> new IOException("%s in %s is down".formatted(name, directory.root())));
  }

  private List<ProcessHandle> findProcesses(ProcessRole role) {
    return processes.findProcesses(
        specs.stream().filter(spec -> spec.role() == role).map(ProcessSpec::name).toList());
  }
}

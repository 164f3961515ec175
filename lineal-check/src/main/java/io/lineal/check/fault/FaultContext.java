package io.lineal.check.fault;

import io.lineal.check.load.Concurrently;
import io.lineal.check.load.Endpoints;
import io.lineal.check.load.Workload;
import io.lineal.check.sandbox.Sandbox;
import io.lineal.check.verify.Violation;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.Polling;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The cluster of a run, and what a scenario needs to inject faults into it. */
public final class FaultContext {
  final LocalCluster cluster;
  final ClusterConfig config;
  final Endpoints endpoints;
  final StatusMonitor monitor;
  final FaultLog log;
  final Workload workload;
  final String runId;
  final int recordCount;
  final NodeFaults nodes;
  final WanFaults wan;
  final RandomGenerator random;
  private final ClusterOptions clusterOptions;
  private final @Nullable Sandbox sandbox;
  private final List<Concurrently.Step> finalChecks = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Long> counts = new LinkedHashMap<>();

  public FaultContext(
      LocalCluster cluster,
      ClusterOptions clusterOptions,
      @Nullable Sandbox sandbox,
      Endpoints endpoints,
      StatusMonitor monitor,
      FaultLog log,
      Workload workload,
      String runId,
      int recordCount,
      long seed)
      throws IOException {
    this.cluster = cluster;
    this.clusterOptions = clusterOptions;
    this.sandbox = sandbox;
    this.endpoints = endpoints;
    this.monitor = monitor;
    this.log = log;
    this.workload = workload;
    this.runId = runId;
    this.recordCount = recordCount;
    config = cluster.getConfig();
    nodes = new NodeFaults(cluster, log);
    wan = new WanFaults(config, cluster.getWan(), log);
    random = new SplittableRandom(seed);
  }

  /** Runs the scenario's own checks, once the traffic and the audit have ended. */
  public void runFinalChecks() throws IOException, InterruptedException {
    for (Concurrently.Step check : finalChecks) {
      check.run();
    }
  }

  /** Returns what the scenario has found outside the history. */
  public List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  public Map<String, Long> getCounts() {
    return Collections.unmodifiableMap(counts);
  }

  void addFinalCheck(Concurrently.Step check) {
    finalChecks.add(check);
  }

  void addViolations(List<Violation> found) {
    violations.addAll(found);
  }

  void addCount(String name, long value) {
    counts.put(name, value);
  }

  /** Returns the options of a temporary cluster whose ports follow those that the user chose. */
  ClusterOptions createSecondClusterOptions() {
    ClusterOptions options =
        ClusterOptions.forTemporaryDirectory().withSecure(clusterOptions.secure());
    Integer basePort = clusterOptions.basePort();
    return basePort == null
        ? options
        : options.withBasePort(basePort + LocalCluster.MAX_PORT_COUNT);
  }

  boolean hasSandbox() {
    return sandbox != null;
  }

  Sandbox getSandbox() {
    return Objects.requireNonNull(sandbox);
  }

  Suspensions getSuspensions() {
    return new Suspensions(getSandbox(), this);
  }

  PartialFaults getPartialFaults() {
    return new PartialFaults(getSandbox(), cluster, nodes, log);
  }

  void waitUntilReady() throws IOException {
    cluster.waitUntilReady(NodeFaults.RECOVERY_TIMEOUT);
  }

  /** Fails the run if {@code event} does not happen. */
  void waitForEvent(String event, Polling.Condition condition) throws IOException {
    waitForEvent(event, NodeFaults.RECOVERY_TIMEOUT, condition);
  }

  void waitForEvent(String event, Duration timeout, Polling.Condition condition)
      throws IOException {
    if (!Polling.waitUntil(timeout, condition)) {
      throw new IOException(
          String.format(Locale.ROOT, "expected %s within %d s", event, timeout.toSeconds()));
    }
  }

  /**
   * Runs {@code step}, and fails the run unless the status counter {@code name} grows at {@code
   * site}.
   */
  void expectIncrement(String name, int site, Concurrently.Step step)
      throws IOException, InterruptedException {
    long initialValue = monitor.sumCounter(name, site);
    step.run();
    waitForEvent(
        "an increase of %s at %s".formatted(name, config.getSite(site).name()),
        () -> monitor.sumCounter(name, site) > initialValue);
  }

  <T> T waitForValue(String event, Supplier<Optional<T>> supplier) throws IOException {
    List<T> values = new ArrayList<>();
    waitForEvent(event, () -> supplier.get().map(values::add).isPresent());
    return values.getFirst();
  }

  NodeConfig findLeader(int site, int partition) throws IOException {
    return config.getNode(
        waitForValue(
            "a leader of partition " + partition, () -> cluster.findLeader(site, partition)));
  }

  NodeConfig drawLeader(int site) throws IOException {
    return findLeader(site, random.nextInt(config.partitionCount()));
  }

  /** Returns the queue nodes of {@code site} in random order. */
  List<QueueNodeConfig> drawQueueNodes(int site) {
    List<QueueNodeConfig> queueNodes = new ArrayList<>(config.getSite(site).queueNodes());
    Collections.shuffle(queueNodes, random);
    return queueNodes;
  }

  int drawSite() {
    return random.nextInt(config.sites().size());
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  Duration drawDuration(int minMillis, int maxMillis) {
    return Duration.ofMillis(random.nextInt(minMillis, maxMillis));
  }

  /** Returns a time without heartbeats after which a standby has certainly taken over. */
  Duration getFailoverDuration() {
    return config.settings().suspicionTimeout().multipliedBy(2).plusSeconds(2);
  }
}

package io.lineal.check.fault;

import io.lineal.check.load.Endpoints;
import io.lineal.check.load.Recorder;
import io.lineal.check.load.Workload;
import io.lineal.check.sandbox.Sandbox;
import io.lineal.check.verify.Violation;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.FaultContext;
import io.lineal.cluster.fault.FaultLog;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The context of a {@link Scenario}: adds clients, seeded random choices, and violations outside
 * the history.
 */
public final class CheckContext extends FaultContext {
  final Endpoints endpoints;
  final StatusMonitor monitor;
  final Recorder recorder;
  final Workload workload;
  final String runId;
  final int recordCount;
  final RandomGenerator random;
  private final ClusterOptions clusterOptions;
  private final @Nullable Sandbox sandbox;
  private final @Nullable NodeBuilds builds;
  private final List<Concurrently.Step> finalChecks = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Long> counts = new LinkedHashMap<>();

  public CheckContext(
      LocalCluster cluster,
      ClusterOptions clusterOptions,
      @Nullable Sandbox sandbox,
      @Nullable NodeBuilds builds,
      Endpoints endpoints,
      StatusMonitor monitor,
      FaultLog log,
      Recorder recorder,
      Workload workload,
      String runId,
      int recordCount,
      long seed) {
    super(cluster, log, NodeFaults.RECOVERY_TIMEOUT);
    this.clusterOptions = clusterOptions;
    this.sandbox = sandbox;
    this.builds = builds;
    this.endpoints = endpoints;
    this.monitor = monitor;
    this.recorder = recorder;
    this.workload = workload;
    this.runId = runId;
    this.recordCount = recordCount;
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

  NodeBuilds getBuilds() {
    return Objects.requireNonNull(builds);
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
    return new PartialFaults(getSandbox(), nodes);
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

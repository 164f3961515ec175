package io.lineal.check;

import io.lineal.admin.Json;
import io.lineal.check.fault.CheckContext;
import io.lineal.check.fault.NodeBuilds;
import io.lineal.check.fault.Scenario;
import io.lineal.check.fault.StatusMonitor;
import io.lineal.check.history.History;
import io.lineal.check.load.AccessProbe;
import io.lineal.check.load.Auditor;
import io.lineal.check.load.Endpoints;
import io.lineal.check.load.HashWorkload;
import io.lineal.check.load.OutageProbes;
import io.lineal.check.load.Recorder;
import io.lineal.check.load.RequiredWrites;
import io.lineal.check.load.Workload;
import io.lineal.check.sandbox.Sandbox;
import io.lineal.check.verify.AccessCheck;
import io.lineal.check.verify.Violation;
import io.lineal.client.LinealException;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.FaultLog;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.server.process.Machine;
import io.lineal.verify.PartitionReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run: traffic, faults, recovery, the audit, and the check of the history. */
public final class CheckRun implements AutoCloseable {
  public static final String HISTORY_FILE = "history.json.gz";

  /** The traffic before the first fault and after the last. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(4);

  /**
   * A machine with fewer cores gets proportionally less traffic, because a saturated one completes
   * fewer calls.
   */
  private static final double FULL_TRAFFIC_CORE_COUNT = 16;

  private static final double MIN_TRAFFIC_SCALE = 0.2;

  private final ClusterConfig config;
  private final CheckOptions options;
  private final String runId = "check-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  private final Recorder recorder;
  private final List<String> problems = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Long> scenarioCounts = new LinkedHashMap<>();
  private final List<PartitionReport> audits = new ArrayList<>();
  private final Endpoints endpoints;
  private final StatusMonitor monitor;
  private final FaultLog log;
  private final HashWorkload hashes;
  private final Workload workload;
  private @Nullable OutageProbes outageProbes;

  private CheckRun(ClusterConfig config, CheckOptions options) throws IOException {
    this.config = config;
    this.options = options;
    log = new FaultLog(options.progress());
    recorder = new Recorder(log);
    endpoints = new Endpoints(config, options.seed());
    hashes = new HashWorkload(endpoints, recorder, runId);
    workload =
        new Workload(
            endpoints,
            recorder,
            runId,
            hashes,
            options.seed(),
            options.backgroundRate(),
            Math.clamp(
                Machine.detect().coreCount() / FULL_TRAFFIC_CORE_COUNT, MIN_TRAFFIC_SCALE, 1));
    monitor = new StatusMonitor(config, endpoints);
  }

  /** Runs {@code scenario} on a new cluster, which it removes afterwards. */
  public static CheckReport runScenario(
      Scenario scenario, ClusterOptions clusterOptions, CheckOptions options)
      throws IOException, InterruptedException {
    options.progress().accept("Starting a temporary cluster");
    if (!scenario.getSandboxFeatures().isEmpty()) {
      List<String> missing = Sandbox.findMissingFacilities(scenario.getSandboxFeatures());
      if (missing.isEmpty()) {
        return SandboxedRun.runScenario(scenario, clusterOptions, options);
      }
      if (scenario != Scenario.RANDOM) {
        throw new IOException(
            "the scenario %s needs %s".formatted(scenario.getName(), String.join("; ", missing)));
      }
      options
          .progress()
          .accept(
              "Omitting failing disks, cuts inside a site, reused addresses and suspensions, which need "
                  + String.join("; ", missing));
    }
    NodeBuilds builds =
        scenario.startsOnPreviousRelease()
            ? new NodeBuilds(Objects.requireNonNull(options.previousJarDirectory()))
            : null;
    try (LocalCluster cluster =
        builds == null
            ? LocalCluster.start(clusterOptions)
            : LocalCluster.start(clusterOptions, builds)) {
      return runOnCluster(scenario, cluster, clusterOptions, /* sandbox= */ null, builds, options);
    }
  }

  static CheckReport runOnCluster(
      Scenario scenario,
      LocalCluster cluster,
      ClusterOptions clusterOptions,
      @Nullable Sandbox sandbox,
      @Nullable NodeBuilds builds,
      CheckOptions options)
      throws IOException, InterruptedException {
    try (CheckRun run = new CheckRun(cluster.getConfig(), options)) {
      if (builds != null) {
        run.recorder.setPreviousReleaseTests(
            node -> !builds.isUpgraded(node),
            site ->
                run.config.getSite(site).storageNodes().stream()
                    .anyMatch(node -> !builds.isUpgraded(node.name())));
      }
      if (scenario.hasBoundedOutage()) {
        run.outageProbes = new OutageProbes(run.endpoints, run.recorder, run.runId);
        run.runStep(run.outageProbes::createRecords);
      }
      CheckContext context =
          new CheckContext(
              cluster,
              clusterOptions,
              sandbox,
              builds,
              run.endpoints,
              run.monitor,
              run.log,
              run.recorder,
              run.workload,
              run.runId,
              options.recordCount(),
              options.seed());
      Concurrently.Step faults = () -> scenario.injectFaults(context, options.duration());
      CheckReport report =
          scenario.purgesKeys()
              ? run.runWithoutWorkload(faults, context)
              : run.runAndCheck(
                  clusterOptions.secure() ? () -> run.probeAccessDuring(faults) : faults,
                  () -> run.runFinalChecks(context));
      if (report.evidenceDirectory() != null) {
        keepLogs(cluster, Path.of(report.evidenceDirectory()));
      }
      return report;
    }
  }

  /** Records against a running cluster. Its faults must end shortly after the duration. */
  public static CheckReport runExternal(ClusterConfig config, CheckOptions options)
      throws IOException, InterruptedException {
    try (CheckRun run = new CheckRun(config, options)) {
      return run.runAndCheck(
          () ->
              run.log.recordFault(
                  Fault.Kind.EXTERNAL,
                  config.name(),
                  Fault.ALL_SITES,
                  () -> Thread.sleep(options.duration())),
          () -> {});
    }
  }

  @Override
  public void close() {
    monitor.close();
    endpoints.close();
  }

  private CheckReport runAndCheck(Concurrently.Step faults, Concurrently.Step finalChecks)
      throws IOException, InterruptedException {
    runStep(new RequiredWrites(endpoints, recorder, runId)::createProbeKeys);
    runWorkload(faults);
    runStep(this::auditAndWrite);
    runStep(finalChecks);
    Set<Integer> copiedSites =
        config.sites().stream()
            .map(SiteConfig::id)
            .filter(site -> monitor.sumCounter("completed_copies", site) > 0)
            .collect(Collectors.toSet());
    History history = recorder.createHistory(copiedSites, audits);
    options
        .progress()
        .accept(String.format(Locale.ROOT, "Checking %,d calls", history.calls().size()));
    CheckReport report = CheckReport.create(history, violations, problems, collectCounts());
    return keepEvidence(report, history);
  }

  private CheckReport runWithoutWorkload(Concurrently.Step faults, CheckContext context)
      throws IOException, InterruptedException {
    runStep(faults);
    runStep(() -> runFinalChecks(context));
    History history = recorder.createHistory(Set.of(), audits);
    return keepEvidence(
        CheckReport.createUnchecked(history, violations, problems, collectCounts()), history);
  }

  private CheckReport keepEvidence(CheckReport report, History history) throws IOException {
    if (report.passed()) {
      return report;
    }
    Path directory = Files.createDirectories(options.outputDirectory().resolve(runId));
    history.write(directory.resolve(HISTORY_FILE));
    return report.withEvidenceDirectory(directory);
  }

  private void runWorkload(Concurrently.Step faults) throws InterruptedException {
    workload.startTasks();
    if (outageProbes != null) {
      workload.startProbes(outageProbes);
    }
    try {
      Thread.sleep(QUIET_PERIOD);
      runStep(faults);
      Thread.sleep(QUIET_PERIOD);
    } finally {
      workload
          .stopTasks()
          .ifPresent(failure -> problems.add("a call failed unexpectedly: " + failure));
    }
  }

  private void probeAccessDuring(Concurrently.Step faults)
      throws IOException, InterruptedException {
    AccessCheck check = new AccessCheck();
    try (AccessProbe _ = new AccessProbe(config, recorder, runId, options.seed(), check)) {
      faults.run();
    } finally {
      violations.addAll(check.getViolations());
      problems.addAll(check.findCoverageProblems());
      scenarioCounts.put("restricted_reads", check.getReadCount());
      scenarioCounts.put("denied_writes", check.getDeniedWriteCount());
    }
  }

  private void runFinalChecks(CheckContext context) throws IOException, InterruptedException {
    try {
      context.runFinalChecks();
    } finally {
      violations.addAll(context.getViolations());
      scenarioCounts.putAll(context.getCounts());
    }
  }

  private void auditAndWrite() throws IOException, InterruptedException {
    options.progress().accept("Auditing every replica");
    List<Integer> sites = new ArrayList<>(endpoints.listSiteIds());
    for (Fault fault : log.getFaults()) {
      if (fault.kind() == Fault.Kind.DESTROY_SITE) {
        sites.removeIf(fault::affectsSite);
      } else if (fault.kind() == Fault.Kind.REBUILD_SITE && !sites.contains(fault.site())) {
        sites.add(fault.site());
      }
    }
    audits.addAll(new Auditor(endpoints, recorder).auditReplicas(sites));
    // Mastership does not fail over between sites, so a destroyed site's records cannot be written.
    if (sites.size() == endpoints.listSiteIds().size()) {
      RequiredWrites writes = new RequiredWrites(endpoints, recorder, runId);
      writes.writeHotKeys();
      writes.writeTravelKey();
      hashes.readKeys();
    }
  }

  /** A step that fails makes the run fail, but what was recorded is still checked. */
  private void runStep(Concurrently.Step step) throws InterruptedException {
    try {
      step.run();
    } catch (IOException | LinealException e) {
      problems.add(String.valueOf(e.getMessage()));
      options.progress().accept("Problem: " + e.getMessage());
    }
  }

  private Map<String, Long> collectCounts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("relay_faults", endpoints.getRelayFaultCount());
    for (String name :
        List.of("commits", "moves", "failovers", "checkpoints", "completed_copies")) {
      counts.put(name, monitor.sumCounter(name, Fault.ALL_SITES));
    }
    counts.putAll(scenarioCounts);
    return counts;
  }

  private static void keepLogs(LocalCluster cluster, Path directory) throws IOException {
    for (NodeConfig node : cluster.getConfig().getNodes()) {
      Files.copy(cluster.getLogFile(node.name()), directory.resolve(node.name() + ".log"));
    }
    Files.writeString(directory.resolve("cluster-status.json"), Json.format(cluster.getStatus()));
  }
}

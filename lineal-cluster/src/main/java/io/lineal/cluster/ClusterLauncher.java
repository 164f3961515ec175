package io.lineal.cluster;

import io.lineal.admin.ListenPorts;
import io.lineal.admin.NodeProbe;
import io.lineal.admin.Polling;
import io.lineal.config.ClusterConfig;
import io.lineal.security.SecurityAdmin;
import io.lineal.server.process.Machine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Starts the processes of a cluster that are down, and waits for them. */
final class ClusterLauncher {
  private static final int MAX_REPORTED_PROBLEM_COUNT = 5;

  private final ClusterConfig config;
  private final ClusterDirectory directory;
  private final ProcessTable processes;

  ClusterLauncher(ClusterConfig config, ClusterDirectory directory, ProcessTable processes) {
    this.config = config;
    this.directory = directory;
    this.processes = processes;
  }

  /** Writes the configuration and starts what is down. The caller holds the directory's lock. */
  static void launchCluster(
      ClusterOptions options,
      ClusterDirectory directory,
      ProcessTable processes,
      ProcessEnvironment environment)
      throws IOException {
    Path configFile = directory.getConfigFile();
    ClusterConfig existing = Files.exists(configFile) ? directory.readConfig() : null;
    ClusterConfig config =
        existing == null
            ? environment.adaptConfig(planCluster(options, directory))
            : ClusterPlanner.updateConfig(existing, options);
    boolean changed = !config.equals(existing);
    if (changed && !processes.findProcesses().isEmpty()) {
      throw new IOException(
          "the cluster is running; change its settings with 'lineal cluster restart --set'");
    }
    ClusterLauncher launcher = new ClusterLauncher(config, directory, processes);
    List<ProcessSpec> specs = launcher.findStartableProcesses();
    if (existing == null && options.secure()) {
      createSecurityFiles(config);
    }
    if (changed) {
      config.write(configFile);
    }
    launcher.startProcesses(specs, StatusCollector::collectStartupProblems);
  }

  private static void createSecurityFiles(ClusterConfig config) throws IOException {
    try (SecurityAdmin admin = new SecurityAdmin(config)) {
      admin.createMissingFiles(Duration.ofDays(SecurityAdmin.DEFAULT_VALIDITY_DAYS));
      admin.addLocalAdmin();
    }
  }

  static ClusterConfig planCluster(ClusterOptions options, ClusterDirectory directory)
      throws IOException {
    long freeDiskBytes = Files.getFileStore(directory.root()).getUsableSpace();
    return new ClusterPlanner(options, directory).createConfig(Machine.detect(), freeDiskBytes);
  }

  /** Checks all ports first, so that a conflict starts nothing and records no base port. */
  private List<ProcessSpec> findStartableProcesses() throws IOException {
    Set<String> running = processes.findProcesses().keySet();
    List<ProcessSpec> missing =
        ProcessSpec.listProcesses(config, directory).stream()
            .filter(spec -> !running.contains(spec.name()))
            .toList();
    for (ProcessSpec spec : missing) {
      ListenPorts.checkAvailable(spec.name(), spec.addresses());
    }
    return missing;
  }

  /** Starts storage nodes last: until the queue is up, they would only compete for the CPU. */
  private void startProcesses(
      List<ProcessSpec> specs, Function<StatusCollector, List<String>> problemFinder)
      throws IOException {
    Duration timeout = LocalCluster.START_TIMEOUT;
    List<ProcessSpec> first =
        specs.stream().filter(spec -> spec.role() != ProcessRole.STORAGE).toList();
    for (ProcessSpec spec : first) {
      processes.startProcess(spec);
    }
    waitForNoProblems(first, timeout, StatusCollector::collectQueueProblems);
    for (ProcessSpec spec : specs) {
      if (spec.role() == ProcessRole.STORAGE) {
        processes.startProcess(spec);
      }
    }
    waitForNoProblems(specs, timeout, problemFinder);
  }

  /**
   * Starts the nodes of a new site, which is not ready until it is added. The caller holds the
   * lock.
   */
  void startSite(List<ProcessSpec> specs) throws IOException {
    startProcesses(
        specs,
        _ ->
            specs.stream()
                .filter(
                    spec ->
                        spec.role() == ProcessRole.STORAGE
                            && !NodeProbe.isListening(spec.addresses().getLast()))
                .map(spec -> spec.name() + " does not listen")
                .toList());
  }

  void startProcess(ProcessSpec spec) throws IOException {
    synchronized (processes) {
      try (Closeable _ = directory.acquireLock()) {
        if (processes.findProcess(spec.name()).isPresent()) {
          throw new IOException(spec.name() + " is already running");
        }
        ListenPorts.checkAvailable(spec.name(), spec.addresses());
        processes.startProcess(spec);
      }
    }
  }

  /** Fails at once if one of {@code required} exits. */
  void waitForNoProblems(
      List<ProcessSpec> required,
      Duration timeout,
      Function<StatusCollector, List<String>> problemFinder)
      throws IOException {
    AtomicReference<List<String>> lastProblems = new AtomicReference<>(List.of());
    Polling.Condition hasNoProblem =
        () -> {
          Map<String, ProcessHandle> running = processes.findProcesses();
          checkRunning(required, running.keySet());
          List<String> problems =
              problemFinder.apply(new StatusCollector(config, directory, running));
          lastProblems.set(problems);
          return problems.isEmpty();
        };
    if (!Polling.waitUntil(timeout, hasNoProblem)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "not ready after %d s: %s; the logs are in %s",
              timeout.toSeconds(),
              String.join(
                  "; ", lastProblems.get().stream().limit(MAX_REPORTED_PROBLEM_COUNT).toList()),
              directory.getLogDirectory()));
    }
  }

  private void checkRunning(List<ProcessSpec> required, Set<String> running) throws IOException {
    for (ProcessSpec spec : required) {
      if (!running.contains(spec.name())) {
        Path logFile = directory.getLogFile(spec.name());
        throw new IOException(
            "%s exited; %s ends with:%n%s"
                .formatted(spec.name(), logFile, processes.readLogTail(spec.name())));
      }
    }
  }
}

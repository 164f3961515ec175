package io.lineal.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.admin.Polling;
import io.lineal.files.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Starts, finds and signals the processes of one cluster directory.
 *
 * <p>A process is identified by two JVM options, which name the directory and the node. Unlike a
 * pid file, they cannot be stale, and they exist from the instant that the process does.
 */
final class ProcessTable {
  private static final String NAME_OPTION = "-Dlineal.process=";
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  private static final int LOG_TAIL_BYTES = 2000;

  private final ClusterDirectory directory;
  private final String directoryOption;
  private final ProcessEnvironment environment;
  private final Map<String, Process> children = new ConcurrentHashMap<>();
  private final Map<String, Long> logStartOffsets = new ConcurrentHashMap<>();
  private volatile Map<String, ProcessHandle> lastFound = Map.of();
  private boolean closed;

  ProcessTable(ClusterDirectory directory) {
    this(directory, ProcessEnvironment.DEFAULT);
  }

  ProcessTable(ClusterDirectory directory, ProcessEnvironment environment) {
    this.environment = environment;
    this.directory = directory;
    this.directoryOption = "-Dlineal.cluster=" + directory.root();
  }

  synchronized void startProcess(ProcessSpec spec) throws IOException {
    if (closed) {
      throw new IOException("the cluster in %s is closed".formatted(directory.root()));
    }
    Path temporaryDirectory = directory.getTemporaryDirectory(spec.name());
    FileTrees.deleteTree(temporaryDirectory);
    PrivateFiles.prepareDirectory(temporaryDirectory);
    PrivateFiles.prepareDirectory(directory.getLogDirectory());
    List<String> options = new ArrayList<>(List.of(NAME_OPTION + spec.name(), directoryOption));
    options.add("-Djava.io.tmpdir=" + temporaryDirectory);
    options.addAll(spec.jvmOptions());
    File logFile = directory.getLogFile(spec.name()).toFile();
    logStartOffsets.put(spec.name(), logFile.length());
    Process process =
        JavaCommand.createBuilder(
                environment.createCommandPrefix(spec.name()),
                spec.cpus(),
                options,
                spec.arguments())
            .directory(directory.getLogDirectory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(logFile))
            .start();
    children.put(spec.name(), process);
  }

  /** Returns the running processes by name, including those that other commands started. */
  Map<String, ProcessHandle> findProcesses() {
    Map<String, ProcessHandle> processes = new HashMap<>();
    try (Stream<ProcessHandle> handles = ProcessHandle.allProcesses()) {
      handles.forEach(handle -> readName(handle).ifPresent(name -> processes.put(name, handle)));
    }
    // A child has no readable command line while setsid replaces itself with the JVM.
    children.forEach(
        (name, child) -> {
          if (child.isAlive()) {
            processes.put(name, child.toHandle());
          }
        });
    lastFound = Map.copyOf(processes);
    return processes;
  }

  /** Searches all processes of the machine only if one of {@code names} is not where it was. */
  List<ProcessHandle> findProcesses(List<String> names) {
    Map<String, ProcessHandle> known = lastFound;
    boolean unchanged =
        names.stream()
            .map(known::get)
            .allMatch(process -> process != null && readName(process).isPresent());
    Map<String, ProcessHandle> running = unchanged ? known : findProcesses();
    return names.stream().map(running::get).filter(Objects::nonNull).toList();
  }

  Optional<ProcessHandle> findProcess(String name) {
    return findProcesses(List.of(name)).stream().findFirst();
  }

  /** Returns the end of a process's log, without the runs before the one that was started here. */
  String readLogTail(String name) throws IOException {
    Path file = directory.getLogFile(name);
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(
          Math.max(logStartOffsets.getOrDefault(name, 0L), Files.size(file) - LOG_TAIL_BYTES));
      return new String(input.readNBytes(LOG_TAIL_BYTES), UTF_8).strip();
    }
  }

  /** Sends a signal, such as STOP, for which {@link ProcessHandle} has no method. */
  void sendSignal(ProcessHandle process, String signal) throws IOException {
    Process kill =
        new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.pid())
            .redirectError(Redirect.DISCARD)
            .start();
    if (kill.onExit().join().exitValue() != 0 && process.isAlive()) {
      throw new IOException(
          String.format(Locale.ROOT, "cannot send SIG%s to process %d", signal, process.pid()));
    }
  }

  /** Sends SIGTERM, then SIGKILL to the processes that remain after {@code gracePeriod}. */
  void terminateProcesses(Collection<ProcessHandle> processes, Duration gracePeriod)
      throws IOException {
    for (ProcessHandle process : processes) {
      process.destroy();
    }
    for (ProcessHandle process : processes) {
      sendSignal(process, "CONT"); // A frozen process handles SIGTERM only once it runs.
    }
    if (!waitForExit(processes, gracePeriod)) {
      killProcesses(processes);
    }
  }

  void killProcesses(Collection<ProcessHandle> processes) throws IOException {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!waitForExit(processes, KILL_TIMEOUT)) {
      throw new IOException("of the processes %s, some survived SIGKILL".formatted(processes));
    }
  }

  /** Kills every process, and refuses to start more. */
  synchronized void close() throws IOException {
    closed = true;
    killProcesses(findProcesses().values());
  }

  private Optional<String> readName(ProcessHandle process) {
    List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
    return arguments.contains(directoryOption)
        ? arguments.stream()
            .filter(argument -> argument.startsWith(NAME_OPTION))
            .map(argument -> argument.substring(NAME_OPTION.length()))
            .findFirst()
        : Optional.empty();
  }

  private boolean waitForExit(Collection<ProcessHandle> processes, Duration timeout)
      throws IOException {
    return Polling.waitUntil(
        timeout,
        () ->
            processes.stream().allMatch(ProcessStatistics::hasExited)
                && children.values().stream()
                    .noneMatch(child -> child.isAlive() && processes.contains(child.toHandle())));
  }
}

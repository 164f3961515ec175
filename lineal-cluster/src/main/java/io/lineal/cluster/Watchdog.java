package io.lineal.cluster;

import io.lineal.queue.net.ThreadScheduling;
import io.lineal.server.process.JvmOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Ends a cluster when the process that owns it ends.
 *
 * <p>A shutdown hook covers a normal exit, SIGINT and SIGTERM. For SIGKILL there is a small process
 * that waits for the end of a pipe from the owner. Nodes could not watch that pipe themselves,
 * because they may be frozen.
 */
final class Watchdog {
  /** Lets a process that the owner was starting when it died reach its JVM's command line. */
  private static final Duration SECOND_PASS_DELAY = Duration.ofMillis(500);

  private final ClusterDirectory directory;
  private final ProcessTable processes;
  private final boolean temporary;
  private final Process process;
  private final Thread shutdownHook = new Thread(this::removeClusterAtExit, "cluster-cleanup");
  private boolean dismissed;

  private Watchdog(
      ClusterDirectory directory, ProcessTable processes, boolean temporary, Process process) {
    this.directory = directory;
    this.processes = processes;
    this.temporary = temporary;
    this.process = process;
  }

  static Watchdog start(ClusterDirectory directory, ProcessTable processes, boolean temporary)
      throws IOException {
    List<String> arguments =
        List.of(Watchdog.class.getName(), directory.root().toString(), Boolean.toString(temporary));
    Process process =
        JavaCommand.createBuilder(
                List.of(), ThreadScheduling.getProcessCpus(), JvmOptions.forWatchdog(), arguments)
            .redirectOutput(Redirect.DISCARD)
            .start();
    Watchdog watchdog = new Watchdog(directory, processes, temporary, process);
    Runtime.getRuntime().addShutdownHook(watchdog.shutdownHook);
    return watchdog;
  }

  /** The arguments are the cluster's directory, and whether to delete it. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    System.in.transferTo(OutputStream.nullOutputStream());
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    ProcessTable processes = new ProcessTable(directory);
    processes.close();
    Thread.sleep(SECOND_PASS_DELAY);
    removeCluster(directory, processes, Boolean.parseBoolean(arguments[1]));
  }

  /** Kills the cluster's processes now, and deletes its directory if that is temporary. */
  synchronized void removeCluster() throws IOException {
    if (!dismissed) {
      removeCluster(directory, processes, temporary);
      dismiss();
    }
  }

  private static void removeCluster(
      ClusterDirectory directory, ProcessTable processes, boolean temporary) throws IOException {
    processes.close();
    if (temporary) {
      FileTrees.deleteTree(directory.root());
    }
  }

  /** Lets the cluster outlive this process. */
  synchronized void dismiss() {
    dismissed = true;
    // Process.destroyForcibly would close the pipe, and race with the signal.
    process.toHandle().destroyForcibly();
    process.onExit().join();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shuttingDown) {
      // The hook has already started, and finds nothing left to do.
    }
  }

  private void removeClusterAtExit() {
    try {
      removeCluster();
    } catch (IOException e) {
      LoggerFactory.getLogger(Watchdog.class)
          .warn("Removing the cluster in {} failed; the watchdog retries", directory.root(), e);
    }
  }
}

package io.lineal.check.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.cluster.FileTrees;
import io.lineal.cluster.JavaCommand;
import io.lineal.queue.net.ThreadScheduling;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs a JVM in network, mount and PID namespaces of its own. When that JVM ends, the kernel
 * removes its processes, mounts, loop devices and firewall rules. A second JVM, the watchdog, then
 * removes the cgroup and the directory. Both act on the end of their standard input, so they also
 * do when this process is killed.
 */
public final class SandboxProcess implements Closeable {
  static final List<String> UNSHARE_COMMAND =
      List.of("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc");

  private final Path directory;
  private final Process watchdog;

  private SandboxProcess(Path directory) throws IOException {
    this.directory = directory;
    watchdog =
        createBuilder(List.of(), JvmOptions.forWatchdog(), SandboxProcess.class)
            .redirectErrorStream(false)
            .redirectError(Redirect.INHERIT)
            .start();
  }

  public static SandboxProcess create() throws IOException {
    return new SandboxProcess(Files.createTempDirectory("lineal-sandbox-").toRealPath());
  }

  /** The watchdog. Its argument is the sandbox's directory. */
  public static void main(String[] arguments) throws IOException {
    System.in.transferTo(OutputStream.nullOutputStream());
    Path directory = Path.of(arguments[0]);
    Optional<IoCgroup> cgroup = IoCgroup.forSandbox(directory);
    if (cgroup.isPresent()) {
      cgroup.get().delete();
    }
    FileTrees.deleteTree(directory);
  }

  /** Returns the directory that this process and the sandbox share. */
  public Path getDirectory() {
    return directory;
  }

  /**
   * Runs {@code mainClass}, which gets the directory as its argument and must call {@link
   * Sandbox#enter}. It returns when the JVM has exited.
   */
  public void runClass(Class<?> mainClass, Consumer<String> output) throws IOException {
    Process process =
        createBuilder(UNSHARE_COMMAND, JvmOptions.forGenerator(Machine.detect(), true), mainClass)
            .start();
    try (BufferedReader reader = process.inputReader(UTF_8);
        OutputStream _ = process.getOutputStream()) {
      reader.lines().forEach(output);
    }
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("the sandbox exited with code " + process.exitValue());
    }
  }

  @Override
  public void close() throws IOException {
    watchdog.getOutputStream().close();
    if (watchdog.onExit().join().exitValue() != 0) {
      throw new IOException("cannot remove the sandbox " + directory);
    }
  }

  private ProcessBuilder createBuilder(
      List<String> commandPrefix, List<String> jvmOptions, Class<?> mainClass) {
    return JavaCommand.createBuilder(
        commandPrefix,
        ThreadScheduling.getProcessCpus(),
        jvmOptions,
        List.of(mainClass.getName(), directory.toString()));
  }
}

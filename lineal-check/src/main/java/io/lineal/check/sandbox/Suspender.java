package io.lineal.check.sandbox;

import static io.lineal.check.sandbox.Programs.runProgram;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lineal.admin.Polling;
import io.lineal.cluster.fault.Concurrently.Step;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Suspends single processes as a machine is suspended: their monotonic clocks stop too. Linux
 * cannot change those for a running process, so each one preloads suspension.c. That also steps its
 * wall clock.
 */
public final class Suspender {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final Path library;

  /** Compiles the library into {@code directory}. */
  Suspender(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    library = directory.resolve("suspension.so");
    Path source = directory.resolve("suspension.c");
    try (InputStream input = Suspender.class.getResourceAsStream("suspension.c")) {
      Files.copy(input, source);
    }
    runProgram("cc", "-shared", "-fPIC", "-O2", "-o", library, source);
  }

  /** Returns the command that runs a program with the clocks of the process {@code name}. */
  List<String> createCommandPrefix(String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.exists(file)) {
      Files.write(file, new byte[2 * Long.BYTES]);
    }
    return List.of("env", "LD_PRELOAD=" + library, "SUSPENSION_FILE=" + file);
  }

  /** Suspends the process {@code name}, which has {@code pid}, while {@code step} runs. */
  public void suspendProcess(String name, long pid, Step step)
      throws IOException, InterruptedException {
    runProgram("sh", "-c", "kill -s STOP " + pid);
    if (!Polling.waitUntil(STOP_TIMEOUT, () -> hasStopped(pid))) {
      throw new IOException(name + " does not stop");
    }
    long startNanos = System.nanoTime();
    try {
      step.run();
    } finally {
      Path file = directory.resolve(name);
      ByteBuffer total = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.nativeOrder());
      total.putLong(0, total.getLong(0) + System.nanoTime() - startNanos);
      Files.write(file, total.array(), WRITE);
      runProgram("sh", "-c", "kill -s CONT " + pid);
    }
  }

  /**
   * Makes the wall clock of the process {@code name} differ from the machine's by {@code offset}.
   */
  public void setClockOffset(String name, Duration offset) throws IOException {
    // A store into a mapping is atomic for the running process, unlike a write.
    try (FileChannel channel = FileChannel.open(directory.resolve(name), READ, WRITE)) {
      channel
          .map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES)
          .order(ByteOrder.nativeOrder())
          .putLong(Long.BYTES, offset.toNanos());
    }
  }

  /** The state is T once the main thread has stopped; the signal has then reached all others. */
  private static boolean hasStopped(long pid) throws IOException {
    return Files.readString(Path.of("/proc", Long.toString(pid), "status")).contains("State:\tT");
  }
}

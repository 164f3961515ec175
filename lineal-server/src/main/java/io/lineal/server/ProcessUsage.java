package io.lineal.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** The CPU time and memory of this process. */
final class ProcessUsage {
  private static final Path PROCESS_STATUS_FILE = Path.of("/proc/self/status");

  private ProcessUsage() {}

  static double readCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
        / 1000.0;
  }

  /** Returns 0 on a platform without procfs. */
  static long readResidentBytes() {
    try (Stream<String> lines = Files.lines(PROCESS_STATUS_FILE)) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}

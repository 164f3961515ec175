package io.lineal.cluster;

import io.lineal.config.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reads what Linux reports about a process and {@link ProcessHandle} does not. */
public final class ProcessStatistics {
  private ProcessStatistics() {}

  /**
   * Counts a zombie as exited, because a container's init process may never reap it. Its sockets
   * and file locks are released once its other threads have ended.
   */
  static boolean hasExited(ProcessHandle process) {
    return !process.isAlive()
        || (readField(process, "State").orElse("Z").startsWith("Z")
            && readField(process, "Threads").orElse("1").equals("1"));
  }

  public static long getResidentBytes(ProcessHandle process) {
    return readField(process, "VmRSS").map(Units::parseSize).orElse(0L);
  }

  public static long getPeakResidentBytes(ProcessHandle process) {
    return readField(process, "VmHWM").map(Units::parseSize).orElse(0L);
  }

  private static Optional<String> readField(ProcessHandle process, String field) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith(field + ":"))
          .map(line -> line.substring(field.length() + 1).strip())
          .findFirst();
    } catch (IOException exited) {
      return Optional.empty();
    }
  }
}

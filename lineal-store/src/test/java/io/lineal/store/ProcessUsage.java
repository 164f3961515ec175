package io.lineal.store;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** What this process has consumed so far, for {@link StoreBenchmark}. */
record ProcessUsage(
    long wallNanos, long cpuNanos, long ownerCpuNanos, long writtenBytes, long readCallCount) {
  static ProcessUsage read() throws IOException {
    return new ProcessUsage(
        System.nanoTime(),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
        readCounter("io", "write_bytes:"),
        readCounter("io", "syscr:"));
  }

  /** Prints what has been consumed since this snapshot, per record. */
  void printDifference(String name, long recordCount) throws IOException {
    ProcessUsage end = read();
    System.out.printf(
        "%s: %d records in %.2f s; each %.1f us of CPU (owner %.1f), %d bytes written, %.2f reads;"
            + " RSS %d MB%n",
        name,
        recordCount,
        (end.wallNanos - wallNanos) / 1e9,
        (end.cpuNanos - cpuNanos) / 1e3 / recordCount,
        (end.ownerCpuNanos - ownerCpuNanos) / 1e3 / recordCount,
        (end.writtenBytes - writtenBytes) / recordCount,
        (double) (end.readCallCount - readCallCount) / recordCount,
        readCounter("status", "VmRSS:") / 1000);
  }

  private static long readCounter(String file, String label) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}

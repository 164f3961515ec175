package io.lineal.server;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.lineal.frontend.QueueNodeStatus;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.server.placement.ReplicaReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The status document of a storage node. docs/wire-protocol.md lists its members. */
record NodeReport(
    String node,
    String site,
    int generation,
    boolean ready,
    Map<String, Integer> formats,
    long pid,
    double cpuSeconds,
    long rssBytes,
    long crossSiteBytesSent,
    List<Integer> preferredPartitions,
    List<ReplicaReport> replicas,
    List<ReplicaLatencies.Histogram> latencies,
    List<QueueNodeStatus> queueNodes) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  private static final Path PROCESS_STATUS_FILE = Path.of("/proc/self/status");

  static NodeReport create(
      String node,
      String site,
      int generation,
      boolean ready,
      long crossSiteBytesSent,
      List<Integer> preferredPartitions,
      List<ReplicaReport> replicas,
      List<ReplicaLatencies.Histogram> latencies,
      List<QueueNodeStatus> queueNodes) {
    ProcessHandle process = ProcessHandle.current();
    double cpuSeconds = process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0;
    return new NodeReport(
        node,
        site,
        generation,
        ready,
        FormatVersions.getVersions(),
        process.pid(),
        cpuSeconds,
        readResidentBytes(),
        crossSiteBytesSent,
        preferredPartitions,
        replicas,
        latencies,
        queueNodes);
  }

  String toJson() {
    return formatJson(this);
  }

  static String formatJson(Object document) {
    try {
      return MAPPER.writeValueAsString(document);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns 0 on a platform without procfs. */
  private static long readResidentBytes() {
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

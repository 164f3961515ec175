package io.lineal.frontend.monitor;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Request;
import io.lineal.status.LatencyHistogram;
import io.lineal.status.LatencyHistogram.Bucket;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** How long the replicas of one node took to answer a sample of their requests. Thread-safe. */
public final class ReplicaLatencies {
  private enum Operation {
    READ,
    READ_LATEST,
    WRITE;

    static Operation classify(Request request) {
      if (request instanceof ReadRequest read) {
        return read.level() == ReadLevel.LATEST ? READ_LATEST : READ;
      }
      return WRITE;
    }

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final PrometheusMeterRegistry registry;
  private final Map<Operation, Timer> timers = new EnumMap<>(Operation.class);

  public ReplicaLatencies(String siteName, String nodeName) {
    registry = NodeMetrics.createRegistry(siteName, nodeName);
    for (Operation operation : Operation.values()) {
      timers.put(
          operation,
          Timer.builder("lineal.request")
              .description("Latency at the replica of a sample of the requests of all interfaces")
              .serviceLevelObjectives(RequestTimers.BUCKETS)
              .tag("operation", operation.getLabel())
              .register(registry));
    }
  }

  public void recordSample(Request request, long elapsedNanos) {
    requireNonNull(timers.get(Operation.classify(request))).record(elapsedNanos, NANOSECONDS);
  }

  public List<LatencyHistogram> getHistograms() {
    return timers.entrySet().stream()
        .map(timer -> createHistogram(timer.getKey(), timer.getValue().takeSnapshot()))
        .toList();
  }

  String scrape() {
    return registry.scrape();
  }

  private static LatencyHistogram createHistogram(Operation operation, HistogramSnapshot snapshot) {
    List<Bucket> buckets =
        Stream.of(snapshot.histogramCounts())
            .map(bucket -> new Bucket(bucket.bucket(MILLISECONDS), (long) bucket.count()))
            .toList();
    return new LatencyHistogram(operation.getLabel(), snapshot.count(), buckets);
  }
}

package io.lineal.cli;

import io.lineal.files.DurableFiles;
import io.lineal.verify.PartitionReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Keeps each partition's latest result in a file for the node exporter's textfile collector. */
final class VerifyMetrics {
  private record Result(PartitionReport report, int unreachableSiteCount, Instant time) {}

  private final Path file;
  private final Map<Integer, Result> results = new TreeMap<>();

  VerifyMetrics(Path file) {
    this.file = file;
  }

  synchronized void addReport(PartitionReport report, int unreachableSiteCount) {
    results.put(report.partition(), new Result(report, unreachableSiteCount, Instant.now()));
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    addGauges(registry, "keys", "Keys compared", result -> result.report.keyCount());
    addGauges(
        registry,
        "differing.keys",
        "Keys whose replicas differ by more than lag",
        result -> result.report.differingKeyCount());
    addGauges(
        registry,
        "complete",
        "1 if every replica was compared",
        result -> result.report.unavailable().size() + result.unreachableSiteCount == 0 ? 1 : 0);
    addGauges(
        registry,
        "timestamp.seconds",
        "When the comparison ended",
        result -> result.time.getEpochSecond());
    try {
      DurableFiles.writeString(file, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      registry.close();
    }
  }

  private void addGauges(
      PrometheusMeterRegistry registry,
      String name,
      String description,
      ToDoubleFunction<Result> value) {
    results.forEach(
        (partition, result) ->
            Gauge.builder("lineal.verify." + name, result, value)
                .description(description)
                .tag("partition", partition.toString())
                .register(registry));
  }
}

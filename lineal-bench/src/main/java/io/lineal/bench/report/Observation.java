package io.lineal.bench.report;

import io.lineal.bench.driver.ResourceSample;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** The resource use of the generator and of the servers at one instant. */
public record Observation(
    long nanos, long generatorCpuNanos, CpuTicks machineTicks, Optional<ResourceSample> servers) {
  public double computeGeneratorCores(Observation earlier) {
    return (double) (generatorCpuNanos - earlier.generatorCpuNanos) / (nanos - earlier.nanos);
  }

  public Optional<Double> computeServerCores(Observation earlier) {
    return computeRate(earlier, sample -> sample.storageCpuSeconds() + sample.queueCpuSeconds());
  }

  /** Returns the increase of {@code total} per second. */
  Optional<Double> computeRate(Observation earlier, ToDoubleFunction<ResourceSample> total) {
    double seconds = (nanos - earlier.nanos) / 1e9;
    return servers.flatMap(
        end ->
            earlier.servers.map(
                start -> (total.applyAsDouble(end) - total.applyAsDouble(start)) / seconds));
  }
}

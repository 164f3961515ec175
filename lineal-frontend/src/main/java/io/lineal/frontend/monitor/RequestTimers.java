package io.lineal.frontend.monitor;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.protocol.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The latency and the failures of one protocol's record operations. */
public final class RequestTimers {
  /** The values of the {@code operation} label. */
  public enum Operation {
    READ,
    WRITE,
    SCAN
  }

  static final Duration[] BUCKETS =
      DoubleStream.of(0.1, 0.25, 0.5, 1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500)
          .mapToObj(millis -> Duration.ofNanos(Math.round(millis * 1e6)))
          .toArray(Duration[]::new);

  private record Meters(Timer latency, Counter conditionFailed, Counter refused, Counter unknown) {}

  private final Map<Operation, Meters> meters = new EnumMap<>(Operation.class);
  private final Counter immediateCount;

  RequestTimers(MeterRegistry registry, String protocol) {
    immediateCount =
        Counter.builder("lineal.frontend.immediate.reads")
            .description("Reads that were answered without waiting")
            .tag("protocol", protocol)
            .register(registry);
    for (Operation operation : Operation.values()) {
      Tags tags =
          Tags.of("protocol", protocol, "operation", operation.name().toLowerCase(Locale.ROOT));
      var failures =
          Counter.builder("lineal.frontend.failures")
              .description("HTTP and Redis record operations that failed")
              .tags(tags)
              .withRegistry(registry);
      Timer latency =
          Timer.builder("lineal.frontend.request")
              .description("Latency of HTTP and Redis record operations, except immediate reads")
              .serviceLevelObjectives(BUCKETS)
              .tags(tags)
              .register(registry);
      meters.put(
          operation,
          new Meters(
              latency,
              failures.withTag("outcome", "condition_failed"),
              failures.withTag("outcome", "refused"),
              failures.withTag("outcome", "unknown")));
    }
  }

  /**
   * Counts a read that was answered without waiting. Timing it would cost a tenth of its CPU time
   * (journal/frontend-read-path.md).
   */
  public void countImmediateRead() {
    immediateCount.increment();
  }

  /** Records an operation that started at {@code startNanos}, once it has ended. */
  public <T> CompletableFuture<T> measure(
      Operation operation, long startNanos, CompletableFuture<T> result) {
    return result.whenComplete((_, failure) -> recordOperation(operation, startNanos, failure));
  }

  /** Records an operation that started at {@code startNanos}, and has just ended. */
  public void recordOperation(Operation operation, long startNanos, @Nullable Throwable failure) {
    Throwable cause = failure == null ? null : LinealException.unwrap(failure);
    if (cause instanceof RefusedException refusal && refusal.getStatus() == Status.NOT_ORDERED) {
      return; // T6: the operation runs again.
    }
    Meters selected = requireNonNull(meters.get(operation));
    selected.latency().record(System.nanoTime() - startNanos, NANOSECONDS);
    if (cause != null) {
      getFailureCounter(selected, cause).increment();
    }
  }

  private static Counter getFailureCounter(Meters meters, Throwable failure) {
    return switch (failure) {
      case ConditionFailedException _ -> meters.conditionFailed();
      case UnknownOutcomeException _ -> meters.unknown();
      default -> meters.refused();
    };
  }
}

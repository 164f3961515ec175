package io.lineal.bench.fault;

import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Adds a client that takes all that a site will give it. The p99 of the site's other clients may
 * double or reach 10 ms, and none of their requests may fail.
 */
final class NoisyNeighbour extends FaultMeasurement {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);
  private static final double ALLOWED_P99_MILLIS = 10;
  private static final int LARGE_VALUE_BYTES = 1_000_000;

  /** Bounds the CPU time that refusals within the client take. */
  private static final int FAILURES_PER_MILLISECOND = 400;

  enum Traffic {
    WRITE_FLOOD(20_000, 8192),
    LARGE_READS(16, 256);

    private final int keyCount;
    private final int maxInFlightCount;

    Traffic(int keyCount, int maxInFlightCount) {
      this.keyCount = keyCount;
      this.maxInFlightCount = maxInFlightCount;
    }
  }

  private final Traffic traffic;
  private final ControlComparison comparison;
  private final LinealClient client;
  private final List<Key> keys;

  NoisyNeighbour(BenchContext context, Traffic traffic) {
    super(context);
    this.traffic = traffic;
    comparison = new ControlComparison(context, SETTLING_TIME);
    client = context.probes.getClient(context.site.id());
    keys =
        IntStream.range(0, traffic.keyCount)
            .mapToObj(index -> Key.of("probe:" + context.fault + ":" + index))
            .toList();
  }

  /** Creates the records, so that the fault neither inserts nor moves any. */
  @Override
  public void onReady() {
    boolean isLarge = traffic == Traffic.LARGE_READS;
    Write write =
        Write.replace(Map.of("probe", createText(isLarge ? LARGE_VALUE_BYTES : 100)))
            .withMasterSite(context.site.id())
            .withTimeout(Duration.ofSeconds(10));
    int batchSize = isLarge ? 1 : 500;
    for (int index = 0; index < keys.size(); index += batchSize) {
      keys.subList(index, index + batchSize).stream()
          .map(key -> client.writeAsync(key, write))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static String createText(int length) {
    return RandomGenerator.getDefault()
        .ints(length, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  @Override
  List<Figure> injectFault() throws InterruptedException {
    Write update = Probes.createWrite(context.site.id());
    Function<Key, CompletableFuture<?>> request =
        traffic == Traffic.LARGE_READS
            ? key -> client.getAsync(key, ReadOptions.ANY)
            : key -> client.writeAsync(key, update);
    comparison.waitUntilControlEnds();
    context.log.printProgress(traffic + " " + context.site.name());
    Semaphore permits = new Semaphore(traffic.maxInFlightCount);
    AtomicLong successCount = new AtomicLong();
    AtomicLong failureCount = new AtomicLong();
    long allowedFailureCount = FAILURES_PER_MILLISECOND;
    long endNanos = System.nanoTime() + context.duration.toNanos();
    for (int index = 0; System.nanoTime() - endNanos < 0; index = (index + 1) % keys.size()) {
      permits.acquire();
      var _ =
          request
              .apply(keys.get(index))
              .whenComplete(
                  (_, failure) -> {
                    (failure == null ? successCount : failureCount).incrementAndGet();
                    permits.release();
                  });
      if (failureCount.get() >= allowedFailureCount) {
        Thread.sleep(1);
        allowedFailureCount = failureCount.get() + FAILURES_PER_MILLISECOND;
      }
    }
    permits.acquire(traffic.maxInFlightCount);
    double seconds = context.duration.toMillis() / 1e3;
    return List.of(
        Figure.createWithMin(
            "the neighbour's successful requests/s", successCount.doubleValue() / seconds, 1),
        Figure.create("its failed requests/s", failureCount.doubleValue() / seconds));
  }

  @Override
  public void onTally(int endSecond, int siteIndex, Tally tally) {
    if (siteIndex == context.getSiteIndex()) {
      comparison.addTally(endSecond, tally);
    }
  }

  @Override
  List<Figure> summarizeLoad(Report load) {
    return comparison.summarizeLatencies(ALLOWED_P99_MILLIS);
  }
}

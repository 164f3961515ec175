package io.lineal.bench.fault;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Session;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** A session that writes at another site, then at once reads and writes at the site that failed. */
final class CrossSiteSession {
  private static final Duration LATENCY_MARGIN = Duration.ofMillis(50);

  private final LinealClient origin;
  private final LinealClient destination;
  private final Write write;
  private final Duration roundTrip;
  private final Queue<Interval> reads = new ConcurrentLinkedQueue<>();
  private final Queue<Interval> writes = new ConcurrentLinkedQueue<>();
  private final AtomicLong staleReadCount = new AtomicLong();
  private final List<Probe> probes;

  CrossSiteSession(BenchContext context) {
    int originSite = context.getNextSite().id();
    origin = context.probes.getClient(originSite);
    destination = context.probes.getClient(context.site.id());
    write = Probes.createWrite(originSite);
    roundTrip = context.config.getRoundTrip(originSite, context.site.id());
    probes =
        context.probes.createRecords("session", originSite).stream()
            .map(key -> context.probes.startProbe(() -> switchSite(key)))
            .toList();
  }

  List<Figure> summarizeRequests(Interval period) {
    double limitMillis = roundTrip.multipliedBy(2).plus(LATENCY_MARGIN).toMillis();
    List<Probe.Sample> switches =
        probes.stream().flatMap(probe -> probe.streamSamples(period)).toList();
    return List.of(
        Figure.create("arrivals with a token", switches.size()),
        Figure.createWithMax(
            "  that failed",
            (double) switches.stream().filter(sample -> !sample.succeeded()).count(),
            0),
        Figure.createWithMax("  that read an older version", staleReadCount.doubleValue(), 0),
        Figure.createWithMax("  slowest read, ms", computeMaxMillis(reads, period), limitMillis),
        Figure.createWithMax("  slowest write, ms", computeMaxMillis(writes, period), limitMillis));
  }

  private void switchSite(Key key) {
    Session originSession = origin.createSession();
    long version = originSession.write(key, write).version();
    Session session = destination.restoreSession(originSession.getToken());
    long readNanos = System.nanoTime();
    if (session.get(key, ReadOptions.MONOTONIC).getVersion() < version) {
      staleReadCount.incrementAndGet();
    }
    reads.add(Interval.endNow(readNanos));
    long writeNanos = System.nanoTime();
    session.write(key, write);
    writes.add(Interval.endNow(writeNanos));
  }

  private static double computeMaxMillis(Queue<Interval> requests, Interval period) {
    return requests.stream()
        .filter(request -> period.contains(request.startNanos()))
        .mapToDouble(Interval::getMillis)
        .max()
        .orElse(0);
  }
}

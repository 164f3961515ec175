package io.lineal.bench.fault;

import io.lineal.cluster.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Cuts the link between a site and the next one, and measures the lag through the relays (X4). */
final class LinkCut extends FaultMeasurement {
  private static final Duration REROUTING_TIME = Duration.ofSeconds(5);
  private static final double MAX_LAG_MILLIS = 1000;

  private long maxLagMillis;

  LinkCut(BenchContext context) {
    super(context);
  }

  @Override
  List<Figure> injectFault() throws IOException, InterruptedException {
    context.wan.cutLink(context.site.id(), context.getNextSite().id(), () -> observeCut());
    return List.of(
        Figure.createWithMax(
            "highest lag of any site after 5 s of the cut, ms",
            (double) maxLagMillis,
            MAX_LAG_MILLIS));
  }

  private void observeCut() throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + context.duration.toNanos();
    Thread.sleep(REROUTING_TIME);
    context.waitForStatus(
        "the cut did",
        status -> {
          observeLag(status);
          return System.nanoTime() - endNanos >= 0;
        });
  }

  private void observeLag(ClusterStatus status) {
    maxLagMillis =
        status.sites().stream()
            .flatMap(site -> site.lags().stream())
            .mapToLong(ClusterStatus.Lag::millis)
            .reduce(maxLagMillis, Math::max);
  }
}

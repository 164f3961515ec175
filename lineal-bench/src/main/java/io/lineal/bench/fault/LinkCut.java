package io.lineal.bench.fault;

import io.lineal.cluster.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** X4: cuts the link between a site and the next one, and measures the lag through the relays. */
final class LinkCut implements Scenario {
  private static final Duration REROUTING_TIME = Duration.ofSeconds(5);
  private static final double MAX_LAG_MILLIS = 1000;

  private final FaultContext context;
  private long maxLagMillis;

  LinkCut(FaultContext context) {
    this.context = context;
  }

  @Override
  public List<Figure> injectFault(Interval load) throws IOException, InterruptedException {
    context.cluster().getWan().cutLink(context.site().id(), context.getNextSite().id());
    long endNanos = System.nanoTime() + context.duration().toNanos();
    Thread.sleep(REROUTING_TIME);
    context.waitForStatus(
        load,
        "the cut did",
        status -> {
          observeLag(status);
          return System.nanoTime() - endNanos >= 0;
        });
    context.cluster().getWan().heal();
    return List.of(
        Figure.createWithMax(
            "highest lag of any site after 5 s of the cut, ms",
            (double) maxLagMillis,
            MAX_LAG_MILLIS));
  }

  private void observeLag(ClusterStatus status) {
    maxLagMillis =
        status.sites().stream()
            .flatMap(site -> site.lags().stream())
            .mapToLong(ClusterStatus.Lag::millis)
            .reduce(maxLagMillis, Math::max);
  }
}

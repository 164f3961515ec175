package io.lineal.bench.fault;

import io.lineal.bench.workload.Workload;
import io.lineal.cluster.ClusterStatus;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.FaultContext;
import io.lineal.cluster.fault.FaultLog;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The context of a {@link FaultMeasurement}, in which {@code site} fails for {@code duration}. */
final class BenchContext extends FaultContext {
  /** Fixed, because frequent status requests would disturb the measured nodes. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  final MeasuredFault fault;
  final Workload workload;
  final SiteConfig site;
  final Duration duration;
  final Probes probes;

  /** Set before the thread of the measurement starts. */
  long warmupStartNanos;

  BenchContext(
      LocalCluster cluster, FaultLog log, FaultPlan plan, Workload workload, Probes probes) {
    super(cluster, log, Duration.ofSeconds(workload.durationSeconds()));
    this.workload = workload;
    this.probes = probes;
    site = plan.siteName() == null ? config.sites().getLast() : config.getSite(plan.siteName());
    fault = plan.fault();
    duration = plan.duration();
  }

  /** Returns the measured period of the traffic. */
  Interval getLoad() {
    int startSecond = workload.warmupSeconds();
    return new Interval(getNanos(startSecond), getNanos(startSecond + workload.durationSeconds()));
  }

  /** Converts {@code second}, counted from the start of the warm-up, to {@link System#nanoTime}. */
  long getNanos(int second) {
    return warmupStartNanos + Duration.ofSeconds(second).toNanos();
  }

  /** Returns the site that follows {@code site} in the configuration. */
  SiteConfig getNextSite() {
    List<SiteConfig> sites = config.sites();
    return sites.get((getSiteIndex() + 1) % sites.size());
  }

  /** Returns the index of {@code site} in tallies and lists. It is below its ID after a removal. */
  int getSiteIndex() {
    return config.sites().indexOf(site);
  }

  /** Polls the status until it meets {@code condition}, and fails if the load ends first. */
  ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    while (getLoad().contains(System.nanoTime())) {
      ClusterStatus status = cluster.getStatus();
      if (condition.test(status)) {
        return status;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException("the load ended before %s; raise --duration".formatted(description));
  }

  /** Returns true if every replica is ready and within a second of every site. */
  static boolean isCurrent(ClusterStatus status) {
    return status.ready()
        && status.sites().stream()
            .flatMap(site -> site.lags().stream())
            .allMatch(ClusterStatus.Lag::isCurrent);
  }
}

package io.lineal.bench.fault;

import io.lineal.bench.workload.Workload;
import io.lineal.cluster.ClusterStatus;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** What every scenario works with. {@code site} is the site that fails. */
record FaultContext(
    LocalCluster cluster,
    Workload workload,
    SiteConfig site,
    Duration duration,
    Probes probes,
    PrintWriter progress) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Returns the site that follows {@code site} in the configuration. */
  SiteConfig getNextSite() {
    List<SiteConfig> sites = cluster.getConfig().sites();
    return sites.get((site.id() + 1) % sites.size());
  }

  /** Returns the name of the queue node that leads the ZooKeeper of {@code site}. */
  String findZooKeeperLeader() throws IOException {
    return cluster
        .findZooKeeperLeader(site.id())
        .orElseThrow(() -> new IOException("ZooKeeper has no leader at " + site.name()));
  }

  void printProgress(String line) {
    progress.println(line);
    progress.flush();
  }

  /** Polls the status until it meets {@code condition}, and fails if {@code load} ends first. */
  ClusterStatus waitForStatus(Interval load, String description, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    while (load.contains(System.nanoTime())) {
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

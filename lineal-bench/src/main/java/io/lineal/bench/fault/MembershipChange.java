package io.lineal.bench.fault;

import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.report.Report;
import io.lineal.client.LinealClient;
import io.lineal.cluster.ClientCredentials;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.NodeAdmin;
import io.lineal.cluster.Role;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Doubles a site's storage nodes and removes the new ones again, or replaces the queue node that
 * leads ZooKeeper. No request may fail, and p99 must stay within twice its limit.
 */
final class MembershipChange implements Scenario {
  private static final double MAX_P99_TO_LIMIT = 2;

  private final FaultContext context;
  private final LocalCluster cluster;
  private final Role role;
  private final List<Probe> writers = new ArrayList<>();

  MembershipChange(FaultContext context, Role role) {
    this.context = context;
    this.cluster = context.cluster();
    this.role = role;
  }

  @Override
  public void startProbes() {
    int site = context.site().id();
    writers.addAll(context.probes().startWriters(site, site));
    writers.addAll(context.probes().startRemoteWriters(site));
  }

  @Override
  public List<Figure> injectFault(Interval load) throws IOException {
    List<String> seeds =
        context.site().storageNodes().stream()
            .map(node -> node.getNativeAddress().toString())
            .toList();
    try (LinealClient client =
        ClientCredentials.createBuilder(cluster.getConfig()).seeds(seeds).connect()) {
      NodeAdmin admin = new NodeAdmin(client, _ -> {});
      List<NodeConfig> added = new ArrayList<>();
      while (added.size() < (role == Role.STORAGE ? seeds.size() : 1)) {
        added.add(cluster.addNode(admin, role));
      }
      context.printProgress(admin.waitUntilSettled(added, getRemainingTime(load)).toString());
      long addedNanos = System.nanoTime();
      List<NodeConfig> removed = role == Role.STORAGE ? added : List.of(findZooKeeperLeader());
      context.printProgress(admin.removeNodes(removed, getRemainingTime(load)).toString());
      for (NodeConfig node : removed) {
        cluster.deleteNode(node);
      }
      return List.of(
          Figure.create("time to add, s", (addedNanos - load.startNanos()) / 1e9),
          Figure.create("time to remove, s", (System.nanoTime() - addedNanos) / 1e9),
          Figure.create(
              "longest write gap, ms",
              Probes.computeLongestGapMillis(writers, Interval.endNow(load.startNanos()))));
    }
  }

  @Override
  public List<Figure> summarizeLoad(Report load) {
    List<Figure> figures = new ArrayList<>();
    figures.add(Figure.createWithMax("failed requests", (double) load.getCount(Counter.ERRORS), 0));
    load.latencyMs()
        .forEach(
            (name, latency) -> {
              if (!name.equals(LatencyClass.SEND_DELAY.getKey())) {
                figures.add(
                    Figure.createWithMax(
                        name + " p99, ms", latency.p99(), MAX_P99_TO_LIMIT * latency.p99Limit()));
              }
            });
    return figures;
  }

  private NodeConfig findZooKeeperLeader() throws IOException {
    return cluster
        .getConfig()
        .getNode(
            cluster
                .findZooKeeperLeader(context.site().id())
                .orElseThrow(
                    () -> new IOException("ZooKeeper has no leader at " + context.site().name())));
  }

  private static Duration getRemainingTime(Interval load) {
    return Duration.ofNanos(load.endNanos() - System.nanoTime());
  }
}

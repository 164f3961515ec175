package io.lineal.bench.fault;

import io.lineal.admin.NodeAdmin;
import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report;
import io.lineal.cluster.ProcessRole;
import io.lineal.cluster.fault.MembershipFaults;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Doubles a site's storage nodes and removes the new ones again, or replaces the queue node that
 * leads ZooKeeper. No request may fail, and while the change lasts the p99 of that site's clients
 * must stay within twice its limit.
 */
final class MembershipChange extends FaultMeasurement {
  private static final double MAX_P99_TO_LIMIT = 2;

  private final ProcessRole role;
  private List<Probe> writers = List.of();
  private final Tally changeTally = new Tally();
  private final Tally laterTally = new Tally();
  private volatile @Nullable Interval change;

  MembershipChange(BenchContext context, ProcessRole role) {
    super(context);
    this.role = role;
  }

  @Override
  void startProbes() {
    writers = context.probes.startAllWriters(context.site.id());
  }

  @Override
  List<Figure> injectFault() throws IOException, InterruptedException {
    int site = context.site.id();
    NodeAdmin admin = new NodeAdmin(context.probes.getClient(site), _ -> {});
    int addedCount = role == ProcessRole.STORAGE ? context.site.storageNodes().size() : 1;
    List<NodeConfig> added = createFaults(admin).addNodes(role, addedCount, _ -> {});
    long addedNanos = System.nanoTime();
    createFaults(admin)
        .removeNodes(
            role == ProcessRole.STORAGE ? added : List.of(context.findZooKeeperLeader(site)));
    Interval period = Interval.endNow(context.getLoad().startNanos());
    change = period;
    return List.of(
        Figure.create("time to add, s", (addedNanos - period.startNanos()) / 1e9),
        Figure.create("time to remove, s", (period.endNanos() - addedNanos) / 1e9),
        Figure.create("longest write gap, ms", Probes.computeLongestGapMillis(writers, period)));
  }

  @Override
  public void onTally(int endSecond, int siteIndex, Tally tally) {
    long nanos = context.getNanos(endSecond - 1);
    Interval ended = change;
    if (siteIndex == context.getSiteIndex() && context.getLoad().contains(nanos)) {
      (ended == null || ended.contains(nanos) ? changeTally : laterTally).addTally(tally);
    }
  }

  @Override
  List<Figure> summarizeLoad(Report report) {
    List<Figure> figures = new ArrayList<>();
    figures.add(
        Figure.createWithMax("failed requests", (double) report.getCount(Counter.ERRORS), 0));
    for (LatencyClass latencyClass : LatencyClass.values()) {
      if (latencyClass != LatencyClass.SEND_DELAY && changeTally.getCount(latencyClass) > 0) {
        String name = latencyClass.getKey() + " p99 ";
        figures.add(
            Figure.createWithMax(
                name + "during the change, ms",
                changeTally.getPercentileMillis(latencyClass, 99),
                MAX_P99_TO_LIMIT * latencyClass.getP99LimitMillis()));
        figures.add(
            Figure.create(name + "after it, ms", laterTally.getPercentileMillis(latencyClass, 99)));
      }
    }
    return figures;
  }

  /** A change must end before the load does. */
  private MembershipFaults createFaults(NodeAdmin admin) {
    return new MembershipFaults(
        context.cluster,
        context.log,
        admin,
        Duration.ofNanos(context.getLoad().endNanos() - System.nanoTime()));
  }
}

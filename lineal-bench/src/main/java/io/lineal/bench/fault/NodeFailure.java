package io.lineal.bench.fault;

import static java.util.Objects.requireNonNullElse;

import io.lineal.bench.report.Report;
import io.lineal.bench.report.Report.Window;
import io.lineal.bench.report.RunRecord;
import io.lineal.cluster.ClusterStatus;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Fails a site's nodes in turn for as long as the load lasts, and measures the write gaps. */
final class NodeFailure extends FaultMeasurement {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
  private static final Duration MAX_REJOIN_TIME = Duration.ofSeconds(60);
  private static final double MAX_RECOVERY_SECONDS = 30;

  private static final double MAX_GAP_MILLIS = 1000;
  private static final double MAX_DOUBLE_FAILURE_GAP_MILLIS = 3000;

  private final Target target;
  private final Kind kind;
  private final List<Interval> rejoins = new ArrayList<>();
  private final List<Probe> writers = new ArrayList<>();
  private final NavigableSet<Double> failureSeconds = new TreeSet<>();
  private long rejoinNanos;
  private double maxFailureGapMillis;
  private double maxRejoinGapMillis;

  enum Target {
    STORAGE,
    QUEUE,
    STORAGE_AND_ZOOKEEPER
  }

  NodeFailure(BenchContext context, Target target, Kind kind) {
    super(context);
    this.target = target;
    this.kind = kind;
  }

  @Override
  void startProbes() {
    writers.addAll(context.probes.startAllWriters(context.site.id()));
  }

  @Override
  List<Figure> injectFault() throws IOException, InterruptedException {
    Thread.sleep(SETTLING_TIME);
    double healthyMillis = measureGap(context.getLoad().startNanos());
    int failureCount = 0;
    long cycleNanos = context.duration.plus(MAX_REJOIN_TIME).toNanos();
    do {
      measureFailure(selectNodes(failureCount++));
    } while (kind != Kind.WIPE && context.getLoad().contains(System.nanoTime() + cycleNanos));
    double limit =
        target == Target.STORAGE_AND_ZOOKEEPER ? MAX_DOUBLE_FAILURE_GAP_MILLIS : MAX_GAP_MILLIS;
    return List.of(
        Figure.create("failures", failureCount),
        Figure.create("longest write gap before the first failure, ms", healthyMillis),
        Figure.createWithMax("longest write gap at a failure, ms", maxFailureGapMillis, limit),
        Figure.createWithMax("longest write gap at a rejoin, ms", maxRejoinGapMillis, limit));
  }

  @Override
  List<Figure> summarizeLoad(Report load) {
    long errorCount = load.errorsByCause().values().stream().mapToLong(Long::longValue).sum();
    return target == Target.QUEUE
        ? List.of(Figure.createWithMax("failed requests", (double) errorCount, 0))
        : summarizeRecoveries(load.windows());
  }

  private List<Figure> summarizeRecoveries(List<Window> windows) {
    List<Window> failed =
        windows.stream().filter(window -> !window.failedLimits().isEmpty()).toList();
    double readySeconds =
        rejoins.stream().mapToDouble(Interval::getMillis).max().orElseThrow() / 1e3;
    String readyName = "longest time from a rejoin until the node is ready, s";
    if (kind != Kind.WIPE) {
      return List.of(
          Figure.createWithMax(readyName, readySeconds, MAX_RECOVERY_SECONDS),
          Figure.create(
              "longest time from a failure until the limits hold, s",
              failed.stream().mapToDouble(this::computeSecondsSinceFailure).max().orElse(0)));
    }
    double megabytes = context.workload.recordCount() / 1e6 * context.workload.record().sizeBytes();
    return List.of(
        Figure.create(readyName, readySeconds),
        Figure.create("rebuild rate in that time, uncompressed MB/s", megabytes / readySeconds),
        Figure.create(
            "windows in that time", (double) windows.stream().filter(this::overlapsRejoin).count()),
        Figure.create(
            "of which missed a limit",
            (double) failed.stream().filter(this::overlapsRejoin).count()));
  }

  /** Returns the time from the last failure before the end of {@code window} to that end, or 0. */
  private double computeSecondsSinceFailure(Window window) {
    double endSecond = window.startSecond() + RunRecord.WINDOW_SECONDS;
    return endSecond - requireNonNullElse(failureSeconds.floor(endSecond), endSecond);
  }

  private boolean overlapsRejoin(Window window) {
    Interval rejoin = rejoins.getFirst();
    return window.startSecond() < getLoadSecond(rejoin.endNanos())
        && window.startSecond() + RunRecord.WINDOW_SECONDS > getLoadSecond(rejoin.startNanos());
  }

  private double getLoadSecond(long nanos) {
    return (nanos - context.getLoad().startNanos()) / 1e9;
  }

  private List<NodeConfig> selectNodes(int index) throws IOException {
    List<? extends NodeConfig> candidates =
        target == Target.QUEUE ? context.site.queueNodes() : context.site.storageNodes();
    NodeConfig node = candidates.get(index % candidates.size());
    return target == Target.STORAGE_AND_ZOOKEEPER
        ? List.of(context.findZooKeeperLeader(context.site.id()), node)
        : List.of(node);
  }

  private void measureFailure(List<NodeConfig> nodes) throws IOException, InterruptedException {
    String names = nodes.stream().map(NodeConfig::name).toList().toString();
    long failureNanos = System.nanoTime();
    failureSeconds.add(getLoadSecond(failureNanos));
    context.nodes.failNodes(
        kind,
        names,
        context.site.id(),
        nodes,
        () -> {
          Thread.sleep(context.duration);
          rejoinNanos = System.nanoTime();
        });
    context.waitForStatus(names + " was ready", ClusterStatus::ready);
    rejoins.add(Interval.endNow(rejoinNanos));
    Thread.sleep(SETTLING_TIME);
    context.waitForStatus(names + " had rejoined", this::isBalanced);
    Thread.sleep(SETTLING_TIME);
    double failure =
        Probes.computeLongestGapMillis(writers, new Interval(failureNanos, rejoinNanos));
    double rejoin = measureGap(rejoinNanos);
    context.log.printProgress(
        String.format(
            Locale.ROOT,
            "%s: gap %.0f ms at the failure, %.0f ms at the rejoin",
            names,
            failure,
            rejoin));
    maxFailureGapMillis = Math.max(maxFailureGapMillis, failure);
    maxRejoinGapMillis = Math.max(maxRejoinGapMillis, rejoin);
  }

  private boolean isBalanced(ClusterStatus status) {
    return status.ready()
        && status.sites().get(context.getSiteIndex()).partitions().stream()
            .allMatch(ClusterStatus.Partition::ledByPreferredNode);
  }

  private double measureGap(long startNanos) {
    return Probes.computeLongestGapMillis(writers, Interval.endNow(startNanos));
  }
}

package io.lineal.bench.fault;

import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report;
import io.lineal.cluster.ClusterStatus;
import io.lineal.cluster.ProcessRole;
import io.lineal.cluster.wan.LinkStatus;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Cuts a site off, heals the cut, and measures until every replica is current again. */
final class SiteCut extends FaultMeasurement {
  private static final Duration HEALTHY_TIME = Duration.ofSeconds(10);
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(5);
  private static final double MAX_REFUSAL_MILLIS = 100;
  private static final double MAX_LOCAL_GAP_MILLIS = 1000;
  private static final double MIN_LINK_USE_PERCENT = 80;
  private static final double INTERRUPTED_COPY_PROGRESS = 0.2;

  // Longer than a checkpoint copy waits for its source, so that a second cut abandons the copy.
  private static final Duration INTERRUPTION_TIME = Duration.ofSeconds(8);

  private final int site;
  private final Interruption interruption;
  private final SiteObserver observer;
  private final Tally healthyTally = new Tally();
  private final Tally catchUpTally = new Tally();
  private List<Probe> localWriters = List.of();
  private List<Probe> remoteWriters = List.of();
  private @Nullable CrossSiteSession session;
  private @Nullable ClusterStatus statusBeforeHeal;
  private long healNanos;
  private volatile Interval healthyPeriod = new Interval(0, 0);
  private volatile Interval catchUpPeriod = new Interval(0, 0);

  /** What happens in the middle of the checkpoint copy. */
  enum Interruption {
    NONE,
    KILL_SOURCE,
    KILL_RECEIVER,
    CUT_AGAIN
  }

  SiteCut(BenchContext context, Interruption interruption) {
    super(context);
    this.site = context.site.id();
    this.interruption = interruption;
    observer = new SiteObserver(context);
  }

  @Override
  void startProbes() {
    localWriters = context.probes.startWriters(site, site);
    remoteWriters = context.probes.startRemoteWriters(site);
    session = new CrossSiteSession(context);
  }

  @Override
  List<Figure> injectFault() throws IOException, InterruptedException {
    long startNanos = context.getLoad().startNanos();
    healthyPeriod = new Interval(startNanos, startNanos + HEALTHY_TIME.toNanos());
    Thread.sleep(HEALTHY_TIME);
    List<Figure> figures = new ArrayList<>();
    context.wan.cutSite(site, () -> figures.addAll(measureCut()));
    figures.addAll(measureCatchUp());
    figures.addAll(observer.summarizePeaks());
    return figures;
  }

  @Override
  public void onTally(int endSecond, int siteIndex, Tally tally) {
    long nanos = context.getNanos(endSecond - 1);
    boolean isOtherSite = siteIndex != context.getSiteIndex();
    if (isOtherSite && healthyPeriod.contains(nanos)) {
      healthyTally.addTally(tally);
    } else if (isOtherSite && catchUpPeriod.contains(nanos)) {
      catchUpTally.addTally(tally);
    }
  }

  /**
   * {@link LatencyClass#LAG} has no bound: it includes the writes that queue behind the site's
   * backlog.
   */
  @Override
  List<Figure> summarizeLoad(Report load) {
    List<Figure> figures = new ArrayList<>();
    for (LatencyClass latencyClass : LatencyClass.values()) {
      if (interruption == Interruption.NONE && catchUpTally.getCount(latencyClass) > 0) {
        String name = "p99 of %s at the other sites".formatted(latencyClass.getKey());
        figures.add(
            Figure.create(
                name + " before the cut, ms", healthyTally.getPercentileMillis(latencyClass, 99)));
        figures.add(
            new Figure(
                name + " in catch-up, ms",
                catchUpTally.getPercentileMillis(latencyClass, 99),
                null,
                latencyClass == LatencyClass.LAG ? null : 2 * latencyClass.getP99LimitMillis()));
      }
    }
    return figures;
  }

  private List<Figure> measureCut() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Interval cut = new Interval(startNanos, startNanos + context.duration.toNanos());
    ClusterStatus status =
        observer.waitForStatus("the cut did", _ -> !cut.contains(System.nanoTime()));
    double refusalMillis =
        remoteWriters.stream()
            .flatMap(writer -> writer.streamSamples(cut.skipStart(REFUSAL_DELAY)))
            .mapToDouble(sample -> sample.interval().getMillis())
            .max()
            .orElse(0);
    List<Figure> figures =
        List.of(
            Figure.create(
                "messages behind at the end of the cut", observer.countMessagesBehind(status)),
            Figure.create(
                "mean disk use of a queue node by then, MB",
                context.cluster.getDiskBytes(ProcessRole.QUEUE)
                    / 1e6
                    / context.config.getQueueNodes().size()),
            Figure.createWithMax(
                "slowest refusal after 5 s of the cut, ms", refusalMillis, MAX_REFUSAL_MILLIS),
            Figure.createWithMax(
                "longest gap of local writes during the cut, ms",
                Probes.computeLongestGapMillis(localWriters, cut),
                MAX_LOCAL_GAP_MILLIS));
    statusBeforeHeal = context.cluster.getStatus();
    healNanos = System.nanoTime();
    return figures;
  }

  private List<Figure> measureCatchUp() throws IOException, InterruptedException {
    ClusterStatus before = Objects.requireNonNull(statusBeforeHeal);
    observer.waitForStatus("the sites reconnected", SiteCut::isConnected);
    Interval reconnection = Interval.endNow(healNanos);
    catchUpPeriod = new Interval(reconnection.endNanos(), context.getLoad().endNanos());
    if (interruption != Interruption.NONE) {
      interruptCopy();
    }
    ClusterStatus after = observer.waitForStatus("the site caught up", BenchContext::isCurrent);
    catchUpPeriod = Interval.endNow(reconnection.endNanos());
    double seconds = Interval.endNow(healNanos).getMillis() / 1000;

    List<Figure> figures = new ArrayList<>();
    figures.add(
        Figure.create("from the heal until all sites are connected, ms", reconnection.getMillis()));
    figures.add(Figure.create("from the heal until all replicas are current, s", seconds));
    figures.addAll(summarizeLinks(before, after, seconds));
    if (interruption == Interruption.NONE) {
      figures.add(
          Figure.create(
              "records copied",
              observer.countCopiedRecords(after) - observer.countCopiedRecords(before)));
      figures.add(
          Figure.create(
              "longest gap of local writes meanwhile, ms",
              Probes.computeLongestGapMillis(localWriters, catchUpPeriod)));
      figures.addAll(Objects.requireNonNull(session).summarizeRequests(catchUpPeriod));
    }
    return figures;
  }

  private void interruptCopy() throws IOException, InterruptedException {
    observer.waitForStatus(
        "a checkpoint copy was under way",
        status -> observer.hasCopied(status, INTERRUPTED_COPY_PROGRESS));
    if (interruption == Interruption.CUT_AGAIN) {
      context.wan.cutSite(site, () -> Thread.sleep(INTERRUPTION_TIME));
    } else {
      SiteConfig failed =
          interruption == Interruption.KILL_SOURCE ? context.getNextSite() : context.site;
      NodeConfig node = failed.storageNodes().getFirst();
      context.nodes.sendKill(List.of(node));
      Thread.sleep(INTERRUPTION_TIME);
      // No wait until the node is ready: the caller must observe the logs meanwhile.
      context.cluster.startNode(node.name());
    }
  }

  private List<Figure> summarizeLinks(ClusterStatus before, ClusterStatus after, double seconds) {
    double receivedBytes =
        sumInbound(after, LinkStatus::forwardedBytes)
            - sumInbound(before, LinkStatus::forwardedBytes);
    Figure received = Figure.create("received over the WAN meanwhile, MB", receivedBytes / 1e6);
    if (after.links().stream().anyMatch(link -> link.to() == site && link.bytesPerSecond() == 0)) {
      return List.of(received);
    }
    double capacityBytes = seconds * sumInbound(after, LinkStatus::bytesPerSecond);
    return List.of(
        received,
        Figure.createWithMin(
            "use of the capped links, %",
            100 * receivedBytes / capacityBytes, MIN_LINK_USE_PERCENT));
  }

  private double sumInbound(ClusterStatus status, ToLongFunction<LinkStatus> value) {
    return (double)
        status.links().stream().filter(link -> link.to() == site).mapToLong(value).sum();
  }

  private static boolean isConnected(ClusterStatus status) {
    return status.sites().stream()
        .flatMap(site -> site.lags().stream())
        .allMatch(ClusterStatus.Lag::reachable);
  }
}

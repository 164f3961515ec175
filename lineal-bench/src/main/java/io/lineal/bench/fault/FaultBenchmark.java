package io.lineal.bench.fault;

import static java.util.Objects.requireNonNull;

import io.lineal.bench.Benchmark;
import io.lineal.bench.TrafficListener;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.LinealDriver;
import io.lineal.bench.fault.NodeFailure.Target;
import io.lineal.bench.fault.SiteCut.Interruption;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report;
import io.lineal.bench.workload.Workload;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.Role;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.cluster.fault.FaultLog;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Runs the benchmark, with its checks and audit, while a measurement injects a fault. */
public final class FaultBenchmark {
  private final LocalCluster cluster;
  private final FaultPlan plan;
  private final Workload workload;
  private final PrintWriter progress;

  public FaultBenchmark(
      LocalCluster cluster, FaultPlan plan, Workload workload, PrintWriter progress) {
    if (plan.fault().needsOtherSite() && cluster.getConfig().sites().size() < 2) {
      throw new IllegalArgumentException(
          "--fault %s requires a cluster of at least 2 sites".formatted(plan.fault()));
    }
    if (plan.duration().toSeconds() >= workload.durationSeconds()) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "--fault-duration is %d s; expected less than the load's %d s",
              plan.duration().toSeconds(),
              workload.durationSeconds()));
    }
    this.cluster = cluster;
    this.plan = plan;
    this.workload = workload;
    this.progress = progress;
  }

  public FaultReport run(double rate) throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    try (Driver driver = LinealDriver.forLocalCluster(cluster.getDirectory());
        Probes probes = new Probes(config)) {
      FaultMeasurement measurement =
          createMeasurement(
              new BenchContext(cluster, new FaultLog(this::printProgress), plan, workload, probes));
      Injector injector = new Injector(measurement, probes);
      Report load = new Benchmark(driver, workload, 0, progress).run(rate, injector);
      List<Figure> figures = new ArrayList<>(injector.figures);
      figures.addAll(measurement.summarizeLoad(load));
      figures.add(
          Figure.createWithMax(
              "writes refused as QUEUE_FULL",
              load.errorsByCause().getOrDefault("queue_full", 0L).doubleValue(),
              0));
      figures.add(
          Figure.createWithMin(
              "audited replicas of each record",
              load.audit().replicaCount(),
              config.sites().size() * config.replicaCount()));
      figures.add(
          Figure.createWithMax(
              "wrong answers and diverged replicas", (double) load.violationCount(), 0));
      return new FaultReport(
          figures.stream().allMatch(Figure::isWithinBounds),
          plan.fault().toString(),
          figures,
          load);
    }
  }

  private void printProgress(String line) {
    progress.println(line);
    progress.flush();
  }

  private FaultMeasurement createMeasurement(BenchContext context) {
    return switch (plan.fault()) {
      case KILL_STORAGE -> new NodeFailure(context, Target.STORAGE, Kind.KILL);
      case FREEZE_STORAGE -> new NodeFailure(context, Target.STORAGE, Kind.FREEZE);
      case WIPE_STORAGE -> new NodeFailure(context, Target.STORAGE, Kind.WIPE);
      case KILL_QUEUE -> new NodeFailure(context, Target.QUEUE, Kind.KILL);
      case FREEZE_QUEUE -> new NodeFailure(context, Target.QUEUE, Kind.FREEZE);
      case KILL_STORAGE_AND_ZOOKEEPER ->
          new NodeFailure(context, Target.STORAGE_AND_ZOOKEEPER, Kind.KILL);
      case FREEZE_STORAGE_AND_ZOOKEEPER ->
          new NodeFailure(context, Target.STORAGE_AND_ZOOKEEPER, Kind.FREEZE);
      case CUT_SITE -> new SiteCut(context, Interruption.NONE);
      case CUT_SITE_KILL_SOURCE -> new SiteCut(context, Interruption.KILL_SOURCE);
      case CUT_SITE_KILL_RECEIVER -> new SiteCut(context, Interruption.KILL_RECEIVER);
      case CUT_SITE_TWICE -> new SiteCut(context, Interruption.CUT_AGAIN);
      case CUT_LINK -> new LinkCut(context);
      case LOSE_SITE -> new SiteLoss(context);
      case RESIZE_STORAGE -> new MembershipChange(context, Role.STORAGE);
      case REPLACE_QUEUE -> new MembershipChange(context, Role.QUEUE);
    };
  }

  /** Runs the measurement on a thread of its own, for the measured period of the traffic. */
  private final class Injector implements TrafficListener {
    private final FaultMeasurement measurement;
    private final Probes probes;
    private final FutureTask<List<Figure>> task = new FutureTask<>(this::runMeasurement);
    private List<Figure> figures = List.of();
    private long startNanos;

    private Injector(FaultMeasurement measurement, Probes probes) {
      this.measurement = measurement;
      this.probes = probes;
    }

    @Override
    public void onStart(long warmupStartNanos) {
      startNanos = warmupStartNanos;
      Thread.ofPlatform().name("fault").daemon().start(task);
    }

    @Override
    public void onTally(int endSecond, int site, Tally tally) {
      measurement.addTally(createInterval(endSecond - 1, endSecond), site, tally);
    }

    @Override
    public void onEnd() throws IOException, InterruptedException {
      try {
        figures = task.get();
      } catch (ExecutionException e) {
        throw new IOException(
            "%s failed: %s".formatted(plan.fault(), requireNonNull(e.getCause()).getMessage()), e);
      }
      probes.stopProbes();
    }

    private List<Figure> runMeasurement() throws IOException, InterruptedException {
      Interval load =
          createInterval(
              workload.warmupSeconds(), workload.warmupSeconds() + workload.durationSeconds());
      measurement.startProbes();
      Thread.sleep(Duration.ofNanos(load.startNanos() - System.nanoTime()));
      return measurement.injectFault(load);
    }

    private Interval createInterval(int startSecond, int endSecond) {
      return new Interval(
          startNanos + TimeUnit.SECONDS.toNanos(startSecond),
          startNanos + TimeUnit.SECONDS.toNanos(endSecond));
    }
  }
}

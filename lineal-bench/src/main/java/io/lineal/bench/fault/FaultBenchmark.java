package io.lineal.bench.fault;

import io.lineal.bench.Benchmark;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.LinealDriver;
import io.lineal.bench.fault.NodeFailure.Target;
import io.lineal.bench.fault.NoisyNeighbour.Traffic;
import io.lineal.bench.fault.SiteCut.Interruption;
import io.lineal.bench.report.Report;
import io.lineal.bench.workload.Workload;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessRole;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.cluster.fault.FaultLog;
import io.lineal.cluster.fault.PauseCycle;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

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
      Report load = new Benchmark(driver, workload, 0, progress).run(rate, measurement);
      List<Figure> figures = new ArrayList<>(measurement.getFaultFigures());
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
      case RESIZE_STORAGE -> new MembershipChange(context, ProcessRole.STORAGE);
      case REPLACE_QUEUE -> new MembershipChange(context, ProcessRole.QUEUE);
      case SLOW_STORAGE -> new SlowMachines(context, PauseCycle.HALF_CPU);
      case PAUSE_STORAGE -> new SlowMachines(context, PauseCycle.LONG_PAUSES);
      case FLOOD_WRITES -> new NoisyNeighbour(context, Traffic.WRITE_FLOOD);
      case READ_LARGE_RECORDS -> new NoisyNeighbour(context, Traffic.LARGE_READS);
    };
  }
}

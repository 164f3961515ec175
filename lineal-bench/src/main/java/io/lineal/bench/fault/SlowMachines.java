package io.lineal.bench.fault;

import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report;
import io.lineal.cluster.ClusterStatus;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.PauseCycle;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Slows the first storage node of every site. After 30 s every p99 must be within twice that of the
 * control, and no leader may change any more. The nodes must lead again before the load ends.
 */
final class SlowMachines extends FaultMeasurement {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final PauseCycle cycle;
  private final ControlComparison comparison;
  private final List<String> nodeNames;

  SlowMachines(BenchContext context, PauseCycle cycle) {
    super(context);
    this.cycle = cycle;
    comparison = new ControlComparison(context, SETTLING_TIME);
    nodeNames =
        context.config.sites().stream().map(site -> site.storageNodes().getFirst().name()).toList();
  }

  @Override
  List<Figure> injectFault() throws IOException, InterruptedException {
    List<Long> pids = new ArrayList<>();
    for (String name : nodeNames) {
      pids.add(context.cluster.getPid(name).orElseThrow(() -> new IOException(name + " is down")));
    }
    // The end of the control is not disturbed by a status request.
    ClusterStatus initial = context.cluster.getStatus();
    comparison.waitUntilControlEnds();
    context.log.printProgress("SLOW " + nodeNames);
    List<ClusterStatus> settled = new ArrayList<>();
    Concurrently.runSteps(
        List.<Concurrently.Step>of(
            () -> cycle.applyTo(pids, context.duration),
            () -> {
              comparison.waitUntilSettled();
              settled.add(context.cluster.getStatus());
            }));
    ClusterStatus last = context.cluster.getStatus();
    long endNanos = System.nanoTime();
    context.log.printProgress("RECOVERED " + nodeNames);
    ClusterStatus recovered = last;
    while (countLeaders(recovered) < countLeaders(initial)
        && context.getLoad().contains(System.nanoTime())) {
      Thread.sleep(POLL_INTERVAL);
      recovered = context.cluster.getStatus();
    }
    return List.of(
        Figure.create("leaders on the slow nodes in the control", countLeaders(initial)),
        Figure.create("the same at the end of the fault", countLeaders(last)),
        Figure.createWithMin(
            "the same after the recovery", countLeaders(recovered), countLeaders(initial)),
        Figure.create("time waited for that, s", Interval.endNow(endNanos).getMillis() / 1e3),
        Figure.create(
            "leader changes until the fault has settled",
            sumEpochs(settled.getFirst()) - sumEpochs(initial)),
        Figure.createWithMax(
            "leader changes in the rest of the fault",
            sumEpochs(last) - sumEpochs(settled.getFirst()),
            0));
  }

  @Override
  public void onSecond(int endSecond, Tally tally) {
    comparison.addTally(endSecond, tally);
  }

  @Override
  List<Figure> summarizeLoad(Report load) {
    return comparison.summarizeLatencies(/* allowedMillis= */ 0);
  }

  private double countLeaders(ClusterStatus status) {
    return (double)
        streamPartitions(status)
            .filter(partition -> partition.leader() != null)
            .filter(partition -> nodeNames.contains(partition.leader()))
            .count();
  }

  private static double sumEpochs(ClusterStatus status) {
    return streamPartitions(status).mapToDouble(ClusterStatus.Partition::epoch).sum();
  }

  private static Stream<ClusterStatus.Partition> streamPartitions(ClusterStatus status) {
    return status.sites().stream().flatMap(site -> site.partitions().stream());
  }
}

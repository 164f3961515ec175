package io.lineal.bench.fault;

import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares the requests during a fault with those of the control, which is the load before it. The
 * control takes half of the time that the fault leaves.
 */
final class ControlComparison {
  private static final double MAX_P99_TO_CONTROL = 2;

  private final BenchContext context;
  private final int faultSecond;
  private final int settledSecond;
  private final int endSecond;
  private final Tally controlTally = new Tally();
  private final Tally settlingTally = new Tally();
  private final Tally settledTally = new Tally();

  /** Latencies count from {@code settlingTime} into the fault, or from its middle if sooner. */
  ControlComparison(BenchContext context, Duration settlingTime) {
    this.context = context;
    int faultSeconds = (int) context.duration.toSeconds();
    faultSecond =
        context.workload.warmupSeconds()
            + Math.ceilDiv(context.workload.durationSeconds() - faultSeconds, 2);
    settledSecond = faultSecond + (int) Math.min(settlingTime.toSeconds(), faultSeconds / 2);
    endSecond = faultSecond + faultSeconds;
  }

  void waitUntilControlEnds() throws InterruptedException {
    sleepUntil(faultSecond);
  }

  void waitUntilSettled() throws InterruptedException {
    sleepUntil(settledSecond);
  }

  private void sleepUntil(int second) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(context.getNanos(second) - System.nanoTime()));
  }

  void addTally(int tallyEndSecond, Tally tally) {
    if (tallyEndSecond <= context.workload.warmupSeconds() || tallyEndSecond > endSecond) {
      return;
    }
    if (tallyEndSecond <= faultSecond) {
      controlTally.addTally(tally);
    } else {
      (tallyEndSecond <= settledSecond ? settlingTally : settledTally).addTally(tally);
    }
  }

  /** A p99 may reach twice that of the control, or {@code allowedMillis} if that is more. */
  List<Figure> summarizeLatencies(double allowedMillis) {
    List<Figure> figures = new ArrayList<>();
    for (LatencyClass latencyClass : LatencyClass.values()) {
      if (controlTally.getCount(latencyClass) == 0) {
        continue;
      }
      String name = latencyClass.getKey() + " p99 ";
      double controlMillis = controlTally.getPercentileMillis(latencyClass, 99);
      String settledName = name + "from " + (settledSecond - faultSecond) + " s of the fault, ms";
      double settledMillis = settledTally.getPercentileMillis(latencyClass, 99);
      figures.add(Figure.create(name + "in the control, ms", controlMillis));
      figures.add(
          Figure.create(
              name + "at the start of the fault, ms",
              settlingTally.getPercentileMillis(latencyClass, 99)));
      figures.add(
          latencyClass == LatencyClass.SEND_DELAY
              ? Figure.create(settledName, settledMillis)
              : Figure.createWithMax(
                  settledName,
                  settledMillis,
                  Math.max(MAX_P99_TO_CONTROL * controlMillis, allowedMillis)));
    }
    figures.add(Figure.create("failed requests in the control", countErrors(controlTally)));
    figures.add(
        Figure.createWithMax(
            "failed requests during the fault",
            countErrors(settlingTally) + countErrors(settledTally),
            0));
    return figures;
  }

  private static double countErrors(Tally tally) {
    return (double) tally.getCount(Counter.ERRORS);
  }
}

package io.lineal.bench.report;

import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints one line for every few seconds of a run. */
public final class ProgressDisplay {
  private static final int LINE_SECONDS = 5;
  private static final String HEADER =
      " second good ops/s  errors | p99 ms:   read  multi master r-read r-write"
          + "    lag   send | cores: server bench";

  private final PrintWriter output;
  private final int warmupSeconds;
  private Tally tally = new Tally();
  private int firstSecond;
  private Observation firstObservation;

  public ProgressDisplay(PrintWriter output, int warmupSeconds, Observation start) {
    this.output = output;
    this.warmupSeconds = warmupSeconds;
    firstObservation = start;
    output.println(HEADER);
    output.flush();
  }

  /** Adds the second that ends at {@code endSecond}, counted from the start of the warm-up. */
  public void addSecond(int endSecond, Tally secondTally, Observation end, boolean last) {
    tally.addTally(secondTally);
    int measuredSecond = endSecond - warmupSeconds;
    if (measuredSecond % LINE_SECONDS != 0 && !last) {
      return;
    }
    output.printf(
        Locale.ROOT,
        "%7s %,10d %7d | %14.1f %6.1f %6.1f %+6.0f %+7.0f %+6.0f %6.1f | %13s %5.1f%n",
        measuredSecond > 0 ? Integer.toString(measuredSecond) : "warm-up",
        tally.getCount(Counter.GOOD_OPERATIONS) / (endSecond - firstSecond),
        tally.getCount(Counter.ERRORS),
        getP99(LatencyClass.LOCAL_READ),
        getP99(LatencyClass.MULTI_READ),
        getP99(LatencyClass.AT_MASTER),
        getP99(LatencyClass.REMOTE_READ),
        getP99(LatencyClass.REMOTE_WRITE),
        getP99(LatencyClass.LAG),
        getP99(LatencyClass.SEND_DELAY),
        end.computeServerCores(firstObservation)
            .map(cores -> String.format(Locale.ROOT, "%.1f", cores))
            .orElse("-"),
        end.computeGeneratorCores(firstObservation));
    output.flush();
    tally = new Tally();
    firstSecond = endSecond;
    firstObservation = end;
  }

  private double getP99(LatencyClass latencyClass) {
    return tally.getPercentileMillis(latencyClass, 99);
  }
}

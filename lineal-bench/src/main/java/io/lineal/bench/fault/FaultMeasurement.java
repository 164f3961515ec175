package io.lineal.bench.fault;

import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report;
import java.io.IOException;
import java.util.List;

/** Injects one kind of fault while traffic runs, and ends it again before the audit. */
interface FaultMeasurement {
  /** Starts probes as the warm-up begins, so that their code is warm too. */
  default void startProbes() {}

  /** Runs during {@code load}, the measured period of the traffic. */
  List<Figure> injectFault(Interval load) throws IOException, InterruptedException;

  /** Receives, on another thread and some seconds late, the results of one second of traffic. */
  default void addTally(Interval second, int site, Tally tally) {}

  /** Returns the figures that are known only once the traffic has ended. */
  default List<Figure> summarizeLoad(Report load) {
    return List.of();
  }
}

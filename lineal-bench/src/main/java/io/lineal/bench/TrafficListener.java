package io.lineal.bench;

import io.lineal.bench.generator.Tally;
import java.io.IOException;

/** Follows the traffic of a run. Every method is called on the thread that runs the benchmark. */
public interface TrafficListener {
  /** A phase of the preparation or of the checks begins. */
  default void onPhase(String phase) {}

  /** The records are loaded and the clients connected. The warm-up starts when this returns. */
  default void onReady() throws IOException {}

  /** The warm-up has started at {@code startNanos} of {@link System#nanoTime}. */
  default void onStart(long startNanos) {}

  /** Receives results of the requests that a site was due to send in {@code endSecond}. */
  default void onTally(int endSecond, int siteIndex, Tally tally) {}

  /** Receives the results of all sites for each second, those of the warm-up included. */
  default void onSecond(int endSecond, Tally tally) {}

  /** The traffic has ended. The audit starts when this method returns. */
  default void onEnd() throws IOException, InterruptedException {}
}

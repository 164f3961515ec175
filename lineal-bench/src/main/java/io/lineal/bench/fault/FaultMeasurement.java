package io.lineal.bench.fault;

import static java.util.Objects.requireNonNull;

import io.lineal.bench.TrafficListener;
import io.lineal.bench.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Injects one kind of fault on a thread of its own, and ends it again before the audit. */
abstract class FaultMeasurement implements TrafficListener {
  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(10);

  final BenchContext context;
  private final FutureTask<List<Figure>> task = new FutureTask<>(this::runMeasurement);

  FaultMeasurement(BenchContext context) {
    this.context = context;
  }

  /** Starts probes as the warm-up begins, so that their code is compiled before the fault. */
  void startProbes() {}

  /** Runs during the measured period of the traffic. */
  abstract List<Figure> injectFault() throws IOException, InterruptedException;

  /** Returns the figures that are known only once the traffic has ended. */
  List<Figure> summarizeLoad(Report load) {
    return List.of();
  }

  final List<Figure> getFaultFigures() {
    return task.resultNow();
  }

  @Override
  public final void onStart(long warmupStartNanos) {
    context.warmupStartNanos = warmupStartNanos;
    Thread thread = Thread.ofPlatform().name("fault").daemon().start(task);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> abortFault(thread), "abort-fault"));
  }

  /** The cluster outlives this process, so a signal or an error must not leave a fault in force. */
  private static void abortFault(Thread thread) {
    thread.interrupt();
    try {
      var _ = thread.join(ABORT_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public final void onEnd() throws IOException, InterruptedException {
    try {
      task.get();
    } catch (ExecutionException e) {
      throw new IOException(
          "%s failed: %s".formatted(context.fault, requireNonNull(e.getCause()).getMessage()), e);
    }
    context.probes.stopProbes();
  }

  private List<Figure> runMeasurement() throws IOException, InterruptedException {
    startProbes();
    Thread.sleep(Duration.ofNanos(context.getLoad().startNanos() - System.nanoTime()));
    return injectFault();
  }
}

package io.lineal.check.fault;

import io.lineal.check.history.Fault;
import io.lineal.check.load.Concurrently;
import io.lineal.check.load.Recorder;
import java.io.IOException;
import java.util.Locale;
import java.util.function.Consumer;

/** Records the interval of each fault in the history, and prints it. */
public record FaultLog(Recorder recorder, Consumer<String> progress) {
  /** Runs {@code step}, which must inject the fault and wait for the recovery. */
  public void recordFault(Fault.Kind kind, String target, int site, Concurrently.Step step)
      throws IOException, InterruptedException {
    recordFault(kind, target, site, 0, step);
  }

  void recordFault(
      Fault.Kind kind, String target, int site, long recordCount, Concurrently.Step step)
      throws IOException, InterruptedException {
    long startNanos = recorder.getElapsedNanos();
    progress.accept(String.format(Locale.ROOT, "%7.1f s  %s %s", startNanos / 1e9, kind, target));
    try {
      step.run();
    } finally {
      recorder.addFault(
          new Fault(kind, target, site, startNanos, recorder.getElapsedNanos(), recordCount));
    }
  }
}

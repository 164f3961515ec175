package io.lineal.cluster.fault;

import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Prints each fault and records its interval on the clock of the run. It is thread-safe. */
public final class FaultLog {
  private final long originNanos = System.nanoTime();
  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  private final Consumer<String> progress;

  public FaultLog(Consumer<String> progress) {
    this.progress = progress;
  }

  public long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  public List<Fault> getFaults() {
    return faults.stream().sorted(Comparator.comparingLong(Fault::startNanos)).toList();
  }

  public void printProgress(String line) {
    progress.accept(String.format(Locale.ROOT, "%7.1f s  %s", getElapsedNanos() / 1e9, line));
  }

  /** Runs {@code step}, which must inject the fault and wait for the recovery. */
  public void recordFault(Kind kind, String target, int site, Step step)
      throws IOException, InterruptedException {
    recordFault(kind, target, site, 0, step);
  }

  public void recordFault(Kind kind, NodeConfig node, Step step)
      throws IOException, InterruptedException {
    recordFault(kind, node.name(), node.site(), step);
  }

  public void recordFault(Kind kind, SiteConfig site, Step step)
      throws IOException, InterruptedException {
    recordFault(kind, site.name(), site.id(), step);
  }

  public void recordFault(Kind kind, String target, int site, long recordCount, Step step)
      throws IOException, InterruptedException {
    long startNanos = getElapsedNanos();
    printProgress(kind + " " + target);
    try {
      step.run();
    } finally {
      faults.add(new Fault(kind, target, site, startNanos, getElapsedNanos(), recordCount));
    }
  }
}

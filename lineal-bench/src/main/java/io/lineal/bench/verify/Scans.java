package io.lineal.bench.verify;

import io.lineal.bench.driver.ReplicaScanner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs the scans of several replicas in parallel. */
final class Scans {
  private static final int MAX_CONCURRENT_SCANS = 40;

  private Scans() {}

  static void runInParallel(List<ReplicaScanner> replicas, Consumer<ReplicaScanner> scan) {
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_SCANS)) {
      replicas.stream()
          .map(replica -> CompletableFuture.runAsync(() -> scan.accept(replica), executor))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw new IllegalStateException("a replica scan failed: " + e.getCause(), e);
    }
  }
}

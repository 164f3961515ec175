package io.lineal.bench.verify;

import static java.util.Objects.requireNonNull;

import io.lineal.bench.driver.ReplicaScanner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the scans of several replicas in parallel. */
final class Scans {
  private static final int MAX_CONCURRENT_SCANS = 40;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private Scans() {}

  /** Rebalancing can delete a replica during its scan, so {@code scan} must list them anew. */
  static <T> T repeatOnFailure(Supplier<T> scan) {
    for (int attempt = 1; ; attempt++) {
      try {
        return scan.get();
      } catch (ScanFailedException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  static void runInParallel(List<ReplicaScanner> replicas, Consumer<ReplicaScanner> scan) {
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_SCANS)) {
      replicas.stream()
          .map(replica -> CompletableFuture.runAsync(() -> scan.accept(replica), executor))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw new ScanFailedException(requireNonNull(e.getCause()));
    }
  }
}

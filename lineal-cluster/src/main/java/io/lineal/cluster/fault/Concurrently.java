package io.lineal.cluster.fault;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking steps at the same time. */
public final class Concurrently {
  public interface Step {
    void run() throws IOException, InterruptedException;
  }

  private Concurrently() {}

  /** Waits for all of {@code steps}, and throws the failure of the first one that failed. */
  public static void runSteps(List<? extends Step> steps) throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> results =
          steps.stream()
              .map(
                  step ->
                      executor.submit(
                          () -> {
                            step.run();
                            return true;
                          }))
              .toList();
      for (Future<Boolean> result : results) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }
}

package io.lineal.sdk;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Tasks that each run on a thread of their own. */
record Workers<T>(List<CompletableFuture<T>> results) {
  static <T> Workers<T> startWorkers(int count, IntFunction<T> task) {
    return new Workers<>(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> task.apply(index), Thread::startVirtualThread))
            .toList());
  }

  List<T> awaitResults() {
    return results.stream().map(CompletableFuture::join).toList();
  }

  /** Throws the failure of any task that has failed. */
  void checkFailures() {
    results.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }
}

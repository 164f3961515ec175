package io.lineal.frontend.redis;

import io.lineal.protocol.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs asynchronous tasks that share a key one at a time, in submission order. Thread-safe. Its
 * size is bounded by the windows of the connections that submit to it.
 */
final class KeyedQueue {
  private final Map<Key, CompletableFuture<?>> lastTasks = new HashMap<>();
  private final Executor executor;

  /** Creates a queue that starts a task on {@code executor} if the task had to wait. */
  KeyedQueue(Executor executor) {
    this.executor = executor;
  }

  /**
   * Submits {@code task}. The result is an error reply if the task fails, and never fails itself.
   */
  CompletableFuture<Reply> submit(List<Key> keys, Supplier<CompletableFuture<Reply>> task) {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    CompletableFuture<?> predecessors = enqueueCommand(keys, result);
    if (predecessors == null) {
      runTask(keys, task, result);
    } else {
      var _ = predecessors.thenRunAsync(() -> runTask(keys, task, result), executor);
    }
    return result;
  }

  private void runTask(
      List<Key> keys, Supplier<CompletableFuture<Reply>> task, CompletableFuture<Reply> result) {
    var _ =
        CompletableFuture.completedFuture(task)
            .thenCompose(Supplier::get)
            .exceptionally(Errors::toReply)
            .thenAccept(
                reply -> {
                  dequeueCommand(keys, result);
                  result.complete(reply);
                });
  }

  private synchronized @Nullable CompletableFuture<?> enqueueCommand(
      List<Key> keys, CompletableFuture<Reply> result) {
    CompletableFuture<?> predecessors = null;
    for (Key key : keys) {
      CompletableFuture<?> previous = lastTasks.get(key);
      if (previous != null) {
        predecessors =
            predecessors == null ? previous : CompletableFuture.allOf(predecessors, previous);
      }
    }
    keys.forEach(key -> lastTasks.put(key, result));
    return predecessors;
  }

  private synchronized void dequeueCommand(List<Key> keys, CompletableFuture<Reply> result) {
    for (Key key : keys) {
      lastTasks.remove(key, result);
    }
  }
}

package io.lineal.frontend.redis;

import io.lineal.protocol.Key;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs asynchronous tasks that share a key one at a time, in submission order. Thread-safe. Its
 * size is bounded by the windows of the connections that submit to it.
 */
final class KeyedQueue {
  private final Map<Key, CompletableFuture<?>> lastTasks = new ConcurrentHashMap<>();
  private final Executor executor;

  /** Creates a queue that starts a task on {@code executor} if the task had to wait. */
  KeyedQueue(Executor executor) {
    this.executor = executor;
  }

  /**
   * Submits {@code task}. The result is an error reply if the task fails, and never fails itself.
   */
  synchronized CompletableFuture<Reply> submit(
      List<Key> keys, Supplier<CompletableFuture<Reply>> task) {
    CompletableFuture<?> predecessors = findPredecessors(keys);
    CompletableFuture<Reply> result =
        predecessors == null
            ? runTask(task)
            : predecessors.thenComposeAsync(_ -> runTask(task), executor);
    // Most reads end inside the call, and never touch the map.
    if (!result.isDone()) {
      keys.forEach(key -> lastTasks.put(key, result));
      var _ = result.thenRun(() -> keys.forEach(key -> lastTasks.remove(key, result)));
    }
    return result;
  }

  /** Returns true if a task on {@code key} would have to wait. */
  boolean isBusy(Key key) {
    return lastTasks.containsKey(key);
  }

  /** The result is an error reply if {@code task} fails. */
  static CompletableFuture<Reply> runTask(Supplier<CompletableFuture<Reply>> task) {
    try {
      CompletableFuture<Reply> result = task.get();
      return result.state() == Future.State.SUCCESS
          ? result
          : result.exceptionally(Errors::toReply);
    } catch (RuntimeException failure) {
      return CompletableFuture.completedFuture(Errors.toReply(failure));
    }
  }

  private @Nullable CompletableFuture<?> findPredecessors(List<Key> keys) {
    if (keys.size() <= 1) {
      return keys.isEmpty() ? null : lastTasks.get(keys.getFirst());
    }
    // Many keys share a predecessor, which must not cost a future for each of them.
    CompletableFuture<?>[] predecessors =
        keys.stream()
            .map(lastTasks::get)
            .filter(Objects::nonNull)
            .distinct()
            .toArray(CompletableFuture<?>[]::new);
    return predecessors.length == 0 ? null : CompletableFuture.allOf(predecessors);
  }
}

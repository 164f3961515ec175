package io.lineal.frontend.redis;

import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the asynchronous tasks of one connection that share a key one at a time, in submission
 * order. Confined to the connection's event loop.
 */
final class KeyedQueue {
  /** {@link #run} starts a task, which must then be passed to {@link #finish}. */
  abstract static class Task implements Runnable {
    final List<Key> keys;
    private int predecessorCount;
    private @Nullable List<Task> successors;

    Task(List<Key> keys) {
      this.keys = keys;
    }

    private void addSuccessor(Task task) {
      if (successors == null) {
        successors = new ArrayList<>(1);
      }
      // Many keys can share a predecessor.
      if (successors.isEmpty() || !successors.getLast().equals(task)) {
        successors.add(task);
        task.predecessorCount++;
      }
    }
  }

  private final Map<Key, Task> lastTasks = new HashMap<>();
  private final Executor eventLoop;

  KeyedQueue(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Starts {@code task} inside this call, unless it must wait. */
  void submit(Task task) {
    for (int index = 0; index < task.keys.size(); index++) {
      Task predecessor = lastTasks.put(task.keys.get(index), task);
      if (predecessor != null && !predecessor.equals(task)) {
        predecessor.addSuccessor(task);
      }
    }
    if (task.predecessorCount == 0) {
      task.run();
    }
  }

  /** Starts no successor inside this call, which can run on the stack of a replica. */
  void finish(Task task) {
    for (int index = 0; index < task.keys.size(); index++) {
      lastTasks.remove(task.keys.get(index), task);
    }
    if (task.successors != null) {
      for (Task successor : task.successors) {
        if (--successor.predecessorCount == 0) {
          eventLoop.execute(successor);
        }
      }
      task.successors = null;
    }
  }

  /** Returns the task for which a new one on {@code key} would wait, if any. */
  @Nullable Task findLastTask(Key key) {
    return lastTasks.get(key);
  }
}

package io.lineal.server.replica;

import io.lineal.server.net.Shard;
import io.lineal.store.SystemScheduler;

/** The scheduler of the work that the replicas of {@code shard} share. It outlives them. */
record ShardScheduler(Shard shard) implements SystemScheduler {

  @Override
  public void execute(Runnable task) {
    shard.deferFromAnyThread(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    shard.runAfter(delayNanos, task);
  }

  @Override
  public void scheduleExactly(long delayNanos, Runnable task) {
    shard.runExactlyAfter(delayNanos, task);
  }
}

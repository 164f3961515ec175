package io.lineal.queue;

import io.lineal.core.spi.PartitionLog;
import io.netty.channel.EventLoop;
import java.util.UUID;
import java.util.concurrent.Executor;

/** What replicas need from their site's queue. Thread-safe. */
public interface LogProvider {
  /**
   * Returns a log whose methods are called on, and whose callbacks run on, {@code ownerThread}. Its
   * sockets are on {@code loop}; if that is the same thread, an append needs no hand-off.
   */
  PartitionLog getLog(int partition, Executor ownerThread, EventLoop loop);

  /**
   * Notes that a replica has applied {@code position}, so that this node never opens a log that
   * ends before it. Does not block. A log that is stored in this process needs no such evidence.
   */
  default void recordCommitted(int partition, long position) {}

  /** Returns the random ID with which the queue was created. */
  UUID getQueueId();
}

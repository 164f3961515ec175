package io.lineal.queue;

import io.lineal.core.spi.PartitionLog;
import java.util.UUID;
import java.util.concurrent.Executor;

/** What replicas need from their site's queue. Thread-safe. */
public interface LogProvider {
  /** Returns a log whose methods are called on, and whose callbacks run on, {@code ownerThread}. */
  PartitionLog getLog(int partition, Executor ownerThread);

  /** Returns the random ID with which the queue was created. */
  UUID getIncarnation();
}

package io.lineal.alias;

import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.WriteRequest;
import java.util.concurrent.CompletableFuture;

/**
 * A client of all partitions, with a node's rights. It repeats attempts until a request's deadline,
 * and completes all futures normally, on one thread.
 */
public interface SiteRecords {
  CompletableFuture<Outcome> read(ReadRequest read);

  /** T3: the status is {@code UNKNOWN} unless it holds for all attempts. */
  CompletableFuture<Outcome> write(WriteRequest write);

  CompletableFuture<?> sleep(long durationNanos);

  /** Returns the time on the clock of the deadlines. */
  long getNanos();

  /** Returns the time since 1970. An error costs only waiting, or another attempt (I4). */
  long getWallMillis();

  /** Returns 64 unpredictable bits. */
  long generateId();
}

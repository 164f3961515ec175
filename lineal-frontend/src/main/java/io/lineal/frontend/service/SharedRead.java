package io.lineal.frontend.service;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.ReadLevel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One read for consecutive requests on a key, which had all arrived before the first one started.
 * They would otherwise take a round trip each. The requests must run one at a time.
 */
public final class SharedRead {
  private record Started(
      ReadLevel level, long minVersion, CompletableFuture<VersionedRecord> result) {}

  /** Only the last read is kept, because an earlier one may have returned an older version. */
  private volatile @Nullable Started last;

  private boolean closed;

  /** Must be called before the first request starts, since a later one could not share its read. */
  public void close() {
    closed = true;
  }

  public boolean isClosed() {
    return closed;
  }

  CompletableFuture<VersionedRecord> startOrJoinRead(
      ReadLevel level,
      long minVersion,
      Supplier<CompletableFuture<VersionedRecord>> read,
      Runnable onJoin) {
    Started started = last;
    if (started == null || started.level() != level || started.minVersion() != minVersion) {
      started = new Started(level, minVersion, read.get());
      last = started;
    } else {
      onJoin.run();
    }
    return started.result();
  }
}

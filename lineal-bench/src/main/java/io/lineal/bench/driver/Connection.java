package io.lineal.bench.driver;

import io.lineal.client.LinealException;
import io.lineal.client.ReadCallback;
import io.lineal.client.ReadResult;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * A client of one site. No method blocks. The future of a request that was started on the
 * executor's thread completes on that thread.
 *
 * <p>A write fails with {@link io.lineal.client.ConditionFailedException} or {@link
 * io.lineal.client.RefusedException} if it is never applied. Any other failure means that its
 * outcome is unknown.
 */
public interface Connection extends AutoCloseable {
  /** Returns the single thread that performs this connection's I/O. */
  ScheduledExecutorService getExecutor();

  /** The record of a single read may be used only by callbacks that run as it completes. */
  CompletableFuture<VersionedRecord> readRecord(Key key, ReadLevel level);

  /** Like the other {@code readRecord}. A driver overrides it if a callback is cheaper. */
  default void readRecord(Key key, ReadLevel level, ReadCallback callback) {
    callback.subscribeTo(0, readRecord(key, level));
  }

  /** Reads as a user who has seen {@code seenVersion} of {@code key}. */
  CompletableFuture<VersionedRecord> readInSession(Key key, long seenVersion);

  default void readInSession(Key key, long seenVersion, ReadCallback callback) {
    callback.subscribeTo(0, readInSession(key, seenVersion));
  }

  /** Reads at the {@code MONOTONIC} level. The results are in the order of {@code keys}. */
  CompletableFuture<List<ReadResult>> readRecords(List<Key> keys);

  /** Runs {@code callback} once for each of {@code keys}, in any order. */
  default void readRecords(List<Key> keys, ReadCallback callback) {
    var _ =
        readRecords(keys)
            .whenComplete(
                (results, failure) -> {
                  for (int index = 0; index < keys.size(); index++) {
                    if (failure == null) {
                      callback.handleRead(
                          index, results.get(index).record(), results.get(index).failure());
                    } else {
                      callback.handleRead(index, null, LinealException.unwrap(failure));
                    }
                  }
                });
  }

  /** Writes independently of all other writes, as another device of the user would. */
  CompletableFuture<WriteResult> writeRecord(Key key, Write write);

  @Override
  void close();
}

package io.lineal.client;

import io.lineal.protocol.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Gathers the results of one read per key, in the order of the keys. */
final class MultiRead extends GuardedFuture<List<ReadResult>> {
  private final ReadResult[] results;
  private final AtomicInteger remainingCount;
  private int addedCount;

  MultiRead(int keyCount, ReadOptions options) {
    Arguments.checkKeyCount(keyCount);
    if (options.borrowed()) {
      throw new IllegalArgumentException("a multi-read cannot borrow its records");
    }
    results = new ReadResult[keyCount];
    remainingCount = new AtomicInteger(keyCount);
    if (keyCount == 0) {
      complete(List.of());
    }
  }

  /** Starts each read by itself, for an implementation that has no cheaper way. */
  static MultiRead start(RecordOperations operations, List<Key> keys, ReadOptions options) {
    MultiRead multiRead = new MultiRead(keys.size(), options);
    keys.forEach(key -> multiRead.addRead(key, operations.getAsync(key, options)));
    return multiRead;
  }

  /** Makes the outcome of {@code read} the next result. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each outcome goes to setResult.
  void addRead(Key key, CompletableFuture<VersionedRecord> read) {
    int index = addedCount++;
    read.whenComplete((record, failure) -> setResult(index, key, record, failure));
  }

  private void setResult(
      int index, Key key, @Nullable VersionedRecord record, @Nullable Throwable failure) {
    Throwable cause = failure == null ? null : LinealException.unwrap(failure);
    if (cause != null && !(cause instanceof LinealException)) {
      completeExceptionally(cause);
      return;
    }
    results[index] = new ReadResult(key, record, (LinealException) cause);
    if (remainingCount.decrementAndGet() == 0) {
      complete(List.of(results));
    }
  }
}

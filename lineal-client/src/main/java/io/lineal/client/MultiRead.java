package io.lineal.client;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Gathers the results of one read per key, in the order of the keys. */
final class MultiRead extends GuardedFuture<List<ReadResult>> {
  private final ReadResult[] results;
  private final AtomicInteger remainingCount;

  private MultiRead(int keyCount) {
    results = new ReadResult[keyCount];
    remainingCount = new AtomicInteger(keyCount);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each outcome goes to setResult.
  static CompletableFuture<List<ReadResult>> start(
      RecordOperations operations, List<Key> keys, ReadOptions options) {
    if (keys.size() > Limits.MAX_MULTI_READ_KEYS) {
      throw new IllegalArgumentException(
          "key count is " + keys.size() + "; the limit is " + Limits.MAX_MULTI_READ_KEYS);
    }
    if (options.borrowed()) {
      throw new IllegalArgumentException("a multi-read cannot borrow its records");
    }
    MultiRead read = new MultiRead(keys.size());
    int nextIndex = 0;
    for (Key key : keys) {
      int index = nextIndex++;
      operations
          .getAsync(key, options)
          .whenComplete((record, failure) -> read.setResult(index, key, record, failure));
    }
    return keys.isEmpty() ? CompletableFuture.completedFuture(List.of()) : read;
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

package io.lineal.queue.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** An operation that ends with one result, or fails after a timeout. */
abstract class Query<T> extends LedgerOperation {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  final CompletableFuture<T> result = new CompletableFuture<>();
  private long elapsedTicks;

  Query(Context context) {
    super(context);
  }

  final void reportResult(T value) {
    finish();
    result.complete(value);
  }

  @Override
  final void reportFailure(String cause) {
    finish();
    result.completeExceptionally(new IOException(cause));
  }

  @Override
  final void handleTick() {
    if (++elapsedTicks > Ticks.of(TIMEOUT)) {
      reportFailure("no majority of queue nodes answered in " + TIMEOUT.toMillis() + " ms");
    }
  }
}

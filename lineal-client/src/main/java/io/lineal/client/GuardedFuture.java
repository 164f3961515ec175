package io.lineal.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that throws, instead of deadlocking, when the I/O thread waits for it. */
class GuardedFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  @Override
  public final T join() {
    checkWaitAllowed();
    return super.join();
  }

  @Override
  public final T get() throws InterruptedException, ExecutionException {
    checkWaitAllowed();
    return super.get();
  }

  @Override
  public final T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkWaitAllowed();
    return super.get(timeout, unit);
  }

  @Override
  public final <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    return new GuardedFuture<>();
  }

  private void checkWaitAllowed() {
    if (!isDone()) {
      IoThread.checkBlockingAllowed();
    }
  }
}

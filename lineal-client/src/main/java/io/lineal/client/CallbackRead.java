package io.lineal.client;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A read whose outcome goes to a {@link ReadCallback}. No caller sees it and it never completes as
 * a future, so the {@link Dispatcher} can reuse it.
 */
final class CallbackRead extends ReadCall {
  private static final Logger LOG = LoggerFactory.getLogger(CallbackRead.class);

  private @Nullable ReadCallback callback;
  private int index;

  CallbackRead withCallback(ReadCallback newCallback, int newIndex) {
    callback = newCallback;
    index = newIndex;
    return this;
  }

  @Override
  boolean acceptsBorrowedRecord() {
    return true;
  }

  @Override
  public boolean complete(@Nullable VersionedRecord record) {
    return runCallback(record, null);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return runCallback(null, failure);
  }

  private boolean runCallback(@Nullable VersionedRecord record, @Nullable Throwable failure) {
    ReadCallback target = requireNonNull(callback);
    callback = null;
    try {
      target.handleRead(index, record, failure);
    } catch (RuntimeException | Error e) {
      // It would otherwise close the connection, and so delay other calls.
      LOG.error("A read's callback failed", e);
    }
    return true;
  }
}

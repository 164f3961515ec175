package io.lineal.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Receives the outcomes of {@link LinealClient#getBorrowed} and its multi-read. */
@FunctionalInterface
public interface ReadCallback {
  /**
   * Runs once for each key: on the I/O thread, or inside the call that the client refuses at once.
   * It must not block. Exactly one of {@code record} and {@code failure} is null.
   *
   * @param index of the key in a multi-read, and otherwise 0
   * @param record usable only until this method returns
   */
  void handleRead(int index, @Nullable VersionedRecord record, @Nullable Throwable failure);

  /** Passes the outcome of {@code read} to this callback. */
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to handleRead.
  default void subscribeTo(int index, CompletableFuture<VersionedRecord> read) {
    read.whenComplete(
        (record, failure) ->
            handleRead(index, record, failure == null ? null : LinealException.unwrap(failure)));
  }
}

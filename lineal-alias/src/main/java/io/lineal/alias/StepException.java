package io.lineal.alias;

import io.lineal.protocol.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A step has failed, other than the write of the record, which therefore is not applied. */
final class StepException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Outcome refusal;

  StepException(Outcome outcome) {
    super(outcome.status().name(), null, false, false);
    this.refusal =
        outcome.status() == Status.UNKNOWN ? Outcome.of(Status.DEADLINE_EXCEEDED) : outcome;
  }

  /** Returns false in place of a refusal. I7: the sweep deletes any entry that it has left. */
  static CompletableFuture<Boolean> ignoreRefusal(CompletableFuture<Boolean> cleanup) {
    return cleanup.exceptionally(
        failure -> {
          getRefusal(failure);
          return false;
        });
  }

  /** Returns the refusal in the {@code failure} of a future, and rethrows any other failure. */
  static Outcome getRefusal(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof StepException step) {
      return step.refusal;
    }
    throw new CompletionException(cause);
  }
}

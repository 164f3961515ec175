package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.frontend.net.Arrival;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commands of one connection run behind a refusal. Stock clients repeat {@code MOVED}
 * by themselves, and pass {@code REFUSED} to the application. The commands on one key must pass one
 * at a time.
 */
final class WriteGate {
  /** After a longer wait, the client may have sent later writes to the successor of this node. */
  private static final long MAX_RETRY_AGE_NANOS = Limits.DEFAULT_TIMEOUT.toNanos() / 2;

  private final RefusedWrites refusedWrites = new RefusedWrites();

  /** The last shed command whose reply is unsent, or 0. Confined to the event loop. */
  private long unsentShedSequence;

  private @Nullable Long shedReplyNanos;

  void recordShedCommand(long sequence) {
    unsentShedSequence = sequence;
  }

  /**
   * Returns true if the next command arrived before the reply to a shed one was sent. The keys of
   * that one are not kept, so it counts as a refused write to every key.
   */
  boolean followsShedCommand(Arrival arrival) {
    return unsentShedSequence != 0
        || (shedReplyNanos != null
            && arrival.receivedNanos() - shedReplyNanos <= 0
            && arrival.earliestNanos() - shedReplyNanos <= 0);
  }

  /** Returns the reply to {@code call}. The result of {@code write} must not fail. */
  CompletableFuture<Reply> runWrite(
      Invocation call, long sequence, Arrival arrival, Supplier<CompletableFuture<Reply>> write) {
    Reply.Refusal repeated = refusedWrites.repeatRefusal(sequence, call.keys(), arrival);
    if (repeated != null) {
      return completedFuture(selectReply(sequence, arrival, repeated));
    }
    return write
        .get()
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refusal refusal) {
                refusedWrites.add(sequence, call.keys(), refusal);
                return selectReply(sequence, arrival, refusal);
              }
              return reply;
            });
  }

  /**
   * Returns the reply to a read. It must neither pass the retry of an earlier write, unless it
   * {@code acceptsStaleData}, nor, if it is refused, let a later write replace what it has missed.
   */
  CompletableFuture<Reply> runRead(
      Invocation call,
      long sequence,
      Arrival arrival,
      boolean acceptsStaleData,
      Supplier<CompletableFuture<Reply>> read) {
    Reply.Refusal repeated =
        acceptsStaleData ? null : refusedWrites.findRetriedRefusal(call.keys(), arrival);
    return (repeated == null ? read.get() : CompletableFuture.<Reply>completedFuture(repeated))
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refusal refusal
                  && !call.keys().isEmpty()
                  && refusedWrites.repeatRefusal(sequence, call.keys(), arrival) == null) {
                refusedWrites.add(sequence, call.keys(), refusal);
              }
              return reply;
            });
  }

  void handleReplySent(long sequence, Arrival arrival) {
    refusedWrites.handleReplySent(sequence, arrival);
    if (sequence == unsentShedSequence) {
      unsentShedSequence = 0;
      shedReplyNanos = DeadlineClock.SYSTEM.getNanos();
    }
  }

  void handleIdle() {
    refusedWrites.clear();
  }

  private Reply selectReply(long sequence, Arrival arrival, Reply.Refusal refusal) {
    long ageNanos = DeadlineClock.SYSTEM.getNanos() - arrival.earliestNanos();
    if (!refusal.isRedirect() || ageNanos >= MAX_RETRY_AGE_NANOS) {
      return refusal.withoutRedirect();
    }
    refusedWrites.expectRetry(sequence);
    return refusal;
  }
}

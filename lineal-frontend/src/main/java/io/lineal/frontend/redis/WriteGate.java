package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.frontend.net.Arrival;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which writes of one connection run, and which refusals may invite a retry. Stock clients
 * repeat {@code TRYAGAIN} and {@code MOVED} by themselves, and pass {@code REFUSED} to the
 * application. The commands on one key must pass one at a time.
 */
final class WriteGate {
  /** After a longer wait, the client may have sent later writes to the successor of this node. */
  private static final long MAX_RETRY_AGE_NANOS = Limits.DEFAULT_TIMEOUT.toNanos() / 2;

  private static final Reply.Refusal OVERTAKEN =
      new Reply.Refusal("REFUSED a later write to the key has run since this command got TRYAGAIN");

  private final RefusedWrites refusedWrites = new RefusedWrites();
  private final PendingRetries pendingRetries = new PendingRetries();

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
    if (!pendingRetries.tryStartWrite(call.keys(), call.words(), arrival)) {
      refusedWrites.add(sequence, call.keys(), OVERTAKEN);
      return completedFuture(OVERTAKEN);
    }
    Reply.Refusal repeated = refusedWrites.repeatRefusal(sequence, call.keys(), arrival);
    if (repeated != null) {
      return completedFuture(selectReply(call, sequence, arrival, repeated));
    }
    return write
        .get()
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refusal refusal) {
                refusedWrites.add(sequence, call.keys(), refusal);
                return selectReply(call, sequence, arrival, refusal);
              }
              pendingRetries.recordAcceptedWrite(
                  call.keys(), call.words(), arrival.earliestNanos());
              return reply;
            });
  }

  /**
   * Returns the reply to a read. It must neither pass the retry of an earlier write, unless it
   * {@code acceptsStaleData}, nor be passed by a later write while its own retry is to come.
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
                  && refusal.invitesRetry()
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

  private Reply selectReply(
      Invocation call, long sequence, Arrival arrival, Reply.Refusal refusal) {
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    long arrivalNanos = arrival.earliestNanos();
    boolean invitesRetry =
        refusal.invitesRetry()
            && nowNanos - arrivalNanos < MAX_RETRY_AGE_NANOS
            && !pendingRetries.hasOtherRetry(call.keys(), call.words(), arrivalNanos)
            && (refusal.isRedirect()
                || pendingRetries.tryAddRetry(call.keys(), call.words(), arrivalNanos, nowNanos));
    if (invitesRetry) {
      refusedWrites.expectRetry(sequence);
    }
    return invitesRetry ? refusal : refusal.withoutRetry();
  }
}

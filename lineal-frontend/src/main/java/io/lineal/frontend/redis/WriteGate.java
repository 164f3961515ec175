package io.lineal.frontend.redis;

import io.lineal.frontend.net.Arrival;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commands of one connection run behind a refusal. Stock clients repeat {@code MOVED}
 * by themselves, and pass {@code REFUSED} to the application. The commands on one key must pass one
 * at a time. Confined to the event loop.
 */
final class WriteGate {
  /** After a longer wait, the client may have sent later writes to the successor of this node. */
  private static final long MAX_RETRY_AGE_NANOS = Limits.DEFAULT_TIMEOUT.toNanos() / 2;

  private final RefusedWrites refusedWrites = new RefusedWrites();

  /** The last shed command whose reply is unsent, or 0. */
  private long unsentShedSequence;

  private @Nullable Long shedReplyNanos;

  private Reply.Refusal shedReply = CommandRunner.SHED_REPLY;

  /** The writes that follow the command get {@code reply}. */
  void recordShedCommand(long sequence, Reply.Refusal reply) {
    unsentShedSequence = sequence;
    shedReply = reply;
  }

  Reply.Refusal getShedReply() {
    return shedReply;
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

  boolean hasRefusals() {
    return !refusedWrites.isEmpty();
  }

  /** Returns the reply to a write that must not run, or null. */
  @Nullable Reply repeatRefusalForWrite(List<Key> keys, long sequence, Arrival arrival) {
    Reply.Refusal repeated = refusedWrites.repeatRefusal(sequence, keys, arrival);
    return repeated == null ? null : selectReply(sequence, arrival, repeated);
  }

  /** Returns the reply to a read that would pass the retry of an earlier write, or null. */
  @Nullable Reply repeatRefusalForRead(List<Key> keys, long sequence, Arrival arrival) {
    Reply.Refusal repeated = refusedWrites.findRetriedRefusal(keys, arrival);
    if (repeated != null) {
      recordRefusedRead(keys, sequence, arrival, repeated);
    }
    return repeated;
  }

  /** Returns the reply to the write. */
  Reply recordRefusedWrite(List<Key> keys, long sequence, Arrival arrival, Reply.Refusal refusal) {
    refusedWrites.add(sequence, keys, refusal);
    return selectReply(sequence, arrival, refusal);
  }

  /** A later write must not replace what the read has missed. */
  void recordRefusedRead(List<Key> keys, long sequence, Arrival arrival, Reply.Refusal refusal) {
    if (!keys.isEmpty() && refusedWrites.repeatRefusal(sequence, keys, arrival) == null) {
      refusedWrites.add(sequence, keys, refusal);
    }
  }

  void handleReplySent(long sequence, Arrival arrival) {
    if (hasRefusals()) {
      refusedWrites.handleReplySent(sequence, arrival);
    }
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

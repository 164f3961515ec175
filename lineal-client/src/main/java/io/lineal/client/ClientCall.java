package io.lineal.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.ReplyFrame;
import org.jspecify.annotations.Nullable;

/**
 * One operation across all its attempts. It is its own future, which saves an allocation. After it
 * has been submitted, only the I/O thread accesses its mutable fields, except during a local
 * attempt.
 */
abstract class ClientCall<T> extends GuardedFuture<T> {
  /** The value of {@code node} for a call that follows its partition's leader. */
  static final int ROUTED = -1;

  // Only reset changes these four.
  int partition;
  int node;
  long deadlineNanos;
  int byteCount;

  /** The request ID of the latest attempt, which {@link CallTable} assigns. */
  long requestId;

  /** The connection on which the latest attempt awaits its reply, or null between attempts. */
  @Nullable Connection connection;

  /** The number of replies after which the call was retried. */
  int retryCount;

  ClientCall(int partition, int node, long timeoutNanos, int byteCount) {
    reset(partition, node, System.nanoTime() + timeoutNanos, byteCount);
  }

  /** Creates a call that must be {@link #reset} before its submission. */
  ClientCall() {}

  final void reset(int newPartition, int newNode, long newDeadlineNanos, int newByteCount) {
    partition = newPartition;
    node = newNode;
    deadlineNanos = newDeadlineNanos;
    byteCount = newByteCount;
    connection = null;
    retryCount = 0;
  }

  /** T2: returns the deadline of a new attempt, on the clock of the server that receives it. */
  long computeServerDeadline(ServerClock clock) {
    return clock.toServerNanos(deadlineNanos);
  }

  /** Returns the frame of a new attempt, which the caller sends. */
  abstract Frame startAttempt(long serverDeadlineNanos);

  /** Returns true if {@code reply}, which may answer any attempt, ends the call. */
  boolean acceptReply(Frame reply) {
    return !(reply instanceof ReplyFrame frame) || node != ROUTED || !isRetryable(frame.status());
  }

  /**
   * Returns the result for a reply that ended the call.
   *
   * @throws LinealException if the reply is a failure
   */
  abstract T createResult(Frame reply);

  /** Returns the failure of a call whose deadline has passed. */
  LinealException createTimeoutFailure() {
    return connection != null
        ? new RefusedException(Status.DEADLINE_EXCEEDED)
        : new RefusedException(
            Status.DEADLINE_EXCEEDED,
            "the timeout expired while no storage node could serve the request");
  }

  boolean isStandbyAllowed() {
    return false;
  }

  /** Returns true while an earlier call must end before this one is sent. */
  boolean isBlocked() {
    return false;
  }

  static boolean isRetryable(Status status) {
    return status == Status.NOT_LEADER || status == Status.UNKNOWN;
  }

  static byte[] getRecord(ReplyFrame reply) {
    if (reply.record().length < RecordFormat.HEADER_BYTES) {
      throw new MalformedFrameException(reply.status() + " reply has no record header");
    }
    return reply.record();
  }

  static RefusedException createRefusal(Frame frame) {
    ReplyFrame reply = (ReplyFrame) frame;
    if (reply.status() == Status.OVERLOADED) {
      return reply.record().length > 0
          ? RefusedException.forRateLimit(new String(reply.record(), UTF_8))
          : RefusedException.forOverload(OverloadCause.decode(reply.affectedCount()));
    }
    if (reply.status() == Status.ALIAS_TAKEN) {
      return new AliasTakenException(new String(reply.record(), UTF_8));
    }
    boolean hasCause = reply.status() == Status.INVALID || reply.status() == Status.FORBIDDEN;
    return hasCause && reply.record().length > 0
        ? new RefusedException(reply.status(), new String(reply.record(), UTF_8))
        : new RefusedException(reply.status());
  }
}

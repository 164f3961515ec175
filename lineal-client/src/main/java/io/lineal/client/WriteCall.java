package io.lineal.client;

import io.lineal.protocol.Counters;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.WriteFrame;
import org.jspecify.annotations.Nullable;

/** A write, and the rule that decides when its outcome is definite (T3). */
final class WriteCall extends ClientCall<WriteResult> {
  final Key key;
  final @Nullable Session session;
  private final @Nullable SessionToken initialToken;
  private final Write write;
  private final long startNanos;
  private final DeadlineClock deadlineClock;
  private final long startOffsetNanos;

  /** T1: the same in every attempt. */
  long writeId;

  /** The neighbours in the {@link WriteOrder} queue of this key and session. */
  @Nullable WriteCall previous;

  @Nullable WriteCall next;

  /** Attempts that were sent, and of which no reply has said that they will not be applied. */
  private int unresolvedAttemptCount;

  WriteCall(int partition, long timeoutNanos, Key key, Write write, @Nullable Session session) {
    this(partition, timeoutNanos, key, write, session, DeadlineClock.SYSTEM);
  }

  WriteCall(
      int partition,
      long timeoutNanos,
      Key key,
      Write write,
      @Nullable Session session,
      DeadlineClock deadlineClock) {
    super(partition, ROUTED, timeoutNanos, key.getBytes().length + write.getFieldsLength());
    this.key = key;
    this.write = write;
    this.session = session;
    this.initialToken = session == null ? null : session.getToken();
    this.startNanos = deadlineNanos - timeoutNanos;
    this.deadlineClock = deadlineClock;
    this.startOffsetNanos = deadlineClock.getOffsetNanos();
  }

  void assignId(WriteIdGenerator writeIds) {
    WriteLink link = write.getLink();
    writeId = link == null ? writeIds.generateId() : link.writeId();
  }

  /**
   * A pause that the monotonic clock missed shortens only the attempts. The call still waits for
   * {@code deadlineNanos}: if the wall clock was merely stepped, an earlier attempt can commit
   * until then.
   */
  @Override
  long computeServerDeadline(ServerClock clock) {
    if (unresolvedAttemptCount > 0 && clock.hasJumpedSince(startNanos)) {
      return clock.toServerNanos(startNanos); // The master may have forgotten the write ID (T1).
    }
    long offsetNanos = deadlineClock.getOffsetNanos();
    long endNanos = deadlineNanos - (offsetNanos - startOffsetNanos);
    Long limitNanos = write.getDeadlineNanos();
    if (limitNanos != null && limitNanos - offsetNanos - endNanos < 0) {
      endNanos = limitNanos - offsetNanos;
    }
    return clock.toServerNanos(endNanos);
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    unresolvedAttemptCount++;
    return new WriteFrame(write.toRequest(requestId, key, serverDeadlineNanos, writeId));
  }

  @Override
  boolean acceptReply(Frame frame) {
    ReplyFrame reply = (ReplyFrame) frame;
    Status status = reply.status();
    if (status == Status.OK || isFinalRejection(reply)) {
      return true;
    }
    if (status != Status.UNKNOWN) {
      unresolvedAttemptCount--;
    }
    return unresolvedAttemptCount == 0 && !isRetryable(status);
  }

  @Override
  WriteResult createResult(Frame frame) {
    ReplyFrame reply = (ReplyFrame) frame;
    Status status = reply.status();
    if (status != Status.OK && status != Status.UNCHANGED && status != Status.CONDITION_FAILED) {
      throw createRefusal(reply);
    }
    byte[] header = getRecord(reply);
    long version = RecordFormat.getVersion(header, 0);
    int masterSite = RecordFormat.getMasterSite(header, 0);
    // C6: a failed condition is a read, so the session has seen its version too.
    if (session != null && initialToken != null) {
      session.observeVersion(key, version, initialToken);
    }
    if (status == Status.CONDITION_FAILED) {
      throw new ConditionFailedException(
          version, masterSite, RecordFormat.isPresent(header, 0), reply.affectedCount());
    }
    long value = write.isIncrement() ? Counters.decodeField(header, RecordFormat.HEADER_BYTES) : 0;
    return new WriteResult(version, masterSite, status == Status.OK, reply.affectedCount(), value);
  }

  @Override
  LinealException createTimeoutFailure() {
    return hasUnresolvedAttempt() ? new UnknownOutcomeException() : super.createTimeoutFailure();
  }

  boolean hasUnresolvedAttempt() {
    return unresolvedAttemptCount > 0;
  }

  @Override
  boolean isBlocked() {
    return previous != null;
  }

  /**
   * Returns true if this write waits for earlier ones to its key (T4). An increment without a
   * session does not, or all users of a counter would share one increment per round trip.
   */
  boolean isOrdered() {
    return session != null || !write.isIncrement();
  }

  /** Returns true if the write has an optional part that 0.2.1 lacks, such as an alias. */
  boolean needsCurrentFormatLevel() {
    int flags = write.toRequest(requestId, key, deadlineNanos, writeId).getOperationFlags();
    return (flags & ~ExpiryChange.OPERATION_FLAG) != 0;
  }

  /** Returns true if {@code reply} proves that no attempt can commit. */
  private boolean isFinalRejection(ReplyFrame reply) {
    WriteRequest request = write.toRequest(requestId, key, deadlineNanos, writeId);
    return request.isRecordedAs(reply.status())
        || (reply.status() == Status.CONDITION_FAILED && request.isObsoleteAt(getRecord(reply)));
  }
}

package io.lineal.client;

import static java.util.Objects.requireNonNullElse;

import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A read of one record. */
@SuppressWarnings("NullAway.Init") // Every instance is prepared before its submission.
class ReadCall extends ClientCall<VersionedRecord> {
  /** The multi-read of which this is a part. */
  @Nullable ReadGroup group;

  long startNanos;

  private Key key;

  /** Records the version that was read. It is null for an {@code ANY} read, which adds none. */
  private @Nullable Session session;

  private @Nullable SessionToken initialToken;

  /**
   * R2: true if an overflowed token turned a {@code MONOTONIC} read into a {@code LATEST} one. That
   * may return a version that this site lacks, so a second step reads it here as a minimum version.
   */
  private boolean hasTwoSteps;

  private ReadOptions options;

  /** Makes this a new read, and returns it. */
  final ReadCall prepare(
      int partition,
      int node,
      long timeoutNanos,
      Key key,
      ReadOptions options,
      @Nullable Session session,
      @Nullable ReadGroup group) {
    startNanos = group == null ? System.nanoTime() : group.startNanos;
    reset(
        partition,
        node,
        startNanos + timeoutNanos,
        key.getBytes().length + countNameBytes(options, group));
    this.group = group;
    this.key = key;
    this.session = options.level() == ReadLevel.ANY ? null : session;
    this.initialToken = session == null ? null : session.getToken();
    this.options = initialToken == null ? options : initialToken.constrainRead(key, options);
    hasTwoSteps =
        options.level() == ReadLevel.MONOTONIC && this.options.level() == ReadLevel.LATEST;
    return this;
  }

  /** The parts of a multi-read share their frames, and so the field names. */
  private static int countNameBytes(ReadOptions options, @Nullable ReadGroup group) {
    if (options.fieldNames() == null) {
      return 0;
    }
    int byteCount = 0;
    for (byte[] name : options.fieldNames()) {
      byteCount += Short.BYTES + name.length;
    }
    return group == null ? byteCount : byteCount / group.keyCount;
  }

  @Override
  final ReadFrame startAttempt(long serverDeadlineNanos) {
    return new ReadFrame(
        new ReadRequest(requestId, key, serverDeadlineNanos, getLevel(), options.minVersion()),
        options.fieldNames(),
        getMode());
  }

  /** Appends the frame of {@link #startAttempt} to {@code out}, without creating it. */
  final void writeAttempt(ByteBuf out, long serverDeadlineNanos) {
    ReadFrame.write(
        out,
        requestId,
        serverDeadlineNanos,
        options.minVersion(),
        getMode(),
        getLevel(),
        key,
        options.fieldNames());
  }

  private ReadLevel getLevel() {
    return requireNonNullElse(options.level(), ReadLevel.LATEST);
  }

  private ReadFrame.Mode getMode() {
    if (node != ROUTED) {
      return ReadFrame.Mode.REPLICA;
    }
    return options.level() == null ? ReadFrame.Mode.DEFAULT : ReadFrame.Mode.NAMED;
  }

  @Override
  boolean acceptReply(Frame frame) {
    if (frame instanceof ReplyFrame reply
        && reply.status() != Status.OK
        && reply.requestId() != requestId
        && reply.requestId() == CallTable.getHedgeId(requestId)) {
      return false; // The attempt that the hedge accompanies may still succeed.
    }
    if (hasTwoSteps && frame instanceof ReplyFrame reply && reply.status() == Status.OK) {
      if (reply.requestId() != requestId) {
        return false; // It may answer the first step.
      }
      if (options.level() == ReadLevel.LATEST
          && reply.record().length >= RecordFormat.HEADER_BYTES) {
        options =
            options
                .withLevel(ReadLevel.MONOTONIC)
                .withMinVersion(RecordFormat.getVersion(reply.record(), 0));
        return false;
      }
    }
    return super.acceptReply(frame);
  }

  @Override
  VersionedRecord createResult(Frame frame) {
    if (!(frame instanceof ReplyFrame reply) || reply.status() != Status.OK) {
      throw createRefusal(frame);
    }
    byte[] encoding = getRecord(reply);
    return createRecord(encoding, encoding.length, reply.affectedCount());
  }

  final boolean isBorrowed() {
    return acceptsBorrowedRecord() && !hasTwoSteps;
  }

  boolean acceptsBorrowedRecord() {
    return options.borrowed();
  }

  VersionedRecord createRecord(byte[] buffer, int length, int affectedCount) {
    ReadLevel statedLevel = ReplyFrame.decodeLevel(affectedCount);
    VersionedRecord record =
        new VersionedRecord(
            key, buffer, length, statedLevel == null ? options.level() : statedLevel);
    if (session != null && initialToken != null) {
      session.observeVersion(key, record.getVersion(), initialToken);
    }
    return record;
  }

  /** A read with a minimum version may be waiting for replication, which no replica shortens. */
  final boolean allowsHedge() {
    return node == ROUTED && isStandbyAllowed() && options.minVersion() == 0;
  }

  @Override
  boolean isStandbyAllowed() {
    return options.level() == ReadLevel.ANY;
  }
}

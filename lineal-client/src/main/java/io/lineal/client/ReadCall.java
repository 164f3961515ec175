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
import org.jspecify.annotations.Nullable;

/** A read of one record. */
final class ReadCall extends ClientCall<VersionedRecord> {
  /** The multi-read of which this is a part. Its parts have one deadline and the same fields. */
  final @Nullable MultiRead multiRead;

  private final Key key;

  /** Records the version that was read. It is null for an {@code ANY} read, which adds none. */
  private final @Nullable Session session;

  private final @Nullable SessionToken initialToken;

  /**
   * R2: true if an overflowed token turned a {@code MONOTONIC} read into a {@code LATEST} one. That
   * may return a version that this site lacks, so a second step reads it here as a minimum version.
   */
  private final boolean hasTwoSteps;

  private ReadOptions options;

  ReadCall(
      int partition,
      int node,
      long timeoutNanos,
      Key key,
      ReadOptions options,
      @Nullable Session session,
      @Nullable MultiRead multiRead) {
    super(
        partition,
        node,
        multiRead == null ? System.nanoTime() : multiRead.startNanos,
        timeoutNanos,
        key.getBytes().length + countNameBytes(options, multiRead));
    this.multiRead = multiRead;
    this.key = key;
    this.session = options.level() == ReadLevel.ANY ? null : session;
    this.initialToken = session == null ? null : session.getToken();
    this.options = initialToken == null ? options : initialToken.constrainRead(key, options);
    hasTwoSteps =
        options.level() == ReadLevel.MONOTONIC && this.options.level() == ReadLevel.LATEST;
  }

  /** The parts of a multi-read share their frames, and so the field names. */
  private static int countNameBytes(ReadOptions options, @Nullable MultiRead multiRead) {
    if (options.fieldNames() == null) {
      return 0;
    }
    int byteCount = 0;
    for (byte[] name : options.fieldNames()) {
      byteCount += Short.BYTES + name.length;
    }
    return multiRead == null ? byteCount : byteCount / multiRead.getKeyCount();
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    ReadLevel level = requireNonNullElse(options.level(), ReadLevel.LATEST);
    return new ReadFrame(
        new ReadRequest(requestId, key, serverDeadlineNanos, level, options.minVersion()),
        options.fieldNames(),
        getMode());
  }

  private ReadFrame.Mode getMode() {
    if (node != ROUTED) {
      return ReadFrame.Mode.REPLICA;
    }
    return options.level() == null ? ReadFrame.Mode.DEFAULT : ReadFrame.Mode.NAMED;
  }

  @Override
  boolean acceptReply(Frame frame) {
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

  boolean isBorrowed() {
    return options.borrowed() && !hasTwoSteps;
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

  @Override
  boolean isStandbyAllowed() {
    return options.level() == ReadLevel.ANY;
  }
}

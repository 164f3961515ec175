package io.lineal.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Answers a read or a write, or refuses a scan.
 *
 * @param affectedCount for a read's {@code OK} reply, 0 or the result of {@link #encodeLevel}
 * @param record a record, a record header or nothing, as {@link Status} describes; for {@code
 *     INVALID} and {@code FORBIDDEN} the cause in UTF-8
 */
public record ReplyFrame(long requestId, Status status, int affectedCount, byte[] record)
    implements Frame {
  /** The bytes of the frame before the record. */
  public static final int OVERHEAD_BYTES = Frames.HEADER_BYTES + Long.BYTES + 1 + Short.BYTES;

  private static final Status[] STATUSES = Status.values();

  private static final ReadLevel[] LEVELS = ReadLevel.values();

  /** Returns the affected count that states the {@code level} which a node selected for a read. */
  public static int encodeLevel(ReadLevel level) {
    return FrameEncoding.getCode(level) + 1;
  }

  /** Returns the level that a read's reply states, or null if it is the one that the read named. */
  public static @Nullable ReadLevel decodeLevel(int affectedCount) {
    return affectedCount < 1 || affectedCount > LEVELS.length ? null : LEVELS[affectedCount - 1];
  }

  public static ReplyFrame createRefusal(long requestId, Status status) {
    return new ReplyFrame(requestId, status, 0, Bytes.EMPTY);
  }

  public static ReplyFrame createOverloaded(long requestId, OverloadCause cause) {
    return new ReplyFrame(requestId, Status.OVERLOADED, cause.encode(), Bytes.EMPTY);
  }

  /** Only {@link Status#INVALID} and {@link Status#FORBIDDEN} have a {@code cause}. */
  public static ReplyFrame createRefusal(long requestId, Status status, String cause) {
    return new ReplyFrame(requestId, status, 0, cause.getBytes(UTF_8));
  }

  /** Appends a whole frame, taking the record from the start of a reused array. */
  public static void write(
      ByteBuf out,
      long requestId,
      Status status,
      int affectedCount,
      byte[] record,
      int recordLength) {
    writeHeader(out, requestId, status, affectedCount, recordLength);
    out.writeBytes(record, 0, recordLength);
  }

  /** Appends the {@link #OVERHEAD_BYTES} that precede a record of {@code recordLength}. */
  public static void writeHeader(
      ByteBuf out, long requestId, Status status, int affectedCount, int recordLength) {
    Frames.writeHeader(out, FrameType.REPLY, OVERHEAD_BYTES - Frames.HEADER_BYTES + recordLength);
    writeOutcome(out, requestId, status, affectedCount);
  }

  /** Returns the record length if {@code in} starts with a whole {@code OK} reply, else -1. */
  public static int peekRecordLength(ByteBuf in) {
    int start = in.readerIndex();
    if (in.readableBytes() < OVERHEAD_BYTES
        || in.getByte(start + Integer.BYTES) != FrameEncoding.getCode(FrameType.REPLY)
        || in.getByte(start + Frames.HEADER_BYTES + Long.BYTES)
            != FrameEncoding.getCode(Status.OK)) {
      return -1;
    }
    int length = in.getIntLE(start) + Integer.BYTES - OVERHEAD_BYTES;
    return length >= 0 && length <= in.readableBytes() - OVERHEAD_BYTES ? length : -1;
  }

  public static long peekRequestId(ByteBuf in) {
    return in.getLongLE(in.readerIndex() + Frames.HEADER_BYTES);
  }

  public static int peekAffectedCount(ByteBuf in) {
    return in.getUnsignedShortLE(in.readerIndex() + OVERHEAD_BYTES - Short.BYTES);
  }

  private static void writeOutcome(ByteBuf out, long requestId, Status status, int affectedCount) {
    out.writeLongLE(requestId).writeByte(FrameEncoding.getCode(status)).writeShortLE(affectedCount);
  }

  @Override
  public FrameType getType() {
    return FrameType.REPLY;
  }

  @Override
  public void writeBody(ByteBuf out) {
    writeOutcome(out, requestId, status, affectedCount);
    out.writeBytes(record);
  }

  static ReplyFrame read(ByteBuf in) {
    return new ReplyFrame(
        in.readLongLE(),
        FrameEncoding.readEnum(in, STATUSES, "status"),
        in.readUnsignedShortLE(),
        FrameEncoding.readRemainingBytes(in));
  }
}

package io.lineal.protocol.wire;

import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import io.netty.buffer.ByteBuf;

/** A write, which a {@link ReplyFrame} answers. Its body starts with the request ID. */
public record WriteFrame(WriteRequest request) implements Frame {
  private static final Operation[] OPERATIONS = Operation.values();

  /** Returns true if the frame header at the start of {@code in} is that of a too large write. */
  public static boolean isOversized(ByteBuf in) {
    int start = in.readerIndex();
    return in.getUnsignedIntLE(start) > Frames.MAX_REQUEST_LENGTH
        && in.getByte(start + Integer.BYTES) == FrameEncoding.getCode(FrameType.WRITE);
  }

  @Override
  public FrameType getType() {
    return FrameType.WRITE;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(request.requestId())
        .writeLongLE(request.deadlineNanos())
        .writeLongLE(request.writeId())
        .writeLongLE(request.condition())
        .writeByte(FrameEncoding.getCode(request.operation()) | request.getOperationFlags())
        .writeByte(request.siteCount())
        .writeByte(request.masterSite());
    if (!request.expiry().isDefault()) {
      out.writeLongLE(request.expiry().encode());
    }
    if (request.hasPredecessor()) {
      out.writeLongLE(request.predecessorId());
    }
    IdempotencyStamp stamp = request.stamp();
    if (stamp != null) {
      out.writeLongLE(stamp.createdMillis())
          .writeLongLE(stamp.fingerprint())
          .writeByte(stamp.tag());
    }
    FrameEncoding.writeShortBytes(out, request.key().getBytes());
    out.writeBytes(request.fields());
  }

  static WriteFrame read(ByteBuf in) {
    long requestId = in.readLongLE();
    long deadlineNanos = in.readLongLE();
    long writeId = in.readLongLE();
    long condition = in.readLongLE();
    int operationCode = in.readUnsignedByte();
    Operation operation =
        FrameEncoding.decodeEnum(
            operationCode & ~WriteRequest.OPERATION_FLAGS, OPERATIONS, "operation");
    int siteCount = in.readByte();
    int masterSite = in.readByte();
    ExpiryChange expiry =
        (operationCode & ExpiryChange.OPERATION_FLAG) == 0
            ? ExpiryChange.DEFAULT
            : ExpiryChange.decode(in.readLongLE());
    long predecessorId =
        (operationCode & WriteRequest.PREDECESSOR_FLAG) == 0
            ? WriteRequest.NO_PREDECESSOR
            : in.readLongLE();
    IdempotencyStamp stamp =
        (operationCode & IdempotencyStamp.OPERATION_FLAG) == 0
            ? null
            : new IdempotencyStamp(in.readLongLE(), in.readLongLE(), in.readUnsignedByte());
    Key key = Key.wrap(FrameEncoding.readShortBytes(in));
    byte[] fields = FrameEncoding.readRemainingBytes(in);
    return new WriteFrame(
        new WriteRequest(
            requestId,
            key,
            deadlineNanos,
            writeId,
            operation,
            fields,
            condition,
            siteCount,
            masterSite,
            expiry,
            predecessorId,
            stamp));
  }
}

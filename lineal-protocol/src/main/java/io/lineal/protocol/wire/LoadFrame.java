package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * A client's batch of a bulk load, or a node's result for it, unless a {@link ReplyFrame} refuses
 * the batch. {@code lineal-core} defines both bodies.
 */
public record LoadFrame(long requestId, int partition, byte[] body) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.LOAD;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId).writeShortLE(partition);
    FrameEncoding.writeLongBytes(out, body);
  }

  static LoadFrame read(ByteBuf in) {
    return new LoadFrame(
        in.readLongLE(), in.readUnsignedShortLE(), FrameEncoding.readLongBytes(in));
  }
}

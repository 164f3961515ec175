package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/** Asks for a {@link StatusFrame}. */
public record StatusRequestFrame(long requestId) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.STATUS_REQUEST;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId);
  }
}

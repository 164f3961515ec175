package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/** The status of the node, as a JSON document. */
public record StatusFrame(long requestId, String json) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.STATUS;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId);
    FrameEncoding.writeString(out, json);
  }
}

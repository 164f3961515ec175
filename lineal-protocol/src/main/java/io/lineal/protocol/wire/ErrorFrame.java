package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/** Names the protocol violation for which the server is closing the connection. */
public record ErrorFrame(String cause) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.ERROR;
  }

  @Override
  public void writeBody(ByteBuf out) {
    FrameEncoding.writeString(out, cause);
  }
}

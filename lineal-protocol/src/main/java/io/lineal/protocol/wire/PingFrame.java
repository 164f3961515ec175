package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/** Asks for a {@link PongFrame}. The server closes a client connection that is silent for 60 s. */
public record PingFrame(long token) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.PING;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(token);
  }
}

package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * Answers the {@link PingFrame} that had {@code token}.
 *
 * @param serverNanos T2: the server's monotonic clock
 */
public record PongFrame(long token, long serverNanos) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.PONG;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(token).writeLongLE(serverNanos);
  }
}

package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * An opaque message from one storage node to another. It has no answer.
 *
 * @param partition the partition whose replica receives it, or {@link #NODE} for the node itself
 */
public record PeerFrame(int partition, byte[] message) implements Frame {
  public static final int NODE = -1;

  @Override
  public FrameType getType() {
    return FrameType.PEER;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeShortLE(partition).writeBytes(message);
  }

  static PeerFrame read(ByteBuf in) {
    return new PeerFrame(in.readShortLE(), Encoding.readRemainingBytes(in));
  }
}

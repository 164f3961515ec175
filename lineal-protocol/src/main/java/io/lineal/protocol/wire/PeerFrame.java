package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * An opaque message from one storage node to another. It needs no answer.
 *
 * @param partition the partition whose replica receives it, or {@link #NODE} for the node itself
 */
public record PeerFrame(int partition, byte[] message) implements Frame {
  public static final int NODE = -1;

  /** The message is the sender's identity, which precedes every other {@link PeerFrame}. */
  public static final int GREETING = -2;

  /** The message is a shard's heartbeat, which the receiver's control thread records. */
  public static final int SHARD_HEARTBEAT = -3;

  /** The bytes of the frame before the message. */
  public static final int OVERHEAD_BYTES = Frames.HEADER_BYTES + Short.BYTES;

  @Override
  public FrameType getType() {
    return FrameType.PEER;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeShortLE(partition).writeBytes(message);
  }

  static PeerFrame read(ByteBuf in) {
    return new PeerFrame(in.readShortLE(), FrameEncoding.readRemainingBytes(in));
  }
}

package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/** Asks for the {@link Topology}, now and after every change. */
public record TopologyRequestFrame() implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.TOPOLOGY_REQUEST;
  }

  @Override
  public void writeBody(ByteBuf out) {}
}

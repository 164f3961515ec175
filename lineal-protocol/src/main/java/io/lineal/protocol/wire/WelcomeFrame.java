package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * Accepts a connection.
 *
 * @param nameHash of the cluster's name and generation. Unlike {@link Topology#clusterId}, a node
 *     knows it from its start
 * @param node the server's cluster-wide ID
 * @param serverNanos T2: the server's monotonic clock
 */
public record WelcomeFrame(long nameHash, int site, int node, long serverNanos) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.WELCOME;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(nameHash).writeByte(site).writeIntLE(node).writeLongLE(serverNanos);
  }

  static WelcomeFrame read(ByteBuf in) {
    return new WelcomeFrame(
        in.readLongLE(), in.readUnsignedByte(), in.readIntLE(), in.readLongLE());
  }
}

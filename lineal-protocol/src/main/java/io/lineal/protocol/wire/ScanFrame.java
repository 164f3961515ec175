package io.lineal.protocol.wire;

import io.lineal.protocol.ScanPosition;
import io.netty.buffer.ByteBuf;

/**
 * Scans the receiving node's replica of the partition that holds {@code from}. The answer is a
 * {@link ScanPageFrame}, or a {@link ReplyFrame} with {@code NOT_LEADER} if the node has no
 * readable replica.
 *
 * @param maxBytes the approximate size of the page, which the server limits to 1 MiB
 * @param digestsOnly true if each record of the page is to be replaced by its {@link
 *     io.lineal.protocol.RecordDigest}
 */
public record ScanFrame(long requestId, ScanPosition from, int maxBytes, boolean digestsOnly)
    implements Frame {
  public ScanFrame(long requestId, ScanPosition from, int maxBytes) {
    this(requestId, from, maxBytes, false);
  }

  @Override
  public FrameType getType() {
    return FrameType.SCAN;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId);
    FrameEncoding.writePosition(out, from);
    out.writeIntLE(maxBytes).writeBoolean(digestsOnly);
  }

  static ScanFrame read(ByteBuf in) {
    return new ScanFrame(
        in.readLongLE(), FrameEncoding.readPosition(in), in.readIntLE(), in.readBoolean());
  }
}

package io.lineal.protocol.wire;

import io.lineal.protocol.PullRequest;
import io.netty.buffer.ByteBuf;

/** A pull, which a {@link ChangePageFrame} answers, or a {@link ReplyFrame} refuses. */
public record PullFrame(long requestId, PullRequest request) implements Frame {
  private static final PullRequest.Start[] STARTS = PullRequest.Start.values();

  @Override
  public FrameType getType() {
    return FrameType.PULL;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId).writeShortLE(request.partition());
    FrameEncoding.writeShortBytes(out, request.position());
    out.writeByte(FrameEncoding.getCode(request.start())).writeBoolean(request.forBackup());
  }

  static PullFrame read(ByteBuf in) {
    return new PullFrame(
        in.readLongLE(),
        new PullRequest(
            in.readUnsignedShortLE(),
            FrameEncoding.readShortBytes(in),
            FrameEncoding.readEnum(in, STARTS, "feed start"),
            in.readBoolean()));
  }
}

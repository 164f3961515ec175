package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Asks a node to run a command that needs the admin right. The answer is a {@link StatusFrame} with
 * the result, or a refusal.
 *
 * @param words the command's name, then its arguments
 */
public record AdminFrame(long requestId, List<String> words) implements Frame {
  private static final int MAX_WORD_COUNT = 32;

  @Override
  public FrameType getType() {
    return FrameType.ADMIN;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId);
    FrameEncoding.writeList(out, words, FrameEncoding::writeString);
  }

  static AdminFrame read(ByteBuf in) {
    return new AdminFrame(
        in.readLongLE(), FrameEncoding.readList(in, MAX_WORD_COUNT, FrameEncoding::readString));
  }
}

package io.lineal.protocol.wire;

import io.lineal.protocol.Limits;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The reads of one multi-read that go to one shard. Each gets a {@link ReplyFrame} of its own, so a
 * slow key delays no other, and each is retried by itself.
 *
 * @param reads at least one; all take the deadline and the field names of the first
 */
public record MultiReadFrame(List<ReadFrame> reads) implements Frame {
  /** The largest {@link #getReadBytes} of all reads together that fits beside any field names. */
  public static final int MAX_READ_BYTES = Frames.MAX_REQUEST_LENGTH / 2;

  private static final int FIXED_READ_BYTES = 2 * Long.BYTES + 1 + Short.BYTES;

  public MultiReadFrame {
    Limits.checkRange("read count", reads.size(), 1, Limits.MAX_MULTI_READ_KEYS);
  }

  /** Returns the bytes that {@code read} adds to a frame. */
  public static int getReadBytes(ReadFrame read) {
    return FIXED_READ_BYTES + read.request().key().getBytes().length;
  }

  @Override
  public FrameType getType() {
    return FrameType.MULTI_READ;
  }

  @Override
  public void writeBody(ByteBuf out) {
    ReadFrame first = reads.get(0);
    out.writeLongLE(first.request().deadlineNanos());
    FrameEncoding.writeList(
        out,
        reads,
        (buffer, read) -> read.writeTarget(buffer.writeLongLE(read.request().requestId())));
    first.writeFieldNames(out);
  }

  static MultiReadFrame read(ByteBuf in) {
    long deadlineNanos = in.readLongLE();
    List<ReadFrame> reads =
        FrameEncoding.readList(
            in,
            Limits.MAX_MULTI_READ_KEYS,
            buffer -> ReadFrame.readTarget(buffer, buffer.readLongLE(), deadlineNanos));
    List<byte[]> fieldNames = ReadFrame.readFieldNames(in);
    if (fieldNames != null) {
      reads.replaceAll(read -> read.withFieldNames(fieldNames));
    }
    return new MultiReadFrame(reads);
  }
}

package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the frames that span two socket reads. Netty's cumulators copy the whole second read, which
 * was an eighth of a busy client's CPU time; this copies only the one frame.
 */
public final class FrameAssembler {
  private final ByteBufAllocator allocator;
  private final Consumer<ByteBuf> decoder;
  private @Nullable ByteBuf partialFrame;

  /**
   * Creates an assembler whose {@code decoder} consumes every whole frame of its argument, and
   * throws if the length of the next one is invalid.
   */
  public FrameAssembler(ByteBufAllocator allocator, Consumer<ByteBuf> decoder) {
    this.allocator = allocator;
    this.decoder = decoder;
  }

  /** Passes on the frames that {@code received} completes, and releases it. */
  public void addInput(ByteBuf received) {
    try {
      completePartialFrame(received);
      if (received.isReadable()) {
        decoder.accept(received);
      }
      if (received.isReadable()) {
        partialFrame = allocator.directBuffer(received.readableBytes()).writeBytes(received);
      }
    } finally {
      received.release();
    }
  }

  /** Discards the bytes of an incomplete frame. */
  public void clear() {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }

  private void completePartialFrame(ByteBuf received) {
    while (partialFrame != null && received.isReadable()) {
      ByteBuf frame = partialFrame;
      frame.writeBytes(received, (int) Math.min(getMissingBytes(frame), received.readableBytes()));
      decoder.accept(frame);
      if (!frame.isReadable()) {
        clear();
      }
    }
  }

  private static long getMissingBytes(ByteBuf frame) {
    long length = frame.readableBytes() < Integer.BYTES ? 0 : frame.getUnsignedIntLE(0);
    return Integer.BYTES + length - frame.readableBytes();
  }
}

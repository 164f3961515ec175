package io.lineal.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Reads all sockets of a thread into one buffer, which therefore stays in the CPU's cache
 * (journal/event-loop-cycles.md). If a handler retains the buffer, the thread takes another, so a
 * handler should copy the bytes of an incomplete message. A TLS handler does not.
 */
public final class ThreadReceiveBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  public static final int CAPACITY_BYTES = 128 << 10;

  private static final FastThreadLocal<ByteBuf> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  public ThreadReceiveBuffer(int maxReadsPerPass) {
    super(maxReadsPerPass);
  }

  @Override
  @SuppressWarnings("deprecation") // The interface returns the deprecated supertype.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return CAPACITY_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf buffer = BUFFERS.getIfExists();
        if (buffer == null || buffer.refCnt() > 1) {
          BUFFERS.remove();
          buffer = allocator.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
          BUFFERS.set(buffer);
        }
        return buffer.clear().retain();
      }
    };
  }
}

package io.lineal.server.net;

import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The unsent frames of one connection. Frames are appended to pooled chunks, which go to the socket
 * in one gathering write per pass. The owner enforces a limit on {@link #getUnsentBytes}.
 */
public final class FrameOutput {
  // The largest size that Netty's allocator serves from its thread cache.
  private static final int CHUNK_BYTES = 32 << 10;
  private static final int SMALL_FRAME_BYTES = 64;

  private final Shard shard;
  private final Runnable onWritten;
  private final IntConsumer beforeAllocation;
  private final ChannelFutureListener writeListener = this::handleWritten;
  private final List<ByteBuf> fullChunks = new ArrayList<>();
  private @Nullable ByteBuf openChunk;
  private @Nullable Channel channel;
  private long fullChunkBytes;
  private long inFlightBytes;
  private boolean flushRequested;

  /**
   * Creates an output that runs {@code onWritten} whenever the socket has accepted a whole write,
   * and passes the size of each new chunk to {@code beforeAllocation}.
   */
  FrameOutput(Shard shard, Runnable onWritten, IntConsumer beforeAllocation) {
    this.beforeAllocation = beforeAllocation;
    this.shard = shard;
    this.onWritten = onWritten;
  }

  /** Starts writing to {@code connectedChannel}. Until then frames accumulate. */
  void attach(Channel connectedChannel) {
    channel = connectedChannel;
    requestFlush();
  }

  public void write(Frame frame) {
    Frames.write(reserve(SMALL_FRAME_BYTES), frame);
  }

  /**
   * Returns the buffer to which the caller appends a frame. It grows if {@code frameBytes} is too
   * low.
   */
  public ByteBuf reserve(int frameBytes) {
    requestFlush();
    ByteBuf chunk = openChunk;
    if (chunk == null || chunk.writableBytes() < frameBytes) {
      sealChunk();
      int chunkBytes = Math.max(frameBytes, CHUNK_BYTES);
      beforeAllocation.accept(chunkBytes);
      chunk = PooledByteBufAllocator.DEFAULT.directBuffer(chunkBytes);
      openChunk = chunk;
    }
    return chunk;
  }

  public long getUnsentBytes() {
    return inFlightBytes + fullChunkBytes + (openChunk == null ? 0 : openChunk.readableBytes());
  }

  /**
   * Writes the accumulated frames. While the socket is full they keep accumulating, because a queue
   * of nearly empty chunks would hold far more memory than {@link #getUnsentBytes} reports.
   */
  public void flush() {
    if (channel == null || inFlightBytes > 0 || getUnsentBytes() == 0) {
      return;
    }
    sealChunk();
    inFlightBytes = fullChunkBytes;
    fullChunkBytes = 0;
    ByteBuf lastChunk = fullChunks.removeLast();
    for (ByteBuf chunk : fullChunks) {
      var _ = channel.write(chunk, channel.voidPromise());
    }
    fullChunks.clear();
    channel.writeAndFlush(lastChunk).addListener(writeListener);
  }

  /** Releases the frames that were not written. */
  void discard() {
    sealChunk();
    fullChunks.forEach(ByteBuf::release);
    fullChunks.clear();
    fullChunkBytes = 0;
  }

  void handleEndOfPass() {
    flushRequested = false;
    flush();
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      shard.requestFlush(this);
    }
  }

  private void sealChunk() {
    if (openChunk != null) {
      fullChunks.add(openChunk);
      fullChunkBytes += openChunk.readableBytes();
      openChunk = null;
    }
  }

  private void handleWritten(ChannelFuture write) {
    inFlightBytes = 0;
    if (!write.isSuccess()) {
      var _ = write.channel().close();
      return;
    }
    if (getUnsentBytes() > 0) {
      requestFlush();
    }
    onWritten.run();
  }
}

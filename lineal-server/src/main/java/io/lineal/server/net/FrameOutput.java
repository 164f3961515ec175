package io.lineal.server.net;

import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.unix.Limits;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The unsent frames of one connection. Frames are appended to pooled chunks, which go to the socket
 * in one gathering write per pass. The owner enforces a limit on {@link #getUnsentBytes}.
 */
public final class FrameOutput {
  private static final int SMALL_FRAME_BYTES = 64;

  private final Shard shard;
  private final Runnable onWritten;
  private final IntConsumer beforeAllocation;
  private final ChannelFutureListener writeListener = this::handleWritten;
  private final List<ByteBuf> fullChunks = new ArrayList<>();
  private @Nullable ByteBuf openChunk;
  private @Nullable Channel channel;

  /** Set once the pipeline is known to pass bytes on unchanged, so that a write can skip it. */
  private @Nullable Socket plainSocket;

  private long fullChunkBytes;
  private long inFlightBytes;
  private boolean flushRequested;
  private boolean delayTolerant;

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

  /** Lets a paced shard collect this output for several cycles. */
  public void tolerateDelay() {
    delayTolerant = true;
  }

  boolean isDelayTolerant() {
    return delayTolerant;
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
    shard.countFrame();
    ByteBuf chunk = openChunk;
    if (chunk == null || chunk.writableBytes() < frameBytes) {
      sealChunk();
      int chunkBytes = Math.max(frameBytes, ChunkPool.CHUNK_BYTES);
      beforeAllocation.accept(chunkBytes);
      chunk = shard.chunks.allocateChunk(chunkBytes);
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
    // A closed channel's file descriptor may have been reused.
    if (plainSocket != null && channel.isActive()) {
      try {
        removeWrittenBytes(writeChunks(plainSocket));
      } catch (IOException _) {
        discard();
        var _ = channel.close();
        return;
      }
      if (fullChunks.isEmpty()) {
        onWritten.run();
        return;
      }
    }
    inFlightBytes = fullChunkBytes;
    fullChunkBytes = 0;
    ByteBuf lastChunk = fullChunks.removeLast();
    for (ByteBuf chunk : fullChunks) {
      var _ = channel.write(chunk, channel.voidPromise());
    }
    fullChunks.clear();
    channel.writeAndFlush(lastChunk).addListener(writeListener);
  }

  /** Returns the number of bytes that {@code socket} has accepted. */
  private long writeChunks(Socket socket) throws IOException {
    if (fullChunks.size() == 1) {
      ByteBuffer bytes = getNioBuffer(fullChunks.getFirst());
      return socket.send(bytes, bytes.position(), bytes.limit());
    }
    ByteBuffer[] buffers = new ByteBuffer[fullChunks.size()];
    for (int index = 0; index < buffers.length; index++) {
      buffers[index] = getNioBuffer(fullChunks.get(index));
    }
    return socket.writev(buffers, 0, buffers.length, Limits.SSIZE_MAX);
  }

  private static ByteBuffer getNioBuffer(ByteBuf chunk) {
    return chunk.internalNioBuffer(chunk.readerIndex(), chunk.readableBytes());
  }

  private void removeWrittenBytes(long byteCount) {
    fullChunkBytes -= byteCount;
    long remainingBytes = byteCount;
    while (!fullChunks.isEmpty() && fullChunks.getFirst().readableBytes() <= remainingBytes) {
      ByteBuf chunk = fullChunks.removeFirst();
      remainingBytes -= chunk.readableBytes();
      shard.chunks.freeChunk(chunk);
    }
    if (remainingBytes > 0) {
      fullChunks.getFirst().skipBytes((int) remainingBytes);
    }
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
    if (plainSocket == null
        && channel instanceof UnixChannel unixChannel
        && channel.pipeline().get(SslHandler.class) == null) {
      plainSocket = (Socket) unixChannel.fd();
    }
    if (getUnsentBytes() > 0) {
      requestFlush();
    }
    onWritten.run();
  }
}

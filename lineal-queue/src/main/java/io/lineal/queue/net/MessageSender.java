package io.lineal.queue.net;

import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.LedgerMessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes messages to one channel. Those of one pass of its loop share a buffer and a system call,
 * so that a shard's cost does not follow its partitions. They skip Netty's allocator and pipeline
 * if they can (journal/event-loop-cycles.md). Thread-safe.
 */
final class MessageSender {
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private static final FastThreadLocal<ByteBuf> FRAMES =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer();
        }

        @Override
        protected void onRemoval(ByteBuf frames) {
          frames.release();
        }
      };

  private final Channel channel;
  private final boolean usesTls;
  private final Runnable flushTask = this::flushBatch;

  /** Confined to the channel's loop. */
  private final List<LedgerMessage> batch = new ArrayList<>();

  private int batchBytes;

  MessageSender(Channel channel, boolean usesTls) {
    this.channel = channel;
    this.usesTls = usesTls;
  }

  /** Sends {@code message} at the end of the loop's pass, or at once from another thread. */
  void queueMessage(LedgerMessage message) {
    if (!channel.eventLoop().inEventLoop()) {
      writeFrames(LedgerMessageCodec.encode(message, channel.alloc()));
      return;
    }
    if (batch.isEmpty()) {
      channel.eventLoop().execute(flushTask);
    }
    addMessage(message);
  }

  /** Sends {@code message} at once, after those that are queued. Only for the channel's loop. */
  void sendMessage(LedgerMessage message) {
    addMessage(message);
    flushBatch();
  }

  private void addMessage(LedgerMessage message) {
    int frameBytes = LedgerMessageCodec.estimateFrameBytes(message);
    if (batchBytes + frameBytes > MAX_BATCH_BYTES) {
      flushBatch();
    }
    batch.add(message);
    batchBytes += frameBytes;
  }

  private void flushBatch() {
    if (batch.isEmpty()) {
      return;
    }
    if (batchBytes <= MAX_BATCH_BYTES
        && !usesTls
        && channel instanceof EpollSocketChannel epollChannel
        && channel.isActive()
        && channel.unsafe().outboundBuffer().totalPendingWriteBytes() == 0) {
      sendDirectly((Socket) epollChannel.fd(), encodeBatch(FRAMES.get().clear()));
    } else {
      writeFrames(encodeBatch(channel.alloc().ioBuffer(batchBytes)));
    }
  }

  private ByteBuf encodeBatch(ByteBuf frames) {
    for (LedgerMessage message : batch) {
      LedgerMessageCodec.writeFrame(frames, message);
    }
    batch.clear();
    batchBytes = 0;
    return frames;
  }

  private void sendDirectly(Socket socket, ByteBuf frames) {
    ByteBuffer bytes = frames.internalNioBuffer(0, frames.readableBytes());
    try {
      frames.skipBytes(socket.send(bytes, bytes.position(), bytes.limit()));
    } catch (IOException e) {
      channel.pipeline().fireExceptionCaught(e);
      return;
    }
    if (frames.isReadable()) {
      writeFrames(channel.alloc().ioBuffer(frames.readableBytes()).writeBytes(frames));
    }
  }

  private void writeFrames(ByteBuf frames) {
    var _ = channel.writeAndFlush(frames, channel.voidPromise());
  }
}

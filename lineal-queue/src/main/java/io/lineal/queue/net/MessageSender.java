package io.lineal.queue.net;

import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.LedgerMessage.CheckFences;
import io.lineal.queue.ledger.LedgerMessage.FenceVerdicts;
import io.lineal.queue.ledger.LedgerMessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes messages to a channel. Those of a fence check skip Netty's allocator and pipeline if they
 * can, because a shard sends a thousand rounds a second (journal/event-loop-cycles.md).
 */
final class MessageSender {
  private static final FastThreadLocal<ByteBuf> FRAMES =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer();
        }

        @Override
        protected void onRemoval(ByteBuf frame) {
          frame.release();
        }
      };

  private MessageSender() {}

  static void sendMessage(Channel channel, boolean usesTls, LedgerMessage message) {
    if ((message instanceof CheckFences || message instanceof FenceVerdicts)
        && !usesTls
        && channel instanceof EpollSocketChannel epollChannel
        && channel.eventLoop().inEventLoop()
        && channel.isActive()
        && channel.unsafe().outboundBuffer().totalPendingWriteBytes() == 0) {
      sendDirectly(epollChannel, message);
    } else {
      writeFrame(channel, LedgerMessageCodec.encode(message, channel.alloc()));
    }
  }

  private static void sendDirectly(EpollSocketChannel channel, LedgerMessage message) {
    ByteBuf frame = LedgerMessageCodec.writeFrame(FRAMES.get().clear(), message);
    ByteBuffer bytes = frame.internalNioBuffer(0, frame.readableBytes());
    try {
      frame.skipBytes(((Socket) channel.fd()).send(bytes, bytes.position(), bytes.limit()));
    } catch (IOException e) {
      channel.pipeline().fireExceptionCaught(e);
      return;
    }
    if (frame.isReadable()) {
      writeFrame(channel, channel.alloc().ioBuffer(frame.readableBytes()).writeBytes(frame));
    }
  }

  private static void writeFrame(Channel channel, ByteBuf frame) {
    var _ = channel.writeAndFlush(frame, channel.voidPromise());
  }
}

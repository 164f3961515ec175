package io.lineal.queue.net;

import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.LedgerMessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decodes the input of one connection into {@link LedgerMessage}s. */
final class MessageDecoder extends ChannelInboundHandlerAdapter {
  /** Another program at this address must not make the connection buffer megabytes. */
  private static final int MAX_HELLO_BYTES = 4096;

  private final Runnable onInput;
  private int maxFrameBytes = MAX_HELLO_BYTES;

  /** The start of an incomplete frame. It is a copy, because sockets share their read buffer. */
  private ByteBuf partialFrame = Unpooled.EMPTY_BUFFER;

  /** {@code onInput} runs whenever bytes arrive, even if they complete no message. */
  MessageDecoder(Runnable onInput) {
    this.onInput = onInput;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object received) throws IOException {
    onInput.run();
    ByteBuf in =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
            context.alloc(), partialFrame, (ByteBuf) received);
    partialFrame = Unpooled.EMPTY_BUFFER;
    try {
      for (ByteBuf body = readFrame(in, maxFrameBytes);
          body != null;
          body = readFrame(in, maxFrameBytes)) {
        LedgerMessage message = LedgerMessageCodec.decode(body);
        maxFrameBytes = LedgerMessageCodec.MAX_FRAME_BYTES;
        context.fireChannelRead(message);
      }
      if (in.isReadable() && !context.isRemoved()) {
        partialFrame =
            in.refCnt() == 1 && in.readerIndex() == 0
                ? in.retain()
                : context.alloc().ioBuffer(in.readableBytes()).writeBytes(in);
      }
    } finally {
      in.release();
    }
  }

  /** Returns the body of the next frame, or null if it is incomplete. */
  static @Nullable ByteBuf readFrame(ByteBuf in, int maxFrameBytes) throws IOException {
    if (in.readableBytes() < Integer.BYTES) {
      return null;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 1 || length > maxFrameBytes) {
      throw new IOException("frame length " + length + " is outside 1.." + maxFrameBytes);
    }
    return in.readableBytes() - Integer.BYTES < length
        ? null
        : in.skipBytes(Integer.BYTES).readSlice(length);
  }

  /** Returns the input that has not become a message yet. */
  byte[] copyPartialFrame() {
    return ByteBufUtil.getBytes(partialFrame);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    partialFrame.release();
    partialFrame = Unpooled.EMPTY_BUFFER;
  }
}

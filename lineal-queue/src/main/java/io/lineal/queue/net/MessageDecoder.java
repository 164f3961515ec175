package io.lineal.queue.net;

import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.LedgerMessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;

/** Decodes the input of one connection into {@link LedgerMessage}s. */
final class MessageDecoder extends ByteToMessageDecoder {
  /** Another program at this address must not make the connection buffer megabytes. */
  private static final int MAX_HELLO_BYTES = 4096;

  private final Runnable onInput;
  private int maxFrameBytes = MAX_HELLO_BYTES;

  /** {@code onInput} runs whenever bytes arrive, even if they complete no message. */
  MessageDecoder(Runnable onInput) {
    this.onInput = onInput;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
    onInput.run();
    super.channelRead(context, input);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> messages)
      throws IOException {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 1 || length > maxFrameBytes) {
      in.clear();
      throw new IOException("frame length " + length + " is outside 1.." + maxFrameBytes);
    }
    if (in.readableBytes() - Integer.BYTES >= length) {
      messages.add(LedgerMessageCodec.decode(in.skipBytes(Integer.BYTES).readSlice(length)));
      maxFrameBytes = LedgerMessageCodec.MAX_FRAME_BYTES;
    }
  }
}

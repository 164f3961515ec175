package io.lineal.server.net;

import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads the first frame of an accepted connection, and moves it to the shard that it names. */
final class Handshake extends FramedConnection {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NativeListener.Acceptor acceptor;
  private long remainingTicks = TIMEOUT.dividedBy(TICK);

  Handshake(Shard shard, NativeListener.Acceptor acceptor) {
    super(shard, TIMEOUT);
    this.acceptor = acceptor;
  }

  @Override
  protected boolean consumeFrame(ByteBuf in) {
    Frame frame = readFirstFrame(in);
    if (frame == null) {
      return false;
    }
    if (!(frame instanceof HelloFrame hello)) {
      throw new MalformedFrameException(
          "the first frame is " + frame.getType() + "; expected HELLO");
    }
    moveChannel(acceptor.createConnection(hello, getChannel()));
    return true;
  }

  /** The silence timeout alone would let a sender extend the handshake with each byte. */
  @Override
  protected void handleTick(boolean received) {
    if (--remainingTicks == 0) {
      closeWithError("no complete HELLO within " + TIMEOUT.toMillis() + " ms");
    }
  }

  private static @Nullable Frame readFirstFrame(ByteBuf in) {
    try {
      return Frames.read(in, HelloFrame.MAX_LENGTH);
    } catch (MalformedFrameException e) {
      throw new MalformedFrameException(
          "this port expects the Lineal native protocol: " + e.getMessage());
    }
  }

  private void moveChannel(FramedConnection connection) {
    Channel channel = getChannel();
    UnreadInput unread = new UnreadInput(releaseChannel());
    channel.pipeline().addLast(unread);
    ChannelFutureListener adopt =
        registration -> {
          if (registration.isSuccess() && channel.isActive()) {
            channel.pipeline().remove(unread);
            connection.adoptChannel(channel, unread.bytes);
          } else {
            unread.bytes.release();
          }
        };
    channel
        .deregister()
        .addListener(
            _ ->
                connection.shard.execute(
                    () -> connection.shard.register(channel).addListener(adopt)));
  }

  /**
   * Collects the input during a move: TLS goes on delivering the records that it has already read.
   */
  private static final class UnreadInput extends ChannelInboundHandlerAdapter {
    ByteBuf bytes;

    UnreadInput(ByteBuf bytes) {
      this.bytes = bytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      bytes =
          ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), bytes, (ByteBuf) message);
    }
  }
}

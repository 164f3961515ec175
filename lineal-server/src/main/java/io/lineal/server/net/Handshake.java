package io.lineal.server.net;

import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads the first frame of an accepted connection, and moves it to the shard that it names. */
final class Handshake extends FramedConnection {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Listener.Acceptor acceptor;

  Handshake(Shard shard, Listener.Acceptor acceptor) {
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
    moveChannel(acceptor.createConnection(hello));
    return true;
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
    ByteBuf unreadInput = releaseChannel();
    ChannelFutureListener adopt =
        registration -> {
          if (registration.isSuccess() && channel.isActive()) {
            connection.adoptChannel(channel, unreadInput);
          } else {
            unreadInput.release();
          }
        };
    channel
        .deregister()
        .addListener(
            _ ->
                connection.shard.execute(
                    () -> connection.shard.register(channel).addListener(adopt)));
  }
}

package io.lineal.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard that is always paced echoes length-prefixed frames over a real socket. */
@Timeout(60)
final class PacedShardTest {
  private final Shard shard = new Shard("paced", Duration.ofMillis(1), _ -> true);
  private final Random random = new Random(1);

  @AutoClose
  private final ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());

  PacedShardTest() throws IOException {}

  @AfterEach
  void stopShard() {
    shard.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void writesItsOutputEvenIfAReplyNeverArrives(boolean awaitsReply, boolean toleratesDelay)
      throws IOException {
    shard.execute(() -> shard.setReplyAwaited(awaitsReply));
    try (Socket socket = connectEcho(toleratesDelay)) {
      for (int round = 0; round < 20; round++) {
        byte[] frame = createFrames(1, 100);
        socket.getOutputStream().write(frame);
        assertThat(socket.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
      }
    }
  }

  @Test
  void writesItsOutputIfRepliesAreTooSlowToAwait() throws IOException {
    shard.execute(() -> shard.setReplyAwaited(true));
    shard.runPeriodically(Duration.ofMillis(1), () -> shard.recordRoundTrip(9_000_000));
    try (Socket socket = connectEcho(true)) {
      for (int round = 0; round < 20; round++) {
        byte[] frame = createFrames(1, 100);
        sendBytes(socket, frame);
        assertThat(socket.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
      }
    }
  }

  @Test
  void runsACycleTaskWithoutAnyInput() {
    CompletableFuture<Boolean> paced = new CompletableFuture<>();
    shard.execute(() -> shard.runAtCycleStart(() -> paced.complete(shard.isPaced())));
    assertThat(paced.join()).isTrue();
  }

  @Test
  void runsTimersThatAreDueDuringItsSleep() {
    CompletableFuture<Boolean> inexact = new CompletableFuture<>();
    CompletableFuture<Boolean> exact = new CompletableFuture<>();
    shard.execute(
        () -> {
          shard.runAfter(5_300_000, () -> inexact.complete(true));
          shard.runExactlyAfter(10_600_000, () -> exact.complete(inexact.isDone()));
        });
    assertThat(exact.join()).isTrue();
  }

  @Test
  void runsLateTasksInOrderAfterTheCycleTasksEvenIfAReplyNeverArrives() {
    List<String> events = new ArrayList<>();
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    shard.runAfter(
        5_000_000,
        () -> {
          shard.setReplyAwaited(true);
          shard.runAfterReplies(() -> events.add("first"));
          shard.runAfterReplies(() -> events.add("second"));
          shard.runAfterReplies(() -> result.complete(events));
          shard.runAtCycleStart(() -> events.add("cycle"));
        });
    assertThat(result.join()).containsExactly("cycle", "first", "second");
  }

  /** The second connection overwrites the receive buffer while the first has a partial frame. */
  @Test
  void keepsTheBytesOfPartialReadsAndWrites() throws IOException {
    try (Socket slow = connectEcho(false);
        Socket other = connectEcho(false)) {
      byte[] frames = createFrames(1000, 50_000);
      CompletableFuture<?> sending = CompletableFuture.runAsync(() -> sendBytes(slow, frames));
      ByteBuffer received = ByteBuffer.allocate(frames.length);
      while (received.hasRemaining()) {
        byte[] frame = createFrames(1, 1000);
        sendBytes(other, frame);
        assertThat(other.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
        received.put(slow.getInputStream().readNBytes(Math.min(received.remaining(), 100_000)));
      }
      sending.join();
      assertThat(received.flip().mismatch(ByteBuffer.wrap(frames))).isEqualTo(-1);
    }
  }

  private static void sendBytes(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private byte[] createFrames(int frameCount, int maxLength) {
    int[] lengths = random.ints(frameCount, 1, maxLength).toArray();
    byte[] bytes = new byte[Arrays.stream(lengths).sum() + frameCount * Integer.BYTES];
    random.nextBytes(bytes);
    int offset = 0;
    for (int length : lengths) {
      ByteBuffer.wrap(bytes).putInt(offset, length);
      offset += Integer.BYTES + length;
    }
    return bytes;
  }

  private Socket connectEcho(boolean toleratesDelay) throws IOException {
    EchoConnection connection = new EchoConnection(shard, toleratesDelay);
    var _ =
        new Bootstrap()
            .group(shard)
            .channel(Sockets.getChannelClass())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Sockets.configureChannel(channel, /* usesTls= */ false);
                    channel.pipeline().addLast(connection);
                  }
                })
            .connect(listener.getLocalSocketAddress());
    Socket socket = listener.accept();
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static final class EchoConnection extends FramedConnection {
    EchoConnection(Shard shard, boolean toleratesDelay) {
      super(shard, Duration.ofMinutes(1));
      if (toleratesDelay) {
        output.tolerateDelay();
      }
    }

    @Override
    protected boolean consumeFrame(ByteBuf in) {
      if (in.readableBytes() < Integer.BYTES) {
        return false;
      }
      int length = Integer.BYTES + in.getInt(in.readerIndex());
      if (in.readableBytes() < length) {
        return false;
      }
      output.reserve(length).writeBytes(in, length);
      return true;
    }
  }
}

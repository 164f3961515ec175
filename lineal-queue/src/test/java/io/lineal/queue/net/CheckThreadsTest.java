package io.lineal.queue.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.queue.journal.FenceVerdict;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.LedgerMessage.CheckFences;
import io.lineal.queue.ledger.LedgerMessage.FenceVerdicts;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Ping;
import io.lineal.queue.ledger.LedgerMessageCodec;
import io.lineal.queue.ledger.LedgerSession;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
final class CheckThreadsTest {
  private final boolean usesNio;
  private final CheckThreads threads = new CheckThreads();
  private EventLoop loop;
  private LedgerStore store;
  private Channel channel;
  private Socket peer;

  CheckThreadsTest(boolean usesNio) {
    this.usesNio = usesNio;
  }

  /** The loop reads the first bytes of a ping, and the check's thread reads its end. */
  @BeforeEach
  void adoptChannelInsideAFrame(@TempDir Path directory) throws Exception {
    loop =
        usesNio
            ? new SingleThreadIoEventLoop(
                null, new DefaultThreadFactory("test-io"), NioIoHandler.newFactory())
            : Channels.createLoop("test-io");
    store = new LedgerStore(directory, _ -> {}, _ -> {});
    Hello hello = new Hello("cluster", "site", new UUID(1, 1), "node");
    LedgerSession session =
        new LedgerSession(hello, Map::of, store, Runnable::run, Runnable::run, _ -> {});
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      channel =
          new Bootstrap()
              .group(loop)
              .channel(usesNio ? NioSocketChannel.class : Channels.CLIENT_CLASS)
              .handler(new MessageDecoder(() -> {}))
              .connect(listener.getLocalSocketAddress())
              .sync()
              .channel();
      peer = listener.accept();
    }
    peer.setSoTimeout(60_000);
    byte[] ping = encodeMessage(new Ping());
    loop.submit(
            () -> {
              channel.pipeline().fireChannelRead(Unpooled.copiedBuffer(ping, 0, 3));
              threads.adoptChannel(channel, session);
            })
        .sync();
    while (channel.isRegistered()) {
      loop.submit(() -> {}).sync();
    }
    peer.getOutputStream().write(ping, 3, ping.length - 3);
    assertThat(readMessage()).isEqualTo(new Ping());
  }

  @AfterEach
  void stopThreads() throws IOException {
    threads.close();
    Channels.stopLoop(loop);
    assertThat(channel.isOpen()).isFalse();
    peer.close();
    store.close();
  }

  private static byte[] encodeMessage(LedgerMessage message) {
    return ByteBufUtil.getBytes(LedgerMessageCodec.writeFrame(Unpooled.buffer(), message));
  }

  private LedgerMessage readMessage() throws IOException {
    DataInputStream input = new DataInputStream(peer.getInputStream());
    return LedgerMessageCodec.decode(Unpooled.wrappedBuffer(input.readNBytes(input.readInt())));
  }

  @Test
  void closesAConnectionOnlyAfterAWholePeriodWithoutInput() throws Exception {
    for (int period = 0; period < 3; period++) {
      peer.getOutputStream().write(encodeMessage(new Ping()));
      assertThat(readMessage()).isEqualTo(new Ping());
      threads.closeSilentConnections();
    }

    threads.closeSilentConnections();

    assertThat(channel.closeFuture().await(60, SECONDS)).isTrue();
  }

  @Test
  void answersACheckOfAllPossiblePartitions() throws Exception {
    long[] ledgerIds =
        LongStream.range(0, 16_384).map(partition -> (partition << 40) + 1).toArray();
    store.fence(ledgerIds[16_383]);

    peer.getOutputStream().write(encodeMessage(new CheckFences(7, ledgerIds)));

    FenceVerdicts reply = (FenceVerdicts) readMessage();
    assertThat(reply.ledgerIds()).isEqualTo(ledgerIds);
    assertThat(reply.verdicts())
        .startsWith(FenceVerdict.UNKNOWN_LEDGER)
        .endsWith(FenceVerdict.FENCED);
  }

  @Test
  void closesAConnectionThatSendsALogRequest() throws Exception {
    peer.getOutputStream().write(encodeMessage(new LedgerMessage.Fence(1, 1)));

    assertThat(peer.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesAConnectionThatAnnouncesAnOversizedFrame() throws Exception {
    peer.getOutputStream().write(Unpooled.copyInt(CheckConnection.MAX_FRAME_BYTES + 1).array());

    assertThat(peer.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesAConnectionThatThePeerHasReset() throws Exception {
    peer.setSoLinger(true, 0);
    peer.close();

    assertThat(channel.closeFuture().await(60, SECONDS)).isTrue();
    threads.closeSilentConnections();
    threads.closeSilentConnections();
  }
}

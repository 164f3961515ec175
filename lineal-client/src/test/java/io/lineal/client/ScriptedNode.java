package io.lineal.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MultiReadFrame;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.protocol.wire.PongFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.TopologyRequestFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A storage node on a real socket. It does the handshake; the test answers each request. */
@SuppressWarnings("FutureReturnValueIgnored") // Tests observe the effects at the client.
final class ScriptedNode implements AutoCloseable {
  static final long CLUSTER_ID = 77;
  static final int MASTER_SITE = 1;

  /** A received request, and the means to answer it. */
  record Attempt(Channel channel, Frame frame) {
    WriteRequest getWrite() {
      return ((WriteFrame) frame).request();
    }

    ReadRequest getRead() {
      return ((ReadFrame) frame).request();
    }

    void reply(Status status) {
      reply(status, Bytes.EMPTY);
    }

    void reply(Status status, long version) {
      reply(status, RecordFormat.createHeader(version, MASTER_SITE));
    }

    void reply(Status status, byte[] record) {
      long requestId = frame instanceof ReadFrame ? getRead().requestId() : getWrite().requestId();
      send(new ReplyFrame(requestId, status, 0, record));
    }

    void send(Frame reply) {
      sendFrame(channel, reply);
    }

    void disconnect() {
      channel.close();
    }
  }

  private final int id;
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Channel listener;
  private final BlockingQueue<Attempt> attempts = new LinkedBlockingQueue<>();
  private final List<Channel> subscribers = new CopyOnWriteArrayList<>();
  private final List<Runnable> heldPongs = new CopyOnWriteArrayList<>();
  private final List<Integer> multiReadSizes = new CopyOnWriteArrayList<>();
  private final AtomicInteger pingCount = new AtomicInteger();
  private volatile Consumer<Attempt> handler = attempts::add;
  private volatile Topology topology = new Topology(0, List.of(), 0, List.of(), List.of());
  private volatile Duration clockJump = Duration.ZERO;
  private volatile boolean frozen;
  private volatile boolean holdingPongs;

  ScriptedNode(int id) {
    this.id = id;
    this.listener =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new RequestHandler());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
  }

  String getAddress() {
    return NetUtil.toSocketAddressString((InetSocketAddress) listener.localAddress());
  }

  Topology.Node describeNode() {
    return new Topology.Node(id, "node-" + id, getAddress(), "", "");
  }

  /** Returns this node's monotonic clock, whose origin differs from that of every other clock. */
  long readClock() {
    return System.nanoTime() + SECONDS.toNanos(1000) * (id + 1) + clockJump.toNanos();
  }

  /** Moves the clock as a pause of the client would, which the client did not count. */
  void advanceClock(Duration duration) {
    clockJump = duration;
  }

  void publishTopology(Topology view) {
    topology = view;
    subscribers.forEach(channel -> sendFrame(channel, view));
  }

  /** Passes further requests to {@code newHandler} instead of {@link #takeAttempt}. */
  void setHandler(Consumer<Attempt> newHandler) {
    handler = newHandler;
  }

  /** Stops answering handshakes and pings, and keeps the sockets open. */
  void freeze() {
    frozen = true;
  }

  /** Acts as a node with a long input queue: it sends other frames, but holds its pongs. */
  void holdPongs() {
    holdingPongs = true;
  }

  void releasePongs() {
    group.execute(
        () -> {
          holdingPongs = false;
          heldPongs.forEach(Runnable::run);
          heldPongs.clear();
        });
  }

  Attempt takeAttempt() throws InterruptedException {
    return Objects.requireNonNull(attempts.poll(10, SECONDS), "no request arrived");
  }

  long countSubscribers() {
    return subscribers.stream().filter(Channel::isOpen).count();
  }

  /** Includes the subscriptions whose connections have closed. */
  int getSubscriptionCount() {
    return subscribers.size();
  }

  /** Returns the number of reads in each multi-read frame. */
  List<Integer> getMultiReadSizes() {
    return multiReadSizes;
  }

  int getPingCount() {
    return pingCount.get();
  }

  void assertNoAttempt() {
    assertThat(attempts).isEmpty();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  private void answerPing(Channel channel, PingFrame ping) {
    pingCount.incrementAndGet();
    Runnable pong = () -> sendFrame(channel, new PongFrame(ping.token(), readClock()));
    if (holdingPongs) {
      heldPongs.add(pong);
      sendFrame(channel, topology);
    } else {
      pong.run();
    }
  }

  private static void sendFrame(Channel channel, Frame frame) {
    ByteBuf buffer = channel.alloc().buffer();
    Frames.write(buffer, frame);
    channel.writeAndFlush(buffer);
  }

  private final class RequestHandler extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
      Frame frame = Frames.read(in, Frames.MAX_REQUEST_LENGTH);
      Channel channel = context.channel();
      if (frame == null || frozen) {
        return;
      }
      if (frame instanceof HelloFrame) {
        sendFrame(channel, new WelcomeFrame(/* nameHash= */ 1, 0, id, readClock()));
      } else if (frame instanceof PingFrame ping) {
        answerPing(channel, ping);
      } else if (frame instanceof TopologyRequestFrame) {
        subscribers.add(channel);
        sendFrame(channel, topology);
      } else if (frame instanceof MultiReadFrame multiRead) {
        multiReadSizes.add(multiRead.reads().size());
        multiRead.reads().forEach(read -> handler.accept(new Attempt(channel, read)));
      } else {
        handler.accept(new Attempt(channel, frame));
      }
    }
  }
}

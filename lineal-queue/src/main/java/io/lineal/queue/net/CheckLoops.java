package io.lineal.queue.net;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.Closeable;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The threads that answer fence checks, which must not wait for the journal's syncs.
 *
 * <p>A shard on this machine that stays on one CPU is answered by a thread on that CPU. The shard
 * waits for the reply anyway, and a context switch costs much less than waking an idle CPU in each
 * direction (journal/fence-check.md).
 */
final class CheckLoops implements Closeable {
  /** Linux's {@code SO_INCOMING_CPU}. On loopback it is the CPU of the sender. */
  private static final ChannelOption<Integer> INCOMING_CPU =
      new IntegerUnixChannelOption("SO_INCOMING_CPU", /* level= */ 1, /* optname= */ 49);

  private static final int READS_PER_SAMPLE = 32;
  private static final int MIN_EQUAL_SAMPLE_COUNT = 4;
  private static final int ANY_CPU = -1;

  /** One small arena. The default allocator would reserve 4 MiB for each thread. */
  private final PooledByteBufAllocator allocator =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          /* nHeapArena= */ 1,
          /* nDirectArena= */ 1,
          /* pageSize= */ 8192,
          /* maxOrder= */ 5,
          /* smallCacheSize= */ 16,
          /* normalCacheSize= */ 4,
          /* useCacheForAllThreads= */ false);

  private final EventLoop unpinnedLoop = Channels.createLoop("ledger-check");
  private final Map<Integer, EventLoop> loopsByCpu = new HashMap<>();
  private final int silenceTimeoutSeconds;
  private boolean closed;

  CheckLoops(int silenceTimeoutSeconds) {
    this.silenceTimeoutSeconds = silenceTimeoutSeconds;
  }

  /**
   * Takes {@code channel} from its loop, on which only its {@link ReadTimeoutHandler} has tasks.
   */
  void adoptChannel(Channel channel) {
    channel.config().setAllocator(allocator);
    CpuFollower follower = new CpuFollower();
    if (channel instanceof EpollSocketChannel socket && isFromThisMachine(socket)) {
      channel.pipeline().addFirst(follower);
    }
    follower.moveChannel(channel, ANY_CPU);
  }

  private static boolean isFromThisMachine(EpollSocketChannel socket) {
    InetAddress peer = socket.remoteAddress().getAddress();
    return peer.isLoopbackAddress() || peer.equals(socket.localAddress().getAddress());
  }

  private synchronized EventLoop getLoop(int cpu) {
    return cpu == ANY_CPU || closed
        ? unpinnedLoop
        : loopsByCpu.computeIfAbsent(cpu, CheckLoops::startPinnedLoop);
  }

  private static EventLoop startPinnedLoop(int cpu) {
    EventLoop loop = Channels.createLoop("ledger-check-cpu" + cpu);
    loop.execute(() -> ThreadScheduling.setCpus(ThreadScheduling.CURRENT_THREAD, List.of(cpu)));
    return loop;
  }

  @Override
  public void close() {
    List<EventLoop> pinnedLoops;
    synchronized (this) {
      closed = true;
      pinnedLoops = List.copyOf(loopsByCpu.values());
    }
    pinnedLoops.forEach(Channels::stopLoop);
    Channels.stopLoop(unpinnedLoop);
  }

  /** Moves one connection between the loops. */
  private final class CpuFollower extends ChannelInboundHandlerAdapter {
    private int loopCpu = ANY_CPU;
    private int sampledCpu = ANY_CPU;
    private int equalSampleCount;
    private int readCount;
    private boolean moving;

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      if (!moving && ++readCount % READS_PER_SAMPLE == 0) {
        sampleCpu(context.channel());
      }
      context.fireChannelRead(input);
    }

    private void sampleCpu(Channel channel) {
      int cpu = channel.config().getOption(INCOMING_CPU);
      if (cpu != sampledCpu) {
        sampledCpu = cpu;
        equalSampleCount = 1;
        if (loopCpu != ANY_CPU) {
          moveChannel(channel, ANY_CPU);
        }
      } else if (equalSampleCount < MIN_EQUAL_SAMPLE_COUNT
          && ++equalSampleCount == MIN_EQUAL_SAMPLE_COUNT
          && ThreadScheduling.getProcessCpus().contains(cpu)) {
        moveChannel(channel, cpu);
      }
    }

    /** The timeout handler is replaced, because its task would stay on the old thread. */
    void moveChannel(Channel channel, int cpu) {
      moving = true;
      loopCpu = cpu;
      channel.pipeline().remove(ReadTimeoutHandler.class);
      channel
          .deregister()
          .addListener(_ -> getLoop(cpu).register(channel).addListener(_ -> finishMove(channel)));
    }

    private void finishMove(Channel channel) {
      moving = false;
      if (channel.isActive()) {
        channel.pipeline().addFirst(new ReadTimeoutHandler(silenceTimeoutSeconds));
      }
    }
  }
}

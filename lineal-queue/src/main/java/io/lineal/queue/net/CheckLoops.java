package io.lineal.queue.net;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.Closeable;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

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

  /** Shorter than a shard's, so that a check preempts every thread (journal/cpu-placement.md). */
  private static final Duration TIME_SLICE = Duration.ofNanos(100_000);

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

  private final EventLoop unpinnedLoop = startLoop("ledger-check");
  private final Map<Integer, EventLoop> loopsByCpu = new HashMap<>();
  private final Map<Channel, CpuFollower> followers = new ConcurrentHashMap<>();
  private boolean closed;

  /** Takes {@code channel} from its loop, on which none of its handlers may have a task. */
  void adoptChannel(Channel channel) {
    channel.config().setAllocator(allocator);
    CpuFollower follower =
        new CpuFollower(channel instanceof EpollSocketChannel socket && isFromThisMachine(socket));
    channel.pipeline().addFirst(follower);
    followers.put(channel, follower);
    follower.moveChannel(channel, ANY_CPU);
  }

  /**
   * Closes the channels that have had no input since the last call. Another thread calls this, so
   * that the loops have no timer to set and no clock to read at each wake-up.
   */
  void closeSilentChannels() {
    followers.forEach(
        (channel, follower) -> {
          if (!follower.hasInput.getAndSet(false)) {
            followers.remove(channel);
            var _ = channel.close();
          }
        });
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

  private static EventLoop startLoop(String threadName) {
    EventLoop loop = Channels.createLoop(threadName);
    loop.execute(() -> ThreadScheduling.setTimeSlice(TIME_SLICE));
    return loop;
  }

  private static EventLoop startPinnedLoop(int cpu) {
    EventLoop loop = startLoop("ledger-check-cpu" + cpu);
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
    final AtomicBoolean hasInput = new AtomicBoolean(true);
    private final boolean followsSender;
    private int loopCpu = ANY_CPU;
    private int sampledCpu = ANY_CPU;
    private int equalSampleCount;
    private int readCount;
    private boolean moving;

    CpuFollower(boolean followsSender) {
      this.followsSender = followsSender;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      hasInput.setRelease(true);
      if (followsSender && !moving && ++readCount % READS_PER_SAMPLE == 0) {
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

    void moveChannel(Channel channel, int cpu) {
      moving = true;
      loopCpu = cpu;
      channel
          .deregister()
          .addListener(_ -> getLoop(cpu).register(channel).addListener(_ -> moving = false));
    }
  }
}

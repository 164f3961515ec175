package io.lineal.peers.resp;

import io.lineal.config.Address;
import io.lineal.peers.EventLoops;
import io.lineal.peers.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection, for use on its event loop. As in Lineal's client, the commands of one
 * task of the event loop share one system call.
 */
final class RespConnection implements AutoCloseable {
  private static final int MIN_RECEIVE_BYTES = 4 << 10;
  private static final int MAX_RECEIVE_BYTES = 128 << 10;
  private static final int MAX_READS_PER_PASS = 64;

  private record Call(CompletableFuture<Object> reply, long sentNanos) {}

  private final Queue<Call> calls = new ArrayDeque<>();
  private final Channel channel;
  private final Future<?> timeoutCheck;
  private @Nullable ByteBuf unsentCommands;
  private long batchNanos;

  RespConnection(Address address, EventLoop eventLoop) {
    channel =
        EventLoops.createBootstrap(eventLoop)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(
                        MIN_RECEIVE_BYTES, MIN_RECEIVE_BYTES, MAX_RECEIVE_BYTES)
                    .maxMessagesPerRead(MAX_READS_PER_PASS))
            .handler(new ReplyDecoder())
            .connect(address.toSocketAddress())
            .syncUninterruptibly()
            .channel();
    timeoutCheck = eventLoop.scheduleAtFixedRate(this::checkTimeout, 1, 1, TimeUnit.SECONDS);
  }

  CompletableFuture<Object> sendCommand(List<byte[]> arguments) {
    if (!channel.isActive()) {
      return CompletableFuture.failedFuture(new IOException("the connection is closed"));
    }
    if (unsentCommands == null) {
      unsentCommands = channel.alloc().ioBuffer();
      batchNanos = System.nanoTime();
      channel.eventLoop().execute(this::flushCommands);
    }
    Resp.writeCommand(unsentCommands, arguments);
    Call call = new Call(new CompletableFuture<>(), batchNanos);
    calls.add(call);
    return call.reply();
  }

  @Override
  public void close() {
    timeoutCheck.cancel(false);
    var _ = channel.close();
  }

  private void flushCommands() {
    var _ = channel.writeAndFlush(unsentCommands, channel.voidPromise());
    unsentCommands = null;
  }

  /** Replies come in order, so a timeout of the oldest call ends the connection. */
  private void checkTimeout() {
    Call oldest = calls.peek();
    if (oldest != null && System.nanoTime() - oldest.sentNanos() > Peer.REQUEST_TIMEOUT.toNanos()) {
      close();
    }
  }

  private final class ReplyDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      for (Object reply = Resp.readReply(input); reply != null; reply = Resp.readReply(input)) {
        if (reply instanceof Resp.ErrorReply error) {
          calls.remove().reply().completeExceptionally(new IOException(error.message()));
        } else {
          calls.remove().reply().complete(reply);
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
      failCalls(cause);
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      failCalls(new IOException("the connection closed or timed out"));
    }

    private void failCalls(Throwable cause) {
      while (!calls.isEmpty()) {
        calls.remove().reply().completeExceptionally(cause);
      }
    }
  }
}

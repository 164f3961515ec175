package io.lineal.queue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import org.apache.bookkeeper.proto.BookieProtocol.BatchedReadResponse;

/**
 * The I/O thread of BookKeeper's client. It exists to repair a leak in BookKeeper 4.18.2, whose
 * decoder retains each response to a batch read once too often. The reader releases the entries of
 * the response that it uses, but a speculative or late response would never be freed
 * (journal/fault-check.md).
 *
 * <p>Only the event loop group can reach the client's pipelines. It uses NIO, because BookKeeper
 * uses epoll only with a final class.
 */
final class BookieClientLoop extends MultiThreadIoEventLoopGroup {
  private static final String DECODER_NAME = "bookieProtoDecoder";

  BookieClientLoop() {
    super(1, new DefaultThreadFactory("bookkeeper-io"), NioIoHandler.newFactory());
  }

  /** The listener runs once BookKeeper has built the pipeline, and before it connects. */
  @Override
  public ChannelFuture register(Channel channel) {
    return super.register(channel)
        .addListener(
            registration -> {
              if (registration.isSuccess()) {
                channel.pipeline().addAfter(DECODER_NAME, null, new SurplusReferenceRemover());
              }
            });
  }

  private static final class SurplusReferenceRemover extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof BatchedReadResponse response && response.refCnt() > 1) {
        response.release();
      }
      context.fireChannelRead(message);
    }
  }
}

package io.lineal.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes the successive connection attempts to one target. Each attempt resolves the name again and
 * takes the next of its addresses, so one that is dead, silent or another node's hides no other.
 */
public final class Dialer {
  private final HostResolver resolver;
  private final HostPort target;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private volatile int lastIndex;

  public Dialer(HostResolver resolver, HostPort target) {
    this.resolver = resolver;
    this.target = target;
  }

  public HostPort getTarget() {
    return target;
  }

  /** Returns the address for a new attempt. */
  public CompletableFuture<InetSocketAddress> resolveNextAddress() {
    int index = nextIndex.getAndIncrement();
    lastIndex = index;
    return resolver
        .resolveHost(target.host())
        .thenApply(
            addresses ->
                new InetSocketAddress(
                    addresses.get(Math.floorMod(index, addresses.size())), target.port()));
  }

  /**
   * Makes the next attempt use the last one's address. Call it once the peer's identity is known.
   */
  public void confirmAddress() {
    nextIndex.set(lastIndex);
  }

  /**
   * Like {@link Bootstrap#connect()}, but never blocks. A failure closes the channel, and closing
   * the channel fails the attempt.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends in the returned future.
  public ChannelFuture connect(Bootstrap bootstrap) {
    ChannelFuture registered = bootstrap.register();
    if (registered.cause() != null) {
      return registered;
    }
    Channel channel = registered.channel();
    ChannelPromise connected = channel.newPromise();
    connected.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    channel.closeFuture().addListener(unused -> connected.tryFailure(new ClosedChannelException()));
    registered.addListener(
        unused ->
            resolveNextAddress()
                .whenCompleteAsync(
                    (address, failure) -> {
                      if (failure != null) {
                        connected.tryFailure(failure.getCause());
                      } else if (!connected.isDone()) {
                        channel.connect(address, connected);
                      }
                    },
                    channel.eventLoop()));
    return connected;
  }
}

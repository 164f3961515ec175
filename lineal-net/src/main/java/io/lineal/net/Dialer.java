package io.lineal.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Makes the successive connection attempts to one target. Each attempt resolves the name again and
 * takes the next of its addresses, so one that is dead, silent or another node's hides no other.
 */
public final class Dialer {
  /** TCP's own timeout would let one dead address hide a name's others for minutes. */
  private static final int ALTERNATIVE_TIMEOUT_MILLIS = 1000;

  private record Attempt(InetAddress address, boolean hasAlternatives) {}

  private final HostResolver resolver;
  private final HostPort target;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private volatile @Nullable Attempt lastAttempt;

  public Dialer(HostResolver resolver, HostPort target) {
    this.resolver = resolver;
    this.target = target;
  }

  public HostPort getTarget() {
    return target;
  }

  /** Returns the address for a new attempt. */
  public CompletableFuture<InetSocketAddress> resolveNextAddress() {
    return startAttempt().thenApply(this::toSocketAddress);
  }

  /**
   * Makes the next attempt use the last one's address. Call it once the peer's identity is known.
   */
  public void markAddressVerified() {
    Attempt attempt = lastAttempt;
    if (attempt != null) {
      resolver.markAddressVerified(target.host(), attempt.address());
      nextIndex.set(0);
    }
  }

  /** Returns true if the last attempt used the target's only address, or its verified one. */
  public boolean isAddressCertain() {
    Attempt attempt = lastAttempt;
    return attempt != null
        && (!attempt.hasAlternatives() || resolver.isVerified(target.host(), attempt.address()));
  }

  /**
   * Like {@link Bootstrap#connect()}, but never blocks. A failure closes the channel, and closing
   * the channel fails the attempt. Listeners run on an event loop of {@code bootstrap}.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends in the returned future.
  public ChannelFuture connect(Bootstrap bootstrap) {
    ChannelFuture registered = bootstrap.register();
    if (registered.cause() != null) {
      // If no socket could be created, the listeners of registered run on a global thread.
      return new DefaultChannelPromise(registered.channel(), bootstrap.config().group().next())
          .setFailure(registered.cause());
    }
    Channel channel = registered.channel();
    ChannelPromise connected = channel.newPromise();
    connected.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    channel.closeFuture().addListener(unused -> connected.tryFailure(new ClosedChannelException()));
    registered.addListener(
        unused ->
            startAttempt()
                .whenCompleteAsync(
                    (attempt, failure) -> {
                      if (failure != null) {
                        connected.tryFailure(failure.getCause());
                      } else if (!connected.isDone()) {
                        if (attempt.hasAlternatives()) {
                          channel.config().setConnectTimeoutMillis(ALTERNATIVE_TIMEOUT_MILLIS);
                        }
                        channel.connect(toSocketAddress(attempt), connected);
                      }
                    },
                    channel.eventLoop()));
    return connected;
  }

  private CompletableFuture<Attempt> startAttempt() {
    int index = nextIndex.getAndIncrement();
    return resolver
        .resolveHost(target.host())
        .thenApply(
            addresses -> {
              Attempt attempt =
                  new Attempt(
                      addresses.get(Math.floorMod(index, addresses.size())), addresses.size() > 1);
              lastAttempt = attempt;
              return attempt;
            });
  }

  private InetSocketAddress toSocketAddress(Attempt attempt) {
    return new InetSocketAddress(attempt.address(), target.port());
  }
}

package io.lineal.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names off the I/O thread. Netty's default resolver blocks that thread, so a slow
 * lookup for one node would delay the requests to all others.
 */
final class HostResolver extends AddressResolverGroup<InetSocketAddress> {
  static final HostResolver SYSTEM = new HostResolver(InetAddress::getByName);

  /** A connection has at most one lookup in progress, which bounds the thread count. */
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("lineal-lookup", /* daemon= */ true));

  /** A blocking name lookup. */
  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final Lookup lookup;

  HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new InetNameResolver(executor) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> result) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
          result.setSuccess(literal);
        } else {
          LOOKUP_THREADS.execute(() -> completeLookup(host, result));
        }
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> result) {
        throw new UnsupportedOperationException("a connection needs only one address");
      }
    }.asAddressResolver();
  }

  private void completeLookup(String host, Promise<InetAddress> result) {
    try {
      result.setSuccess(lookup.findAddress(host));
    } catch (UnknownHostException e) {
      result.setFailure(e);
    }
  }
}

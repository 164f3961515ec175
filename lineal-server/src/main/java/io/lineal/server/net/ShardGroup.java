package io.lineal.server.net;

import io.netty.channel.EventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/** Existing shards as a group, over which Netty spreads the connections that it accepts. */
public final class ShardGroup extends MultithreadEventLoopGroup {
  public ShardGroup(List<Shard> shards) {
    super(shards.size(), (Executor) null, shards.iterator());
  }

  /** Runs in the superclass's constructor, which passes on the iterator. */
  @Override
  protected EventLoop newChild(Executor executor, Object... arguments) {
    return (Shard) ((Iterator<?>) arguments[0]).next();
  }
}

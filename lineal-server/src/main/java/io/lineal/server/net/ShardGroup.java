package io.lineal.server.net;

import io.lineal.config.StorageNodeConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Existing shards as a group, over which Netty spreads the connections that it accepts. */
public final class ShardGroup extends MultithreadEventLoopGroup {
  public ShardGroup(List<Shard> shards) {
    super(shards.size(), (Executor) null, shards.iterator());
  }

  /**
   * Returns, for each Redis port of {@code node}, the shards whose slots it advertises. A port
   * beyond the number of shards has no slots, and shares a shard.
   */
  public static List<EventLoopGroup> createForRespPorts(
      StorageNodeConfig node, List<Shard> shards) {
    return IntStream.range(0, node.respPortCount())
        .<EventLoopGroup>mapToObj(
            portIndex ->
                new ShardGroup(
                    IntStream.range(0, shards.size())
                        .filter(shard -> node.getRespPortIndex(shard) == portIndex % shards.size())
                        .mapToObj(shards::get)
                        .toList()))
        .toList();
  }

  /** Runs in the superclass's constructor, which passes on the iterator. */
  @Override
  protected EventLoop newChild(Executor executor, Object... arguments) {
    return (Shard) ((Iterator<?>) arguments[0]).next();
  }
}

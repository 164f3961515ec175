package io.lineal.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.config.Settings;
import io.lineal.server.net.Shard;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The event loops of a storage node.
 *
 * @param controlShard accepts connections and tracks the site, so that busy shards do not delay
 *     that
 * @param shards the threads that own replicas and serve their connections
 */
record NodeThreads(Shard controlShard, List<Shard> shards) implements AutoCloseable {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  static NodeThreads create(Settings settings, int threadCount) {
    return new NodeThreads(
        new Shard("control", Duration.ZERO),
        IntStream.range(0, threadCount)
            .mapToObj(index -> new Shard("shard" + index, settings.batchInterval()))
            .toList());
  }

  @Override
  public void close() {
    stopShard(controlShard);
    shards.forEach(NodeThreads::stopShard);
  }

  private static void stopShard(Shard shard) {
    long timeoutMillis = SHUTDOWN_TIMEOUT.toMillis();
    shard.shutdownGracefully(0, timeoutMillis, MILLISECONDS).awaitUninterruptibly(timeoutMillis);
  }
}

package io.lineal.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.server.net.Shard;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShardWatchdogTest {
  private final Shard controlShard = new Shard("control", Duration.ZERO);
  private final Shard shard = new Shard("shard", Duration.ZERO);
  private final Semaphore blocker = new Semaphore(0);

  @AfterEach
  void stopShards() {
    blocker.release();
    controlShard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    shard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  @Test
  void reportsBlockedShardAndItsRecovery() throws InterruptedException {
    BlockingQueue<Boolean> changes = new LinkedBlockingQueue<>();
    shard.execute(blocker::acquireUninterruptibly);
    new ShardWatchdog(shard, changes::add).start(controlShard);

    assertThat(changes.poll(30, SECONDS)).isTrue();
    blocker.release();
    assertThat(changes.poll(30, SECONDS)).isFalse();
  }
}

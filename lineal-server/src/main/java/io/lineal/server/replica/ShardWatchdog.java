package io.lineal.server.replica;

import io.lineal.server.net.Shard;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * H1: watches from the control thread whether a shard runs its tasks. A replica cannot report that
 * its own thread is blocked. Checks are counted, so a pause of the process is no stall.
 */
final class ShardWatchdog {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);
  private static final int MAX_MISSED_CHECK_COUNT = 4;

  private final Shard shard;
  private final Consumer<Boolean> onStallChange;
  private volatile boolean answered = true;
  private boolean stalled;
  private int missedCheckCount;

  /** {@code onStallChange} runs on the control thread. */
  ShardWatchdog(Shard shard, Consumer<Boolean> onStallChange) {
    this.shard = shard;
    this.onStallChange = onStallChange;
  }

  void start(Shard controlShard) {
    controlShard.runPeriodically(CHECK_PERIOD, this::checkShard);
  }

  private void checkShard() {
    if (answered) {
      missedCheckCount = 0;
      answered = false;
      shard.executeUnlessShutDown(() -> answered = true);
    } else {
      missedCheckCount++;
    }
    if (stalled != (missedCheckCount >= MAX_MISSED_CHECK_COUNT)) {
      stalled = !stalled;
      onStallChange.accept(stalled);
    }
  }
}

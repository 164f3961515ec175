package io.lineal.core.request;

import io.lineal.core.partition.ReplicaView;
import io.lineal.core.request.ShardCapacity.Resource;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.OverloadCause;
import java.time.Duration;

/**
 * O2: reads the records of calls from the disk. Without a window, misses beyond the disk's rate
 * wait until their deadline, and the disk works for calls that have ended (journal/overload.md).
 */
final class RecordLoader {
  /** Enough to keep the disk busy. */
  private static final int SHARD_FLOOR_COUNT = 256;

  private static final int MIN_FLOOR_COUNT = 16;
  private static final long TARGET_NANOS = Duration.ofMillis(40).toNanos();

  private final ReplicaView replica;
  private final PendingCalls calls;
  private final LatencyWindow window;
  private final CallQueue queue;

  RecordLoader(ReplicaView replica, PendingCalls calls) {
    this.replica = replica;
    this.calls = calls;
    this.window =
        new LatencyWindow(
            calls.getCapacity().openShare(Resource.LOAD_WINDOW),
            SHARD_FLOOR_COUNT,
            MIN_FLOOR_COUNT);
    this.queue =
        calls.createQueue(WaitCause.DISK_READ, OverloadCause.DISK_READ_QUEUE, window::hasRoom);
  }

  /** Routes {@code call} again once its record is cached, or refuses it. */
  void awaitLoad(Call call) {
    if (!queue.admitOrEnqueue(call)) {
      return;
    }
    calls.suspend(call, WaitCause.DISK_READ);
    long startCount = window.startWork(1);
    long startNanos = replica.runtime().getNanos();
    replica
        .store()
        .load(
            call.getKey(),
            () -> {
              window.finishWork(
                  1, startCount, replica.runtime().getNanos() - startNanos, TARGET_NANOS);
              calls.resume(call);
              queue.resumeCalls();
            });
  }

  void tick() {
    queue.resumeCalls();
  }
}

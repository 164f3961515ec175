package io.lineal.core.log;

import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.PartitionLog;
import java.util.ArrayList;
import java.util.List;

/** R4: confirms the leadership for reads without a new entry, one round at a time. */
final class EpochConfirmer {
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer writer;
  private final Leadership leadership;
  private final Runnable onRoundEnd;
  private List<Runnable> waiters = new ArrayList<>();
  private boolean roundPending;
  private boolean closed;

  EpochConfirmer(
      ReplicaRuntime runtime,
      PartitionLog.Writer writer,
      Leadership leadership,
      Runnable onRoundEnd) {
    this.runtime = runtime;
    this.writer = writer;
    this.leadership = leadership;
    this.onRoundEnd = onRoundEnd;
  }

  /** Runs {@code onConfirmed} after a round that has not started yet. */
  void addWaiter(Runnable onConfirmed) {
    waiters.add(onConfirmed);
    if (!roundPending) {
      roundPending = true;
      runtime.scheduler().execute(this::startRound);
    }
  }

  void close() {
    closed = true;
  }

  private void startRound() {
    roundPending = !closed && !waiters.isEmpty();
    if (roundPending) {
      List<Runnable> callbacks = waiters;
      waiters = new ArrayList<>();
      long sentNanos = runtime.getDeadlineClockNanos();
      writer.confirmEpoch(() -> finishRound(sentNanos, callbacks));
    }
  }

  private void finishRound(long sentNanos, List<Runnable> callbacks) {
    if (!closed) {
      leadership.recordCommit(sentNanos);
      runtime.scheduler().schedule(runtime.settings().appendInterval().toNanos(), this::startRound);
      callbacks.forEach(Runnable::run);
      onRoundEnd.run();
    }
  }
}

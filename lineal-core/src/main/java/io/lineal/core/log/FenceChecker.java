package io.lineal.core.log;

import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import io.lineal.protocol.FormatLevel;
import java.util.ArrayDeque;

/**
 * R2: proves, without a clock, that this leader had no successor when a request arrived.
 *
 * <p>The requests of one event-loop pass share a round. Rounds are numbered from 1 within the
 * epoch, and a waiter counts only a round that starts after it was added. A confirmation is never
 * reused for a later waiter, and never assumed after a timeout (journal/read-path.md).
 */
public final class FenceChecker {
  private final ReplicaView replica;
  private final PartitionLog.Writer writer;
  private final CommitLog commitLog;
  private final Runnable roundStarter = this::startRound;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long startedRound;
  private long confirmedRound;
  private boolean startScheduled;
  private boolean closed;

  private record Waiter(long round, Runnable onConfirmed) {}

  private record RoundEnd(FenceChecker checker, long round) implements Runnable {
    @Override
    public void run() {
      checker.finishRound(round);
    }
  }

  public FenceChecker(ReplicaView replica, PartitionLog.Writer writer, CommitLog commitLog) {
    this.replica = replica;
    this.writer = writer;
    this.commitLog = commitLog;
  }

  /**
   * Runs {@code onConfirmed} after a round that has not started yet, or never if the epoch ends
   * first. Callbacks run in the order of the calls.
   */
  public void addWaiter(Runnable onConfirmed) {
    waiters.add(new Waiter(getNextRound(), onConfirmed));
    if (!startScheduled) {
      startScheduled = true;
      replica.runtime().scheduler().execute(roundStarter);
    }
  }

  /** Returns the round that a waiter would count if it were added now. */
  public long getNextRound() {
    return startedRound + 1;
  }

  /** Returns the last round that has succeeded, which confirms the earlier ones too. */
  public long getConfirmedRound() {
    return confirmedRound;
  }

  public void close() {
    closed = true;
    waiters.clear();
  }

  private void startRound() {
    startScheduled = false;
    if (closed) {
      return;
    }
    Runnable onConfirmed = new RoundEnd(this, ++startedRound);
    if (needsCommit()) {
      commitLog.confirmLeadership(onConfirmed);
    } else {
      writer.checkFence(onConfirmed);
    }
  }

  /**
   * Returns true if a round must be the commit of an entry. The queue nodes of the previous release
   * have no fence check, and an epoch serves nothing before its first entry has committed.
   */
  public boolean needsCommit() {
    return replica.state().getFormatLevel() == FormatLevel.PREVIOUS
        || replica.state().getPosition() == writer.getRecoveredPosition();
  }

  /** A fence check can overtake a commit. It then confirms the earlier rounds too. */
  private void finishRound(long round) {
    confirmedRound = Math.max(confirmedRound, round);
    while (!waiters.isEmpty() && waiters.getFirst().round() <= round) {
      waiters.removeFirst().onConfirmed().run();
    }
  }
}

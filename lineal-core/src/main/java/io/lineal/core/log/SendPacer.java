package io.lineal.core.log;

import io.lineal.core.spi.Scheduler;

/**
 * X6: splits the sending of a backlog into short tasks. Filling a whole window at once would keep
 * the thread from its requests and heartbeats (journal/failover.md).
 */
public final class SendPacer {
  private static final int TURN_BYTES = 256 << 10;

  private final Scheduler scheduler;
  private final Runnable resume;
  private long turnBytes;

  /** Creates a pacer that runs {@code resume} in a later task whenever it has ended a turn. */
  public SendPacer(Scheduler scheduler, Runnable resume) {
    this.scheduler = scheduler;
    this.resume = resume;
  }

  public boolean isOpen() {
    return turnBytes < TURN_BYTES;
  }

  /** Counts a message, which the caller may send only if {@link #isOpen}. */
  public void add(int byteCount) {
    turnBytes += byteCount;
    if (!isOpen()) {
      scheduler.execute(this::startTurn);
    }
  }

  private void startTurn() {
    turnBytes = 0;
    resume.run();
  }
}

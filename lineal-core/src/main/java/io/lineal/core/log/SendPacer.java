package io.lineal.core.log;

import io.lineal.core.spi.Scheduler;

/**
 * X6: splits the sending of a backlog into short tasks. Filling a whole window at once would keep
 * the thread from its requests and heartbeats (journal/failover.md).
 */
public final class SendPacer {
  private static final int QUANTUM_BYTES = 256 << 10;

  private final Scheduler scheduler;
  private final Runnable resume;
  private long quantumBytes;

  /** Creates a pacer that runs {@code resume} in a later task whenever a quantum is used up. */
  public SendPacer(Scheduler scheduler, Runnable resume) {
    this.scheduler = scheduler;
    this.resume = resume;
  }

  public boolean isOpen() {
    return quantumBytes < QUANTUM_BYTES;
  }

  /** Counts a message, which the caller may send only if {@link #isOpen}. */
  public void add(int byteCount) {
    quantumBytes += byteCount;
    if (!isOpen()) {
      scheduler.execute(this::startQuantum);
    }
  }

  private void startQuantum() {
    quantumBytes = 0;
    resume.run();
  }
}

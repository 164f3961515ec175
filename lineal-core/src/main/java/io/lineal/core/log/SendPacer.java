package io.lineal.core.log;

import io.lineal.core.spi.Scheduler;
import io.lineal.core.spi.Transport;
import java.util.concurrent.Executor;

/**
 * X6: splits the sending of a backlog into short tasks. Filling a whole window at once would keep
 * the thread from its requests and heartbeats (journal/failover.md).
 */
public final class SendPacer {
  private static final int QUANTUM_BYTES = 256 << 10;

  private final Executor executor;
  private final int maxQuantumBytes;
  private final Runnable resume;
  private long quantumBytes;

  /** Creates a pacer that runs {@code resume} in a later task whenever a quantum is used up. */
  public SendPacer(Scheduler scheduler, Runnable resume) {
    this(scheduler, QUANTUM_BYTES, resume);
  }

  private SendPacer(Executor executor, int maxQuantumBytes, Runnable resume) {
    this.executor = executor;
    this.maxQuantumBytes = maxQuantumBytes;
    this.resume = resume;
  }

  /** X7: creates a pacer whose next quantum waits until the thread has spare time. */
  public static SendPacer forCatchUp(Scheduler scheduler, Runnable resume) {
    return new SendPacer(scheduler::executeInBackground, Transport.CATCH_UP_MESSAGE_BYTES, resume);
  }

  public boolean isOpen() {
    return quantumBytes < maxQuantumBytes;
  }

  /** Counts a message, which the caller may send only if {@link #isOpen}. */
  public void add(int byteCount) {
    quantumBytes += byteCount;
    if (!isOpen()) {
      executor.execute(this::startQuantum);
    }
  }

  private void startQuantum() {
    quantumBytes = 0;
    resume.run();
  }
}

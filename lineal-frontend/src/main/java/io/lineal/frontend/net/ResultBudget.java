package io.lineal.frontend.net;

import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;

/**
 * Charges the records that one request has read to its connection, from their arrival on any thread
 * until the reply is encoded. Thread-safe.
 */
public final class ResultBudget {
  private final ConnectionGuard guard;
  private long reservedBytes;
  private boolean released;

  ResultBudget(ConnectionGuard guard) {
    this.guard = guard;
  }

  /**
   * Accounts for a result that the request is about to retain.
   *
   * @throws RefusedException if the port's budget has no room; the caller drops the result
   */
  public synchronized void reserveBytes(long bytes) {
    if (released) {
      return;
    }
    if (!guard.tryChargeResult(bytes)) {
      throw new RefusedException(Status.OVERLOADED, guard.describeBudget());
    }
    reservedBytes += bytes;
  }

  /** Stops accounting for a result that the request no longer retains. */
  public synchronized void releaseBytes(long bytes) {
    long releasedBytes = Math.min(bytes, reservedBytes);
    guard.release(releasedBytes);
    reservedBytes -= releasedBytes;
  }

  synchronized void releaseAll() {
    released = true;
    guard.release(reservedBytes);
    reservedBytes = 0;
  }
}

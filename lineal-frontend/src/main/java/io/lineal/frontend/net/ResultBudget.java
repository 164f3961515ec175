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

  /** The bytes of the request, and of its results that were reserved or refused. */
  private long requiredBytes;

  private boolean hasRefused;

  ResultBudget(ConnectionGuard guard, long requestBytes) {
    this.guard = guard;
    this.requiredBytes = requestBytes;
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
    requiredBytes += bytes;
    if (!guard.tryChargeResult(bytes)) {
      hasRefused = true;
      throw bytes > guard.getMaxResultBytes()
          ? createSizeRefusal()
          : new RefusedException(Status.OVERLOADED, guard.describeBudget());
    }
    reservedBytes += bytes;
  }

  /** Returns true if a result was refused, and would be at an idle port too. */
  public synchronized boolean isTooLarge() {
    return hasRefused && requiredBytes > guard.getMaxResultBytes();
  }

  public RefusedException createSizeRefusal() {
    return new RefusedException(
        Status.TOO_LARGE,
        "the results of one request exceed the limit of "
            + getMaxBytes()
            + " bytes; ask for fewer keys");
  }

  public long getMaxBytes() {
    return guard.getMaxResultBytes();
  }

  /** Stops accounting for a result that the request no longer retains. */
  public synchronized void releaseBytes(long bytes) {
    long releasedBytes = Math.min(bytes, reservedBytes);
    guard.release(releasedBytes);
    reservedBytes -= releasedBytes;
    requiredBytes -= releasedBytes;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  synchronized void releaseAll() {
    released = true;
    guard.release(reservedBytes);
    reservedBytes = 0;
  }
}

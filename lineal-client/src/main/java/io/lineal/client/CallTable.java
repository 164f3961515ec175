package io.lineal.client;

import io.lineal.protocol.Limits;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished calls, and the time at which each is next due. It replaces a hash map and a timer
 * per request: a request ID contains the call's index, and due times are one array to scan.
 *
 * <p>A request ID is, from the high bits: a serial number of the call, the attempt, the index.
 * Actions may add and remove calls during an iteration.
 */
final class CallTable {
  private static final int INDEX_BITS = 20;
  static final int MAX_CAPACITY = 1 << INDEX_BITS;

  private static final int SERIAL_SHIFT = 32;
  private static final long ATTEMPT_MASK = (1L << SERIAL_SHIFT) - MAX_CAPACITY;
  private static final int INITIAL_CAPACITY = 64;

  private @Nullable ClientCall<?>[] calls = new ClientCall<?>[INITIAL_CAPACITY];
  private long[] dueNanos = new long[INITIAL_CAPACITY];
  private int[] freeIndexes = new int[INITIAL_CAPACITY];
  private int freeCount;
  private int indexCount;
  private long serial;

  /** No call is due before this time, so no timer is needed earlier. */
  private long earliestDueNanos = System.nanoTime();

  /** Adds {@code call}, due at its deadline. */
  void add(ClientCall<?> call) {
    int index = freeCount > 0 ? freeIndexes[--freeCount] : allocateIndex();
    call.requestId = (++serial << SERIAL_SHIFT) | index;
    calls[index] = call;
    storeDueTime(index, call.deadlineNanos);
  }

  void remove(ClientCall<?> call) {
    int index = getIndex(call.requestId);
    calls[index] = null;
    freeIndexes[freeCount++] = index;
  }

  /** Gives {@code call} the request ID of its next attempt, and makes it due at its deadline. */
  void advanceAttempt(ClientCall<?> call) {
    long id = call.requestId;
    call.requestId = (id & ~ATTEMPT_MASK) | ((id + MAX_CAPACITY) & ATTEMPT_MASK);
    storeDueTime(getIndex(id), call.deadlineNanos);
  }

  /** Returns the ID of the hedge that accompanies the attempt {@code requestId}. */
  static long getHedgeId(long requestId) {
    return requestId | ATTEMPT_MASK;
  }

  /** Makes {@code call} due at {@code nanos}, or at its deadline if that is earlier. */
  void setDueTime(ClientCall<?> call, long nanos) {
    storeDueTime(
        getIndex(call.requestId), nanos - call.deadlineNanos < 0 ? nanos : call.deadlineNanos);
  }

  private void storeDueTime(int index, long nanos) {
    dueNanos[index] = nanos;
    if (nanos - earliestDueNanos < 0) {
      earliestDueNanos = nanos;
    }
  }

  /** Returns the unfinished call of which some attempt had {@code requestId}, if there is one. */
  @Nullable ClientCall<?> find(long requestId) {
    int index = getIndex(requestId);
    ClientCall<?> call = index < indexCount ? calls[index] : null;
    return call != null && ((call.requestId ^ requestId) & ~ATTEMPT_MASK) == 0 ? call : null;
  }

  /** Returns a time before which no call is due. */
  long getEarliestDueNanos() {
    return earliestDueNanos;
  }

  boolean isEmpty() {
    return freeCount == indexCount;
  }

  void forEach(Consumer<ClientCall<?>> action) {
    for (int index = 0; index < indexCount; index++) {
      ClientCall<?> call = calls[index];
      if (call != null) {
        action.accept(call);
      }
    }
  }

  void forEachDue(long nowNanos, Consumer<ClientCall<?>> action) {
    if (nowNanos - earliestDueNanos < 0) {
      return;
    }
    earliestDueNanos = nowNanos + Limits.MAX_TIMEOUT.toNanos();
    for (int index = 0; index < indexCount; index++) {
      ClientCall<?> call = calls[index];
      if (call != null && nowNanos - dueNanos[index] >= 0) {
        action.accept(call);
      }
      if (calls[index] != null) {
        storeDueTime(index, dueNanos[index]);
      }
    }
  }

  private int allocateIndex() {
    if (indexCount == calls.length) {
      calls = Arrays.copyOf(calls, 2 * indexCount);
      dueNanos = Arrays.copyOf(dueNanos, 2 * indexCount);
      freeIndexes = Arrays.copyOf(freeIndexes, 2 * indexCount);
    }
    return indexCount++;
  }

  private static int getIndex(long requestId) {
    return (int) requestId & (MAX_CAPACITY - 1);
  }
}

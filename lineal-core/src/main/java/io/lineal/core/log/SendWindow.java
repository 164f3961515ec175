package io.lineal.core.log;

import java.util.ArrayDeque;

/** X6: bounds the bytes that have been sent to one receiver and not acknowledged. */
public final class SendWindow {
  private final long maxBytes;
  private final ArrayDeque<Sent> unacknowledged = new ArrayDeque<>();
  private long unacknowledgedBytes;

  private record Sent(long lastNumber, int byteCount) {}

  public SendWindow(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public boolean isOpen() {
    return unacknowledgedBytes < maxBytes;
  }

  public long getUnacknowledgedBytes() {
    return unacknowledgedBytes;
  }

  /** Counts a message that ends with the sequence or position {@code lastNumber}. */
  public void add(long lastNumber, int byteCount) {
    unacknowledged.add(new Sent(lastNumber, byteCount));
    unacknowledgedBytes += byteCount;
  }

  /** Returns the size of the messages that {@code number} acknowledges for the first time. */
  public long acknowledge(long number) {
    long previousBytes = unacknowledgedBytes;
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().lastNumber() <= number) {
      unacknowledgedBytes -= unacknowledged.removeFirst().byteCount();
    }
    return previousBytes - unacknowledgedBytes;
  }

  public void clear() {
    acknowledge(Long.MAX_VALUE);
  }
}

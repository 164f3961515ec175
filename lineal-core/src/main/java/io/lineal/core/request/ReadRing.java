package io.lineal.core.request;

import io.lineal.core.MemoryLimits;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.MutableRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The reads that wait for a fence check, in the order of their arrival, in reused objects. */
final class ReadRing {
  /** A ring that a burst has enlarged shrinks to this when it is empty, to stay in CPU caches. */
  private static final int MAX_IDLE_CAPACITY = 1024;

  private static final int INITIAL_CAPACITY = 16;

  /** Lets a closed connection be collected. */
  private static final Responder NO_RESPONDER = (_, _, _, _, _) -> {};

  private final SharedPool.Share share;
  private final long ownLimitBytes;
  private final long shardLimitBytes;
  private ParkedRead[] elements = createElements(new ParkedRead[0], INITIAL_CAPACITY);
  private int firstIndex;
  private int size;

  static final class ParkedRead {
    final MutableRead read = new MutableRead();
    Responder responder = NO_RESPONDER;

    /** The first round of fence checks that confirms the read. */
    long round;

    long startNanos;
  }

  ReadRing(SharedPool.Share share, MemoryLimits limits) {
    this.share = share;
    this.ownLimitBytes = limits.getReadCallBytes() / 2;
    this.shardLimitBytes = limits.getLeaderPool().getReadCallBytes() / 2;
  }

  /** O1: a read is charged like a {@link Call}, which also bounds the replies of one round. */
  boolean hasCapacity() {
    return share.hasRoom(ownLimitBytes, shardLimitBytes);
  }

  int getSize() {
    return size;
  }

  ParkedRead get(int index) {
    return elements[(firstIndex + index) & (elements.length - 1)];
  }

  void add(MutableRead read, Responder responder, long round, long startNanos) {
    if (size == elements.length) {
      ParkedRead[] ordered = new ParkedRead[size];
      Arrays.setAll(ordered, this::get);
      elements = createElements(ordered, 2 * size);
      firstIndex = 0;
    }
    ParkedRead parked = get(size++);
    parked.read.copyFrom(read);
    parked.responder = responder;
    parked.round = round;
    parked.startNanos = startNanos;
    share.add(Call.OVERHEAD_BYTES + read.getKeyLength());
  }

  /** The removed element keeps its read, but not its responder, until the next {@link #add}. */
  void removeFirst() {
    ParkedRead parked = get(0);
    parked.responder = NO_RESPONDER;
    share.add(-Call.OVERHEAD_BYTES - parked.read.getKeyLength());
    firstIndex = --size == 0 ? 0 : (firstIndex + 1) & (elements.length - 1);
    if (size == 0 && elements.length > MAX_IDLE_CAPACITY) {
      elements = Arrays.copyOf(elements, MAX_IDLE_CAPACITY);
    }
  }

  /** Removes and returns the reads whose deadline is at most {@code nowNanos}. */
  List<ParkedRead> removeExpired(long nowNanos) {
    List<ParkedRead> expired = new ArrayList<>();
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      ParkedRead parked = get(index);
      if (nowNanos - parked.read.getDeadlineNanos() < 0) {
        set(index, get(keptCount));
        set(keptCount++, parked);
      } else {
        expired.add(parked);
        share.add(-Call.OVERHEAD_BYTES - parked.read.getKeyLength());
        set(index, new ParkedRead());
      }
    }
    size = keptCount;
    return expired;
  }

  private void set(int index, ParkedRead parked) {
    elements[(firstIndex + index) & (elements.length - 1)] = parked;
  }

  private static ParkedRead[] createElements(ParkedRead[] existing, int capacity) {
    ParkedRead[] elements = Arrays.copyOf(existing, capacity);
    for (int index = existing.length; index < capacity; index++) {
      elements[index] = new ParkedRead();
    }
    return elements;
  }
}

package io.lineal.core.spi;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The durable queue topic of one partition at one site, with a single writer.
 *
 * <p>Entries have consecutive positions from 1. An entry is committed once a majority of its queue
 * nodes has fsynced it and all earlier entries. Every operation ends within a bounded time.
 */
public interface PartitionLog {
  int MAX_ENTRY_BYTES = 8 << 20;

  /**
   * F1: fences the previous writer, so that none of its later appends commits, fixes the end of the
   * log, and becomes the writer. Calls exactly one of the callbacks.
   *
   * @param firstNeededPosition if this position is trimmed, the call fails with {@link
   *     LogTrimmedException} and fences nobody
   */
  void open(long firstNeededPosition, Consumer<Writer> onOpened, Consumer<Exception> onFailure);

  /**
   * Returns true if this node has working connections to a majority of the log's queue nodes, so
   * that {@link #open} and appends can succeed. It needs no writer, and does not block. A log that
   * is stored in this process always returns true.
   */
  default boolean isMajorityReachable() {
    return true;
  }

  /**
   * H4: asks the queue for a number that grows whenever any writer appends. It fences nobody, and
   * calls back at most once: not if the queue does not answer.
   */
  default void probeTail(LongConsumer onTail) {}

  /** One epoch's access to the log. */
  interface Writer {
    /**
     * Returns a number that is exactly 1 greater than that of the previous writer; the first is 1.
     */
    long getEpoch();

    /** Returns the position of the last entry of earlier epochs, or 0 if there is none. */
    long getRecoveredPosition();

    /** Returns the lowest position that is not trimmed. */
    long getFirstPosition();

    /**
     * Returns true if the log is to be relocated to other queue nodes (Q1), or this epoch is full.
     */
    boolean needsNewEpoch();

    /** Returns the room on the queue nodes that a commit needs. Does not block. */
    default QueueSpace getSpace() {
      return QueueSpace.AVAILABLE;
    }

    /** Returns this log's share of the space on those queue nodes. Does not block. */
    default long getCapacityBytes() {
      return Long.MAX_VALUE;
    }

    /** Sets the receiver of this writer's events. Called once, before the first append. */
    void setListener(Listener listener);

    /**
     * Appends {@code entry} at the next position. Nobody modifies the array afterwards. The caller
     * keeps at most 8 entries and about 4 MiB, or one larger entry, uncommitted.
     */
    void append(byte[] entry);

    /**
     * Like {@link #append}, but may store {@code packedEntry}, which is the result of {@code
     * LogEntry.pack}. Reads return {@code entry} either way.
     */
    default void appendPacked(byte[] entry, byte[] packedEntry) {
      append(entry);
    }

    /**
     * Runs {@code onConfirmed} once it is proved that no later writer had finished opening at this
     * call, or else fails the writer. It adds no entry, and needs one that this writer has
     * committed.
     */
    void confirmEpoch(Runnable onConfirmed);

    /**
     * Runs {@code onNotFenced} once it is proved that no later writer had finished opening at this
     * call, or else fails the writer. It waits for no disk and no append, so it does not prove that
     * the log accepts entries. Callbacks run in the order of the calls, never inside one. It needs
     * an entry that this writer has appended, and {@code FormatLevel.CURRENT}.
     */
    default void checkFence(Runnable onNotFenced) {
      confirmEpoch(onNotFenced);
    }

    /**
     * Reads committed entries from {@code fromPosition}: at least one, none past {@code
     * toPosition}, and about {@code maxBytes} at most. Fails with {@link LogTrimmedException} if it
     * is trimmed.
     */
    void read(
        long fromPosition,
        long toPosition,
        int maxBytes,
        Consumer<List<byte[]>> onEntries,
        Consumer<Exception> onFailure);

    /**
     * Allows the log to discard entries below {@code position}. It may keep some. A fenced writer's
     * call has no effect, and trimming never lets a fenced writer append again (F7).
     */
    void trim(long position);

    /** Releases this writer. Uncommitted entries may or may not survive. No event follows. */
    void close();
  }

  /** The outcome of appends. */
  interface Listener {
    /**
     * Every entry up to {@code position} is committed. This proves that no later writer had
     * finished opening when the entry at {@code position} was passed to {@link Writer#append}.
     */
    void onCommitted(long position);

    /** C3: the writer is fenced or timed out. The outcome of its uncommitted entries is unknown. */
    void onFailed(Exception cause);
  }
}

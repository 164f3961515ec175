package io.lineal.frontend.redis;

import io.lineal.protocol.Key;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The commands of one connection that are in its window, and the limits on further ones. Confined
 * to the connection's event loop.
 */
final class RunningCommands {
  /** A write that waits for the window uses up its timeout, so this is large. */
  static final int WINDOW_SIZE = 1024;

  /** The reply to a read can be as large as a record. */
  private static final int MIN_READ_WINDOW_SIZE = 128;

  private static final int MAX_SMALL_REPLY_BYTES = 8 << 10;

  /** With this many keys in its running commands, a connection starts no further one. */
  private static final int MAX_KEY_COUNT = 8192;

  private static final int NO_SLOT = -1;

  private record Entry(long sequence, boolean write, int keyCount, int writtenSlot) {}

  private final Queue<Entry> entries = new ArrayDeque<>();
  private final Map<Integer, Long> lastWriteSequencesBySlot = new HashMap<>();
  private int readCount;
  private int keyCount;
  private int readWindowSize = MIN_READ_WINDOW_SIZE;
  private boolean hasWritten;

  void addCommand(long sequence, boolean write, List<Key> keys, boolean isRedirected) {
    int writtenSlot = write && !isRedirected ? keys.getFirst().getSlot() : NO_SLOT;
    entries.add(new Entry(sequence, write, keys.size(), writtenSlot));
    readCount += write ? 0 : 1;
    keyCount += keys.size();
    if (writtenSlot != NO_SLOT) {
      lastWriteSequencesBySlot.put(writtenSlot, sequence);
      hasWritten = true;
    }
  }

  /**
   * The reads of a pipeline with a write use up their timeout while they wait, so more of them run
   * at once for as long as their replies are small.
   */
  void handleReplySent(long sequence) {
    if (!entries.isEmpty() && entries.element().sequence() == sequence) {
      Entry entry = entries.remove();
      readCount -= entry.write() ? 0 : 1;
      keyCount -= entry.keyCount();
      if (hasWritten && !entry.write()) {
        readWindowSize = Math.min(readWindowSize + 1, WINDOW_SIZE);
      }
      if (entry.writtenSlot() != NO_SLOT) {
        lastWriteSequencesBySlot.remove(entry.writtenSlot(), sequence);
      }
    }
  }

  /** A refusal does not show the size of its record. */
  void recordReply(int byteCount, boolean isRefusal) {
    if (byteCount > MAX_SMALL_REPLY_BYTES || isRefusal) {
      readWindowSize = MIN_READ_WINDOW_SIZE;
    }
  }

  void endPipeline() {
    if (hasWritten) {
      hasWritten = false;
      readWindowSize = MIN_READ_WINDOW_SIZE;
    }
  }

  /** Returns true if a write has started since the connection was last idle. */
  boolean hasWritten() {
    return hasWritten;
  }

  /** Returns true if a write to {@code slot} may have run, and its reply is unsent. */
  boolean hasWriteToSlot(int slot) {
    return lastWriteSequencesBySlot.containsKey(slot);
  }

  boolean hasRoom() {
    return readCount < readWindowSize && keyCount < MAX_KEY_COUNT;
  }
}

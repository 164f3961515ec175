package io.lineal.queue.journal;

import io.lineal.core.spi.QueueSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The entries and fences of one queue node. They become durable in the order of the calls, and only
 * durable entries are readable.
 */
public interface EntryStore {
  /**
   * Queues a writer's entry. {@code payload} must not change until the result completes.
   *
   * @return null if the ledger is fenced
   */
  @Nullable CompletableFuture<@Nullable Void> addUnlessFenced(
      EntryAddress address, ByteBuffer payload) throws IOException;

  /** Stores an entry that recovery or repair read from another node, whatever the fence. */
  CompletableFuture<@Nullable Void> addCopy(EntryAddress address, ByteBuffer payload)
      throws IOException;

  /**
   * Fences a ledger and its predecessors for good. The result completes once the fence is durable
   * and every entry that was accepted before it is readable.
   */
  CompletableFuture<@Nullable Void> submitFence(long ledgerId) throws IOException;

  /**
   * Answers from memory, and never blocks. It sees every fence whose {@link #submitFence} has
   * returned, also in an earlier run.
   */
  FenceVerdict checkFence(long ledgerId, long round);

  /**
   * Returns an entry, or null if this node never stored it. Recovery counts null as a vote to end
   * the ledger, so a trimmed or corrupt entry is an exception instead (F5).
   */
  @Nullable ByteBuffer read(EntryAddress address) throws IOException;

  /** Returns the highest entry ID that is stored for {@code ledgerId}, or -1. */
  long getLastEntryId(long ledgerId);

  /**
   * Returns the highest address that is stored for {@code partition}. A fence counts as entry -1 of
   * its ledger, and an empty log has entry -1 of epoch 0.
   */
  EntryAddress getLastEntry(int partition);

  /** H4: returns a number that grows when the writer repeats an entry or checks its fence. */
  default long getRepeatCount(int partition) {
    return 0;
  }

  default QueueSpace getSpace() {
    return QueueSpace.AVAILABLE;
  }

  /** Returns about how many bytes the journal can hold before its space is low. */
  default long getCapacityBytes() {
    return Long.MAX_VALUE;
  }
}

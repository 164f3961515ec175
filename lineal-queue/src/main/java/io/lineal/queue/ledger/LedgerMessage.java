package io.lineal.queue.ledger;

import io.lineal.core.spi.QueueSpace;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.FenceVerdict;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What a connection to a queue node carries. A reply names its operation and its entry, so the
 * protocol tolerates replies that are late, repeated or out of order.
 */
public sealed interface LedgerMessage {
  /** The client's first message, which names the queue node that it expects. */
  record Hello(String clusterName, String siteName, UUID queueId, String nodeId)
      implements LedgerMessage {
    @Override
    public String toString() {
      return "queue node %s of site %s in cluster %s (queue ID %s)"
          .formatted(nodeId, siteName, clusterName, queueId);
    }
  }

  /**
   * The node's first message. Both sides close the connection unless {@code identity} is expected.
   *
   * @param diskIds Q5: by node ID, the node's own disk and the latest that it knows of the others
   */
  record Welcome(Hello identity, Map<String, Long> diskIds) implements LedgerMessage {
    long getDiskId(String nodeId) {
      return diskIds.getOrDefault(nodeId, 0L);
    }

    /** Returns true if this node knows of a later disk than the one that sent {@code other}. */
    boolean supersedes(Welcome other) {
      String nodeId = other.identity().nodeId();
      return getDiskId(nodeId) > other.getDiskId(nodeId);
    }
  }

  /** The node returns it. */
  record Ping() implements LedgerMessage {}

  /**
   * The node sends it after a request if a value has changed.
   *
   * @param capacityBytes what its journal can hold before its space is low
   */
  record SpaceReport(QueueSpace space, long capacityBytes) implements LedgerMessage {
    static final SpaceReport INITIAL = new SpaceReport(QueueSpace.AVAILABLE, Long.MAX_VALUE);
  }

  /** Stores an entry. A fence stops it unless {@code isRecovery}. The reply is an AddResult. */
  record Add(long operationId, StoredEntry entry, boolean isRecovery) implements LedgerMessage {}

  /** Fences a ledger and its predecessors. The reply is a Fenced or a Failure. */
  record Fence(long operationId, long ledgerId) implements LedgerMessage {}

  /**
   * Reads consecutive entries until one of the limits is reached. The reply is an Entries or a
   * Failure.
   *
   * @param isRecovery true to fence the ledger first, so that an absent entry stays absent
   */
  record Read(long operationId, EntryAddress first, int maxCount, int maxBytes, boolean isRecovery)
      implements LedgerMessage {}

  /** Asks for the node's last entry of a log, advanced by its repeats. The reply is a Tail. */
  record TailRequest(long operationId, int partition) implements LedgerMessage {}

  /**
   * Asks which of the ledgers are fenced. The reply is a FenceVerdicts. Sent only at {@code
   * FormatLevel.CURRENT}, on a connection that has only checks and pings.
   */
  record CheckFences(long round, long[] ledgerIds) implements LedgerMessage {}

  /** A node's answer to a request of the operation {@code operationId}. */
  sealed interface Reply extends LedgerMessage {
    long operationId();
  }

  enum AddStatus {
    DURABLE,
    FENCED,
    FAILED
  }

  record AddResult(long operationId, long entryId, AddStatus status) implements Reply {}

  /** The fence is durable. The node's last entry carries {@code committedEntryId}. */
  record Fenced(long operationId, long committedEntryId) implements Reply {}

  /** An empty {@code entries} means that the node has never stored {@code firstEntryId}. */
  record Entries(long operationId, long firstEntryId, List<StoredEntry> entries) implements Reply {}

  record Tail(long operationId, EntryAddress lastEntry) implements Reply {}

  /** {@code operationId} is the round of the request. The two arrays have the same length. */
  record FenceVerdicts(long operationId, long[] ledgerIds, FenceVerdict[] verdicts)
      implements Reply {}

  /** The node could not read {@code entryId}, or could not fence if that is {@link #NO_ENTRY}. */
  record Failure(long operationId, long entryId, String cause) implements Reply {
    static final long NO_ENTRY = -1;
  }
}

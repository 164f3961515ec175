package io.lineal.core.spi;

import java.util.List;

/**
 * Carries messages between the replicas of one partition, at all sites. Nodes have cluster-wide
 * IDs.
 *
 * <p>A message arrives whole and at most once. It may be lost or delayed without limit. Messages on
 * one lane to one node normally arrive in order; the core relies on that for speed only.
 */
public interface Transport {
  int MAX_MESSAGE_BYTES = 16 << 20;

  /**
   * The size at which a message or log entry of catch-up work ends. With its last item it normally
   * stays under 256 KiB. ZGC puts larger arrays in 32 MiB pages, and committing one of those can
   * stop the process for longer than the suspicion timeout (journal/catch-up-pacing.md).
   */
  int CATCH_UP_MESSAGE_BYTES = 128 << 10;

  /** Lanes use separate connections, so that the backlog of one does not delay another. */
  enum Lane {
    /** Includes the messages whose delay counts as a failure: pings, statuses and keep-alives. */
    CONTROL,
    /** Forwarded requests and their replies, which queue under overload. */
    CALL,
    /** Forwarded requests and replies with large records, which would delay the small ones. */
    LARGE_CALL,
    STREAM,
    COPY
  }

  /** Sends {@code message}, which neither side modifies afterwards, or drops it. */
  void send(int node, Lane lane, byte[] message);

  /** O1: returns false while so much is unsent that more load should be refused, not dropped. */
  boolean hasCapacity(int node, Lane lane);

  /**
   * Returns the nodes that should hold this partition at {@code site}, preferred leader first. A
   * site that is unknown or removed has none.
   */
  List<Integer> getReplicaNodes(int site);

  /**
   * F12: returns true if the placement or the configuration lists {@code site}, even if it has not
   * been added or its nodes are unknown.
   */
  default boolean isSiteListed(int site) {
    return !getReplicaNodes(site).isEmpty();
  }

  /**
   * H4: returns the time since another node of this site last announced that it leads this
   * partition. Announcements come from a thread that the load of the replicas does not delay.
   */
  long getLeaderSilenceNanos();

  /**
   * H5: returns true if a cut within the site separates this node from the partition's leader, and
   * this node's side is to lead.
   */
  default boolean shouldReplaceLeader() {
    return false;
  }

  /** H5: returns true if this node is to stay the leader during a cut, even without requests. */
  default boolean shouldKeepLeadership() {
    return false;
  }

  /** H7: returns true if {@code node} of this site has announced that it is slow. */
  default boolean isNodeSlow(int node) {
    return false;
  }
}

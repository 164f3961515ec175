package io.lineal.core;

import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadResult;
import io.lineal.core.message.ClockReading;
import io.lineal.core.message.Message;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.Request;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import java.util.function.Consumer;

/**
 * One replica of one partition, as a storage node or the simulator drives it. Not thread-safe:
 * every call is made on the thread of its {@link io.lineal.core.spi.Scheduler}.
 *
 * <p>An exception from any call or scheduled task means a broken invariant, such as a gap in its
 * site's sequences. The caller must stop the replica.
 */
public interface Replica {
  /**
   * Starts the replica.
   *
   * @param onRoutingChange runs when {@link ReplicaStatus#leader}, {@link ReplicaStatus#readable}
   *     or {@link ReplicaStatus#healthy} changes
   */
  void start(Runnable onRoutingChange);

  /**
   * U3: passes the replica's format level to {@code listener} now, and a raised one before the
   * replica stores anything at that level.
   */
  void setFormatLevelListener(Consumer<FormatLevel> listener);

  /** Serves a validated request for a key of this partition. */
  void handleRequest(Request request, Responder responder);

  /** Like {@link #handleRequest}, but allocates nothing if the cache can answer. */
  void handleRead(MutableRead read, Responder responder);

  /**
   * Ends the replica's part in its shard's timer, heartbeats and memory. Also after an exception.
   */
  void discard();

  /** Refuses all unanswered reads of clients, because the caller is discarding this replica. */
  void abortReads();

  /**
   * Scans this replica at level {@code ANY}. Returns {@link Status#OK}, or a refusal with no page.
   *
   * @param hidesExpired true to return expired records as absent (E2), false for them as stored
   */
  Status handleScan(
      ScanPosition from, int maxBytes, boolean hidesExpired, Consumer<ScanPage> onPage);

  /**
   * L2: stores rows of a bulk load at every replica of every site. Returns {@link Status#OK}, or a
   * refusal with no result.
   */
  Status handleLoad(LoadBatch batch, Consumer<LoadResult> onResult);

  /** Serves one page of the change feed. Only a readable leader does. */
  void handlePull(FeedSource.Pull pull);

  /**
   * Takes a message that the replica on {@code node} sent, and that {@link
   * io.lineal.core.message.MessageValidator} has accepted.
   *
   * @param returnPath sends to the process that sent the message, even if another has replaced it
   *     as {@code node}
   */
  void handleMessage(int node, Message message, Consumer<byte[]> returnPath);

  /** Hints that the process of {@code node} has exited, which shortens failure detection. */
  void handleDisconnect(int node);

  /** Acts on {@code command} if it applies. The caller repeats it until the status shows it. */
  void handleCommand(SiteCommand command);

  ReplicaStatus getStatus();

  /** Returns the position of the last applied entry. */
  long getPosition();

  /**
   * N2: returns true if the replica has a checkpoint that is not older than its last copy from its
   * leader. The log may no longer reach back to an older one.
   */
  boolean hasUsableCheckpoint();

  /**
   * F9: returns the ID of the cluster, or 0 if it is not known yet. A readable replica knows it.
   */
  long getClusterId();

  ClockReading readClocks();

  /**
   * Hands leadership to a current standby, if it has both, then stops, tries to checkpoint within a
   * timeout, and runs {@code onStopped}.
   */
  void stop(Runnable onStopped);
}

package io.lineal.frontend;

import io.lineal.client.RefusedException;
import io.lineal.config.Placement;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.status.NodeStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the front ends need from the storage node that hosts them. Thread-safe and non-blocking. */
public interface NodeView {
  /** Returns true if the node has caught up and should receive traffic. */
  boolean isReady();

  /** Returns true if an earlier process has run this node, on any data directory. */
  boolean hasRestarted();

  /** Returns the level of the requests to send, or null while a node on an empty disk lacks it. */
  @Nullable FormatLevel findFormatLevel();

  /** Throws a transient {@link RefusedException} while the level is unknown. */
  default boolean isCurrentFormat() {
    FormatLevel level = findFormatLevel();
    if (level == null) {
      throw new RefusedException(
          Status.UNREACHABLE, "this node is starting, and does not know the format level yet");
    }
    return level == FormatLevel.CURRENT;
  }

  /** Returns the current members and replicas of all sites. */
  Placement getPlacement();

  /**
   * Returns the node that currently leads {@code partition} at this site, or -1 if none is known.
   */
  int getLeader(int partition);

  /** Returns true if {@code node}, of this site, is this node or is connected to it. */
  boolean isReachable(int node);

  /** Notes that a client on another host reaches this node. */
  void recordClientInput();

  /** Collects the state of this node's replicas from their threads. */
  CompletableFuture<NodeStatus> collectStatus();

  /** Returns the time by which records expire, which a wrong wall clock does not change. */
  long getExpiryMillis();

  ReplicaLatencies getLatencies();

  RequestDiagnostics getDiagnostics();

  /**
   * Passes a read to this node's replica, on its thread. If the node has no replica of the key's
   * partition, the reply is {@code NOT_LEADER}.
   */
  void submitRead(ReadRequest request, Responder responder);
}

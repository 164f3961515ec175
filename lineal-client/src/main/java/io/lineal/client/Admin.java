package io.lineal.client;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.admin.AdminCommand;
import io.lineal.protocol.wire.Topology;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Diagnostics of the storage nodes of a client's site. Calls use the client's default timeout. */
public interface Admin {
  /** Returns the most recent view that any node of the site has sent. */
  Topology getTopology();

  int getPartitionCount();

  /** Returns the IDs of the site's storage nodes. */
  List<Integer> getNodeIds();

  String getNodeName(int nodeId);

  /** Returns the ID of the node that leads {@code partition}, or -1 if none is known. */
  int getLeader(int partition);

  /** Returns the IDs of the nodes that have a replica of {@code partition}, the leader included. */
  List<Integer> getReplicas(int partition);

  /** Returns a node's status as a JSON document. */
  CompletableFuture<String> getNodeStatusAsync(int nodeId);

  /** Runs an admin command at one node, and returns its result as a JSON document. */
  CompletableFuture<String> runCommandAsync(int nodeId, List<String> words);

  default CompletableFuture<String> runCommandAsync(int nodeId, AdminCommand command) {
    return runCommandAsync(nodeId, command.toWords());
  }

  /** Asks a partition's leader for one page of its feed. {@link ChangeFeed} is built on this. */
  CompletableFuture<ChangePage> pullChangesAsync(PullRequest request);

  /**
   * Sends an encoded batch of a bulk load to a partition's leader, and returns the encoded result.
   * It needs all three rights.
   */
  CompletableFuture<byte[]> loadRowsAsync(int partition, byte[] batch);

  /**
   * For a node's steps of a write with aliases: sends {@code write} with its own ID and deadline,
   * which is on this process's {@link io.lineal.protocol.DeadlineClock}.
   */
  CompletableFuture<WriteResult> relayWriteAsync(WriteRequest write, Duration timeout);

  /** Reads {@code key} from one node's replica, at the {@code ANY} level. */
  CompletableFuture<VersionedRecord> getFromNodeAsync(int nodeId, Key key);

  /**
   * Scans one node's replica of the partition that contains {@code position}, tombstones included.
   * The scan ends at the end of that partition.
   */
  CompletableFuture<RecordPage> scanNodeAsync(int nodeId, ScanPosition position, int limit);

  /**
   * Like {@link #scanNodeAsync}, but each entry holds the encoded {@link
   * io.lineal.protocol.RecordDigest} of its record.
   */
  CompletableFuture<ScanPage> scanDigestsAsync(int nodeId, ScanPosition position);

  /**
   * Deletes one node's replica of {@code partition}, which the node then copies from the site's
   * leader. The node refuses unless another one can lead. It needs the admin right.
   */
  CompletableFuture<?> rebuildReplicaAsync(int nodeId, int partition);
}

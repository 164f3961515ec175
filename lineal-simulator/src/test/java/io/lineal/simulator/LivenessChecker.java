package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lineal.core.format.LogEntry;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Checks that a cluster recovers once its faults have ended. */
final class LivenessChecker {
  private static final long RECOVERY_TIMEOUT = 60 * SECOND;
  private static final long WRITE_TIMEOUT = 5 * SECOND;

  // The core's deliberate waits: before it hands over to a node that failed to lead, and before it
  // completes a checkpoint of a partition with few writes (an interval, then a paced flush).
  private static final long FAILED_HANDOVER_PENALTY = 60 * SECOND;
  private static final long MAX_CHECKPOINT_DELAY = 240 * SECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final Client client;

  LivenessChecker(Cluster cluster, Client client) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.client = client;
  }

  /**
   * X4: the other sites' leaders have equal cursors, and their replicas have every write that any
   * of them committed. Their records may still differ, because a copy (S6) of the isolated site's
   * write is not relayed.
   */
  void checkConvergenceWithout(int isolatedSite) {
    List<Node> nodes = cluster.nodes.stream().filter(node -> node.site != isolatedSite).toList();
    waitUntil(
        "no convergence without a site",
        RECOVERY_TIMEOUT,
        () ->
            hasLeaders()
                && nodes.stream()
                        .filter(Node::isLeader)
                        .map(node -> node.getStatus().cursor())
                        .distinct()
                        .count()
                    == 1
                && nodes.stream().allMatch(node -> hasCommittedVersions(node, isolatedSite)));
  }

  void checkConvergence() {
    waitUntil(
        "no convergence",
        RECOVERY_TIMEOUT,
        () ->
            hasLeaders()
                && cluster.nodes.stream().allMatch(node -> node.getStatus().readable())
                && areReplicasIdentical()
                && hasCommittedVersions(cluster.nodes.getFirst(), /* exceptSite= */ -1));
  }

  void checkKeysWritable() {
    List<Key> remainingKeys = new ArrayList<>(cluster.timelines.getKeys());
    long endNanos = environment.loop.getNanos() + RECOVERY_TIMEOUT;
    while (!remainingKeys.isEmpty()) {
      if (environment.loop.getNanos() > endNanos) {
        throw new Violation("not writable", "%s%n%s", remainingKeys, describeNodes());
      }
      List<Key> keys = List.copyOf(remainingKeys);
      List<Client.Call> calls = keys.stream().map(this::writeFromAnySite).toList();
      environment.loop.runUntil(() -> calls.stream().allMatch(Client.Call::isDone), WRITE_TIMEOUT);
      for (int index = 0; index < keys.size(); index++) {
        Reply reply = calls.get(index).getFinalReply();
        if (reply != null && reply.status() == Status.OK) {
          remainingKeys.remove(keys.get(index));
        }
      }
    }
  }

  /** S5: after its first entry, the changes that a log keeps fit in the retention. */
  void checkLogsTrimmed() {
    long retentionBytes = cluster.configuration.retentionBytes();
    waitUntil(
        "log not trimmed",
        MAX_CHECKPOINT_DELAY + RECOVERY_TIMEOUT,
        () ->
            IntStream.range(0, cluster.getSiteCount())
                .allMatch(site -> computeRetainedBytes(site) <= retentionBytes));
  }

  void checkPreferredLeaders() {
    waitUntil(
        "preferred node does not lead",
        FAILED_HANDOVER_PENALTY + RECOVERY_TIMEOUT,
        () ->
            cluster.nodes.stream()
                .allMatch(
                    node ->
                        node.isLeader() == (node.id == cluster.getNodeIds(node.site).getFirst())));
  }

  private long computeRetainedBytes(int site) {
    return cluster.getLog(site).getRetainedEntries().stream()
        .skip(1)
        .mapToLong(entry -> entry.length - LogEntry.parse(entry).changesOffset())
        .sum();
  }

  private Client.Call writeFromAnySite(Key key) {
    byte[] name = "final".getBytes(UTF_8);
    WriteRequest request =
        new WriteRequest(
            0,
            key,
            environment.loop.getNanos() + WRITE_TIMEOUT,
            environment.random.nextLong(),
            Operation.UPDATE,
            new FieldsBuilder().set(name, name).build(),
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1 + environment.random.nextInt(cluster.getSiteCount()),
            WriteRequest.AUTOMATIC_MASTER);
    int site = environment.random.nextInt(cluster.getSiteCount());
    return client.write(site, cluster.timelines.registerWrite(request));
  }

  private boolean hasLeaders() {
    return cluster.nodes.stream().allMatch(Node::isRunning)
        && IntStream.range(0, cluster.getSiteCount())
            .allMatch(site -> cluster.getNodes(site).stream().filter(Node::isLeader).count() == 1);
  }

  private boolean areReplicasIdentical() {
    List<Node> nodes = cluster.nodes;
    for (Key key : cluster.timelines.getKeys()) {
      byte[] expected = nodes.getFirst().getDisk().getValue(key);
      if (!nodes.stream().allMatch(node -> Arrays.equals(node.getDisk().getValue(key), expected))) {
        return false;
      }
    }
    return true;
  }

  /** Returns true if {@code node} has every version that a site other than the given committed. */
  private boolean hasCommittedVersions(Node node, int exceptSite) {
    for (Key key : cluster.timelines.getKeys()) {
      byte[] record = node.getDisk().getValue(key);
      long stored = record == null ? 0 : RecordFormat.getVersion(record, 0);
      for (long number = stored; number < cluster.timelines.getLatest(key).number(); number++) {
        if (cluster.timelines.getVersion(key, number).masterSite() != exceptSite) {
          return false;
        }
      }
    }
    return true;
  }

  private void waitUntil(String property, long timeoutNanos, BooleanSupplier condition) {
    if (!environment.loop.runUntil(condition, timeoutNanos)) {
      throw new Violation(property, "after %d s%n%s", timeoutNanos / SECOND, describeNodes());
    }
  }

  private String describeNodes() {
    return cluster.nodes.stream().map(node -> node + " " + node.getStatus()).collect(joining("\n"));
  }
}

package io.lineal.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** The fixture of the socket tests: two nodes and two partitions, both led by the first node. */
abstract class ScriptedSite {
  static final Key KEY = Key.of("user:1");
  static final Write UPDATE = Write.update(Map.of("name", "Ada"));

  final long creationNanos = System.nanoTime();
  final ScriptedNode leader = new ScriptedNode(0);
  final ScriptedNode standby = new ScriptedNode(1);
  final LinealClient client;

  ScriptedSite() {
    leader.publishTopology(createTopology(0, 1));
    standby.publishTopology(createTopology(0, 1));
    client = createBuilder().connect();
  }

  @AfterEach
  final void closeAll() {
    client.close();
    leader.close();
    standby.close();
  }

  final ClientBuilder createBuilder() {
    return LinealClient.builder().seeds(List.of(leader.getAddress())).timeout(Limits.MAX_TIMEOUT);
  }

  final Topology createTopology(int leaderNode, long epoch) {
    return createTopology(ScriptedNode.CLUSTER_ID, leaderNode, epoch);
  }

  final Topology createTopology(long clusterId, int leaderNode, long epoch) {
    Topology.Partition partition =
        new Topology.Partition(
            List.of(
                new Topology.Replica(0, 0, leaderNode == 0, epoch, true),
                new Topology.Replica(1, 1, leaderNode == 1, epoch, true)));
    return new Topology(
        clusterId,
        List.of("west", "east"),
        0,
        List.of(leader.describeNode(), standby.describeNode()),
        List.of(partition, partition));
  }

  /** Makes one round trip to the leader, after which it has received everything sent earlier. */
  final void awaitRoundTrip() throws InterruptedException {
    CompletableFuture<VersionedRecord> read = client.getAsync(KEY, ReadOptions.MONOTONIC);
    ScriptedNode.Attempt attempt = leader.takeAttempt();
    assertThat(attempt.getRead().key()).isEqualTo(KEY);
    attempt.reply(Status.OK, 0);
    read.join();
  }

  static <E extends Throwable> E awaitFailure(CompletableFuture<?> future, Class<E> type) {
    Throwable failure = future.handle((result, cause) -> cause).orTimeout(20, SECONDS).join();
    assertThat(failure).isInstanceOf(type);
    return type.cast(failure);
  }

  static void assertRefused(CompletableFuture<?> future, Status expected) {
    assertThat(awaitFailure(future, RefusedException.class).getStatus()).isEqualTo(expected);
  }
}

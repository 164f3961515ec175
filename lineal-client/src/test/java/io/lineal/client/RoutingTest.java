package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.protocol.Status;
import io.lineal.protocol.wire.Topology;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

final class RoutingTest extends ScriptedSite {
  @Test
  void readFollowsFailoverFromFrozenLeader() throws Exception {
    CompletableFuture<VersionedRecord> read = client.getAsync(KEY, ReadOptions.MONOTONIC);
    leader.takeAttempt();
    leader.freeze();
    standby.publishTopology(createTopology(1, 2));
    standby.takeAttempt().reply(Status.OK, 7);
    assertThat(read.join().getVersion()).isEqualTo(7);
  }

  @Test
  void readIsRefusedOnlyWhileLeaderHasBacklog() throws Exception {
    ReadOptions options = ReadOptions.MONOTONIC.withTimeout(Duration.ofSeconds(10));
    CompletableFuture<VersionedRecord> admitted = client.getAsync(KEY, options);
    ScriptedNode.Attempt attempt = leader.takeAttempt();
    leader.setHandler(next -> next.reply(Status.OK, 2));
    leader.holdPongs();
    await()
        .untilAsserted(
            () -> assertRefused(client.getAsync(KEY, ReadOptions.MONOTONIC), Status.OVERLOADED));

    leader.releasePongs();
    attempt.reply(Status.OK, 1);
    assertThat(admitted.join().getVersion()).isEqualTo(1);
    await()
        .ignoreExceptions()
        .until(() -> client.get(KEY, ReadOptions.MONOTONIC).getVersion() == 2);
  }

  @Test
  void anyReadGoesToStandbyWhileLeaderHasBacklog() throws Exception {
    ReadOptions options = ReadOptions.MONOTONIC.withTimeout(Duration.ofSeconds(10));
    CompletableFuture<VersionedRecord> admitted = client.getAsync(KEY, options);
    ScriptedNode.Attempt attempt = leader.takeAttempt();
    leader.setHandler(next -> next.reply(Status.OK, 2));
    standby.setHandler(next -> next.reply(Status.OK, 3));
    leader.holdPongs();
    await()
        .untilAsserted(
            () -> assertRefused(client.getAsync(KEY, ReadOptions.MONOTONIC), Status.OVERLOADED));

    await().until(() -> client.get(KEY, ReadOptions.ANY).getVersion() == 3);

    leader.releasePongs();
    attempt.reply(Status.OK, 1);
    assertThat(admitted.join().getVersion()).isEqualTo(1);
    await().until(() -> client.get(KEY, ReadOptions.ANY).getVersion() == 2);
  }

  @Test
  void onlyConnectionThatAwaitsReplyIsPingedFrequently() throws Exception {
    CompletableFuture<VersionedRecord> read = client.getAsync(KEY, ReadOptions.MONOTONIC);
    ScriptedNode.Attempt attempt = leader.takeAttempt();

    await().until(() -> leader.getPingCount() >= 20);

    // The standby has two connections, one for its topology and one to its shard.
    long standbyPingCount = standby.getPingCount();
    long elapsedSeconds = Duration.ofNanos(System.nanoTime() - creationNanos).toSeconds();
    assertThat(standbyPingCount).isLessThanOrEqualTo(2 * elapsedSeconds);
    attempt.reply(Status.OK, 1);
    assertThat(read.join().getVersion()).isEqualTo(1);
  }

  @Test
  void viewWithLowerEpochDoesNotChangeLeader() {
    standby.publishTopology(createTopology(1, 5));
    await().until(() -> client.getAdmin().getLeader(0) == 1);
    Topology staleView = createTopology(0, 4);
    leader.publishTopology(staleView);
    await().until(() -> client.getAdmin().getTopology().equals(staleView));
    standby.setHandler(attempt -> attempt.reply(Status.OK, 3));
    assertThat(client.get("user:1").getVersion()).isEqualTo(3);
    leader.assertNoAttempt();
  }

  @Test
  void topologyOfAClosedConnectionIsReplaced() {
    Topology currentView = createTopology(1, 5);
    standby.publishTopology(currentView);
    await().until(() -> client.getAdmin().getTopology().equals(currentView));
    Topology staleView = createTopology(0, 4);
    leader.publishTopology(staleView);
    await().until(() -> client.getAdmin().getTopology().equals(staleView));

    leader.close();
    await().until(() -> client.getAdmin().getTopology().equals(currentView));
  }

  @Test
  void anyReadFallsBackToStandbyWhenLeaderIsSilent() throws Exception {
    awaitRoundTrip();
    leader.freeze();
    standby.setHandler(attempt -> attempt.reply(Status.OK, 2));
    assertThat(client.get(KEY, ReadOptions.ANY).getVersion()).isEqualTo(2);
  }

  @Test
  void onlyAnyReadFallsBackToStandbyWhenLeaderIsDown() {
    leader.close();
    standby.setHandler(attempt -> attempt.reply(Status.OK, 2));
    assertThat(client.get(KEY, ReadOptions.ANY).getVersion()).isEqualTo(2);
    assertRefused(
        client.getAsync(KEY, ReadOptions.MONOTONIC.withTimeout(Duration.ofMillis(100))),
        Status.DEADLINE_EXCEEDED);
  }

  @Test
  void anyReadTriesStandbyAfterNotLeader() {
    leader.setHandler(attempt -> attempt.reply(Status.NOT_LEADER));
    standby.setHandler(attempt -> attempt.reply(Status.OK, 2));
    assertThat(client.get(KEY, ReadOptions.ANY).getVersion()).isEqualTo(2);
  }

  @Test
  void readFromNodeUsesOnlyThatNode() throws Exception {
    CompletableFuture<VersionedRecord> read = client.getAdmin().getFromNodeAsync(1, KEY);
    standby.takeAttempt().reply(Status.NOT_LEADER);
    assertRefused(read, Status.NOT_LEADER);
    leader.assertNoAttempt();
  }

  @Test
  void replyWithoutRecordClosesConnectionAndReadIsRetried() throws Exception {
    CompletableFuture<VersionedRecord> read = client.getAsync(KEY, ReadOptions.MONOTONIC);
    leader.takeAttempt().reply(Status.OK);
    leader.takeAttempt().reply(Status.OK, 5);
    assertThat(read.join().getVersion()).isEqualTo(5);
  }

  @Test
  void returnsToItsSeedOnceEveryListedNodeIsGone() throws Throwable {
    assertReturnsToSeedAfter(
        () -> {
          leader.close();
          standby.close();
        });
  }

  @Test
  void returnsToItsSeedOnceEveryListedNodeIsRetired() throws Throwable {
    assertReturnsToSeedAfter(this::retireNodes);
  }

  private void assertReturnsToSeedAfter(Executable fault) throws Throwable {
    try (ScriptedNode seed = new ScriptedNode(0)) {
      seed.publishTopology(createTopology(0, 1));
      try (LinealClient running = LinealClient.connect(seed.getAddress())) {
        await().until(() -> seed.countSubscribers() == 0);
        fault.execute();

        seed.setHandler(attempt -> attempt.reply(Status.OK, 4));
        seed.publishTopology(createSingleNodeTopology(0, seed.getAddress()));

        await()
            .ignoreExceptions()
            .until(() -> running.get(KEY, ReadOptions.MONOTONIC).getVersion() == 4);
      }
    }
  }

  /** Only a new connection resolves the node's name again, which may lead to its replacement. */
  @Test
  void reconnectsToTheAddressOfARetiredNode() {
    await().until(() -> leader.countSubscribers() == 1);
    int initialCount = leader.getSubscriptionCount();
    retireNodes();

    await().until(() -> leader.getSubscriptionCount() > initialCount);
  }

  /** A retired site still has leaders, and their epochs can exceed those of its replacement. */
  private void retireNodes() {
    Topology serving = createTopology(0, 1);
    Topology.Partition partition =
        new Topology.Partition(List.of(new Topology.Replica(0, 0, true, 9, false)));
    for (ScriptedNode node : List.of(leader, standby)) {
      node.setHandler(attempt -> attempt.reply(Status.NOT_LEADER, 0));
      node.publishTopology(
          new Topology(
              serving.clusterId(),
              serving.siteNames(),
              0,
              serving.nodes(),
              List.of(partition, partition)));
    }
  }

  @Test
  void sendsNothingToAnotherNodeAtAListedAddress() {
    standby.setHandler(attempt -> attempt.reply(Status.OK, 2));
    try (ScriptedNode seed = new ScriptedNode(2)) {
      seed.publishTopology(createSingleNodeTopology(0, standby.getAddress()));
      standby.publishTopology(createSingleNodeTopology(0, standby.getAddress()));
      try (LinealClient misled =
          LinealClient.builder()
              .seeds(List.of(seed.getAddress()))
              .timeout(Duration.ofSeconds(1))
              .connect()) {
        assertRefused(misled.getAsync(KEY, ReadOptions.ANY), Status.DEADLINE_EXCEEDED);
        assertRefused(misled.getAdmin().getFromNodeAsync(0, KEY), Status.DEADLINE_EXCEEDED);
      }
    }
  }

  private static Topology createSingleNodeTopology(int node, String address) {
    Topology.Partition partition =
        new Topology.Partition(List.of(new Topology.Replica(node, 0, true, 2, true)));
    return new Topology(
        ScriptedNode.CLUSTER_ID,
        List.of("west", "east"),
        0,
        List.of(new Topology.Node(node, "moved", address, "", "")),
        List.of(partition, partition));
  }

  @Test
  void connectFailureNamesSeed() {
    String address = standby.getAddress();
    standby.freeze();
    ClientBuilder builder =
        LinealClient.builder().seeds(List.of(address)).connectTimeout(Duration.ofMillis(200));
    assertThatThrownBy(builder::connect)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(address);
  }

  @Test
  void seedWithoutPortIsRejected() {
    assertThatThrownBy(() -> LinealClient.connect("localhost"))
        .hasMessage("address is 'localhost'; expected host:port");
  }
}

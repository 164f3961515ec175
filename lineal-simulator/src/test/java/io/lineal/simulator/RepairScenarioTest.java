package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Records are damaged on the disks of stopped nodes. Every answer is checked as usual. */
class RepairScenarioTest extends ScriptedScenario {
  RepairScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "name"));
    awaitVersion(update(0, OTHER_KEY, "name"));
    environment.loop.runFor(300 * SECOND); // After a checkpoint, no replay restores the records.
  }

  @Test
  void replicasOfOneSiteRepairEachOther() {
    var _ = cluster.network.isolateSite(0);
    damageRecord(cluster.getNodes(0).subList(0, 1), KEY);
    damageRecord(cluster.getNodes(0).subList(1, 2), OTHER_KEY);
    confirmSiteZero();

    assertThat(awaitVersion(update(0, KEY, "name"))).isEqualTo(2);
    assertThat(awaitVersion(update(0, OTHER_KEY, "name"))).isEqualTo(2);
    assertThat(awaitVersion(readAny(0, KEY))).isPositive();
  }

  @Test
  void masterRepairsItsRecordFromAnotherSite() {
    damageRecord(cluster.getNodes(0), KEY);

    assertThat(awaitVersion(update(0, KEY, "other name"))).isEqualTo(2);

    liveness.checkConvergence();
  }

  @Test
  void recordIsRepairedWhileItsMasterKeepsWritingIt() {
    damageRecord(cluster.getNodes(1), KEY);
    Client.Call read = readAny(1, KEY);
    // The client retries at random times, up to its deadline, so these reads bound the repair.
    List<Status> statuses = new ArrayList<>();
    for (int count = 0; count < 800; count++) {
      ReadRequest probe =
          new ReadRequest(0, KEY, environment.loop.getNanos() + TIMEOUT, ReadLevel.ANY, 0);
      cluster.replyChecker.submitRead(
          cluster.selectLeader(1), probe, reply -> statuses.add(reply.status()));
      submitUpdate(0, KEY, _ -> {});
      environment.loop.runFor(5 * MILLISECOND);
    }

    assertThat(statuses).contains(Status.OK);
    assertThat(awaitVersion(read)).isPositive();
    liveness.checkConvergence();
  }

  @Test
  void recordWithoutIntactReplicaFailsAloneUntilOneIsReachable() {
    Runnable heal = cluster.network.isolateSite(0);
    damageRecord(cluster.getNodes(0), KEY);
    confirmSiteZero();
    Client.Call read = readAny(0, KEY);
    environment.loop.runFor(5 * SECOND);

    assertThat(read.isDone()).isFalse();
    assertThat(cluster.selectLeader(0).getStatus().problem()).contains("1 records are damaged");
    assertThat(awaitVersion(update(0, OTHER_KEY, "name"))).isEqualTo(2);

    heal.run();
    assertThat(awaitVersion(read)).isEqualTo(1);
  }

  @Test
  void damageBeyondTheConcurrentRepairsIsRepairedWithoutAnotherRead() {
    List<Key> keys = IntStream.range(0, 1100).mapToObj(index -> Key.of("user" + index)).toList();
    keys.forEach(key -> submitUpdate(0, key, _ -> {}));
    environment.loop.runFor(2 * SECOND);
    Node standby = cluster.getNodes(0).getLast();
    keys.forEach(standby.getDisk()::damageRecord);
    // No restart or failover may follow, because the simulator reads every key after one.
    Runnable heal = cluster.network.cutLinks((_, to) -> to == standby, false);

    // The store reports each record once, as it does when it cleans their segment.
    standby.run(_ -> keys.forEach(key -> standby.getStore().load(key, () -> {})));
    environment.loop.runFor(50 * MILLISECOND);
    heal.run();
    environment.loop.runFor(10 * SECOND);

    assertThat(keys)
        .noneMatch(
            key -> RecordFormat.isDamaged(requireNonNull(standby.getDisk().getValue(key)), 0));
  }

  /** F11: all replicas of the site have restarted during its cut. */
  private void confirmSiteZero() {
    for (Node node : cluster.getNodes(0)) {
      node.run(replica -> replica.handleCommand(new SiteCommand.Confirm()));
    }
  }

  private static void damageRecord(List<Node> nodes, Key key) {
    for (Node node : nodes) {
      node.crash();
      node.getDisk().damageRecord(key);
      node.start();
    }
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.Transport;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted races. The property checks run throughout. */
@ParameterizedClass(name = "importsByValue={0}")
@ValueSource(booleans = {false, true})
class ScenarioTest extends ScriptedScenario {
  ScenarioTest(boolean importsByValue) {
    super(importsByValue, /* retentionBytes= */ 1000);
  }

  @BeforeEach
  void insertRecordAtSiteZero() {
    liveness.checkConvergence();
    assertThat(awaitVersion(update(0, KEY, "name"))).isEqualTo(1);
    liveness.checkConvergence();
  }

  @Test
  void writesThatRaceWithMoveGetDistinctVersions() {
    Client.Call move = write(0, KEY, Operation.MOVE, Bytes.EMPTY, /* masterSite= */ 1);
    environment.loop.runFor(MILLISECOND / 2);
    List<Client.Call> calls =
        List.of(move, update(0, KEY, "a"), update(1, KEY, "b"), update(2, KEY, "c"));

    assertThat(calls).map(this::awaitVersion).containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).masterSite()).isEqualTo(1);
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsOnlyKeys("name", "a", "b", "c");
  }

  @Test
  void writeReachesAllSitesIfItsLeaderCrashesBetweenCommitAndPublication() {
    Node leader = cluster.selectLeader(0);
    cluster.network.cutLinks((source, _) -> source == leader, /* buffersMessages= */ false);
    assertThat(awaitVersion(update(0, KEY, "password"))).isEqualTo(2);
    leader.crash();
    assertThat(awaitVersion(readAny(1, KEY))).isEqualTo(1);

    environment.loop.runFor(2 * SECOND);

    assertThat(List.of(0, 1, 2)).map(site -> awaitVersion(readAny(site, KEY))).containsOnly(2L);
  }

  @Test
  void isolatedSiteCatchesUpByCopyThenReplayAndKeepsItsOwnWrites() {
    awaitVersion(write(2, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 2));
    liveness.checkConvergence();
    Runnable heal = cluster.network.isolateSite(2);
    assertThat(awaitVersion(update(2, OTHER_KEY, "isolated"))).isEqualTo(2);
    for (int index = 0; index < 100; index++) {
      awaitVersion(update(0, KEY, "counter"));
      environment.loop.runFor(500 * MILLISECOND);
    }

    heal.run();
    waitUntil(() -> environment.getCoverage().containsKey(Coverage.CHECKPOINT_COPY));
    long lastVersion = awaitVersion(update(0, KEY, "replayed"));

    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(2, KEY))).isEqualTo(lastVersion);
    assertThat(awaitVersion(readAny(0, OTHER_KEY))).isEqualTo(2);
  }

  @Test
  void standbyDoesNotFenceLeaderWhosePushesAreBacklogged() {
    Node leader = cluster.selectLeader(0);
    for (Node node : cluster.getNodes(0)) {
      cluster.network.stallLane(leader, node, Transport.Lane.STREAM, 3 * SECOND);
    }

    environment.loop.runFor(2 * SECOND);

    assertThat(awaitVersion(update(0, KEY, "name"))).isEqualTo(2);
    assertThat(cluster.selectLeader(0)).isSameAs(leader);
  }

  @Test
  void newLeaderForwardsWriteBeforeItHearsFromTheMaster() {
    environment.loop.runFor(SECOND);
    cluster.selectLeader(1).crash();
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source.site == 0 && target.site == 1, /* buffersMessages= */ true);

    waitUntil(cluster.getNodes(1).getLast()::isLeader);
    Client.Call call = update(1, KEY, "forwarded");
    waitUntil(() -> cluster.timelines.getLatest(KEY).fields().containsKey("forwarded"));

    heal.run();
    assertThat(awaitVersion(call)).isEqualTo(2);
  }

  @Test
  void incompleteLeaderHandsOverToStandbyThatHasTheImports() {
    Node preferred = cluster.selectLeader(1);
    Node standby = cluster.getNodes(1).getLast();
    cluster.network.isolateSite(1);
    standby.getProcess().pause();
    preferred.crash();
    preferred.start();
    waitUntil(preferred::isLeader);

    standby.getProcess().resume();
    environment.loop.runFor(2 * SECOND);

    assertThat(standby.isLeader()).isEqualTo(!cluster.configuration.importsByValue());
    ReadRequest read =
        new ReadRequest(0, KEY, environment.loop.getNanos() + TIMEOUT, ReadLevel.MONOTONIC, 0);
    assertThat(awaitVersion(client.read(1, read))).isEqualTo(1);
  }

  @Test
  void logIsKeptBeyondItsRetentionForReachableSiteThatIsBehind() {
    stallStreamsTo(2, 60 * SECOND);
    for (int index = 0; index < 100; index++) {
      awaitVersion(update(0, KEY, "counter"));
      environment.loop.runFor(500 * MILLISECOND);
    }

    liveness.checkConvergence();

    assertThat(environment.getCoverage()).doesNotContainKey(Coverage.CHECKPOINT_COPY);
  }

  @Test
  void backloggedSiteGetsRecordCopyWithItsFirstForward() {
    stallStreamsTo(2, 10 * SECOND);
    awaitVersion(update(0, KEY, "backlog"));
    environment.loop.runFor(300 * MILLISECOND);

    List<Reply> replies = new ArrayList<>();
    submitUpdate(2, KEY, replies::add);
    waitUntil(() -> !replies.isEmpty());

    assertThat(replies.getFirst().status()).isEqualTo(Status.OK);
    assertThat(replies.getFirst().getVersion()).isEqualTo(3);
    assertThat(cluster.selectLeader(2).getStatus().counters().forwards()).isEqualTo(1);
  }

  @Test
  void thirdSiteRelaysMutationsAroundCutLink() {
    cluster.network.cutLinks(
        (source, target) -> source.site != 1 && target.site != 1 && source.site != target.site,
        /* buffersMessages= */ false);

    assertThat(awaitVersion(update(0, KEY, "relayed"))).isEqualTo(2);

    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(2, KEY))).isEqualTo(2);
    assertThat(environment.getCoverage())
        .containsKey(Coverage.RELAY)
        .doesNotContainKey(Coverage.CHECKPOINT_COPY);
  }

  @Test
  void idleLeaderThatCannotReadItsLogYieldsSoThatReplayContinues() {
    Runnable heal = cluster.network.isolateSite(2);
    long lastVersion = 0;
    for (int index = 0; index < 40; index++) {
      lastVersion = awaitVersion(update(0, KEY, "counter"));
    }
    SimulatedProcess leader = cluster.selectLeader(0).getProcess();
    cluster.getLog(0).faults.startOutage(process -> process == leader);

    heal.run();

    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(2, KEY))).isEqualTo(lastVersion);
  }

  /** B8: site 1 has the moved record on its disk, but has lost the write ID with its memory. */
  @Test
  void retryIsAppliedOnceIfItsRecordIsCopiedFromRestartedSite() {
    Runnable healReceiver = cluster.network.isolateSite(2);
    Write move = createWrite(KEY, Operation.UPDATE, encodeField("moved"), /* masterSite= */ 2);
    assertThat(awaitVersion(client.write(0, move))).isEqualTo(2);
    // Site 1's write follows a mutation that site 2 cannot get, which makes site 2 take a copy.
    awaitVersion(write(0, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    awaitVersion(update(1, OTHER_KEY, "blocked"));
    Runnable healOrigin = cluster.network.isolateSite(0);
    cluster.getNodes(1).forEach(ScenarioTest::restartWithAllRecords);
    healReceiver.run();
    environment.loop.runFor(6 * SECOND);

    waitUntil(client.write(2, move)::isDone);

    healOrigin.run();
    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(2, KEY))).isEqualTo(2);
  }

  private void stallStreamsTo(int site, long nanos) {
    for (Node target : cluster.getNodes(site)) {
      cluster.nodes.stream()
          .filter(source -> source.site != site)
          .forEach(
              source -> cluster.network.stallLane(source, target, Transport.Lane.STREAM, nanos));
    }
  }

  private static void restartWithAllRecords(Node node) {
    SimulatedDisk disk = node.getDisk();
    node.crash();
    node.replaceDisk(disk);
    node.start();
  }
}

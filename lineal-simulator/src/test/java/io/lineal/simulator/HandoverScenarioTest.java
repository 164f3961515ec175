package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Planned handovers: T3, with site 1 forwarding to site 0, and N4. */
class HandoverScenarioTest extends ScriptedScenario {
  private static final long WARM_UP = 20 * SECOND;

  private final List<Status> statuses = new ArrayList<>();

  HandoverScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1000);
  }

  @BeforeEach
  void insertRecordAtSiteZero() {
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "name"));
    liveness.checkConvergence();
    environment.loop.runFor(SECOND);
  }

  @Test
  void handoverWaitsForTheReplyToAForwardedWrite() {
    Node leader = cluster.selectLeader(1);
    submitFailingInsert(leader);
    environment.loop.runFor(MILLISECOND);
    leader.stop(() -> {});

    waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses).containsExactly(Status.CONDITION_FAILED);
    waitUntil(cluster.getNodes(1).getLast()::isLeader);
  }

  @Test
  void stoppingLeaderHandsOverToAStarvedStandby() {
    Node leader = cluster.selectLeader(1);
    Node standby = cluster.getNodes(1).getLast();
    standby.getProcess().blockThread(SECOND);
    environment.loop.runFor(500 * MILLISECOND);
    submitFailingInsert(leader);
    environment.loop.runFor(MILLISECOND);
    leader.stop(() -> {});

    waitUntil(standby::isLeader);
    assertThat(statuses).containsExactly(Status.CONDITION_FAILED);
    assertThat(standby.getStatus().counters().failovers()).isZero();
  }

  @Test
  void stoppedMasterRefusesAForwardedWrite() {
    submitFailingInsert(cluster.selectLeader(1));
    cluster.selectLeader(0).stop(() -> {});

    waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses).containsExactly(Status.CONDITION_FAILED);
  }

  @Test
  void failureWaitsForTheRefusalOfAnEarlierAttempt() {
    Node master = cluster.selectLeader(0);
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source == master && target.site == 1, /* buffersMessages= */ true);
    submitFailingInsert(cluster.selectLeader(1));
    master.stop(() -> {});
    environment.loop.runFor(500 * MILLISECOND);
    heal.run();

    waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses).containsExactly(Status.CONDITION_FAILED);
  }

  @Test
  void failureAtTheNewMasterWaitsForTheRefusalOfTheOldOne() {
    Node master = cluster.selectLeader(0);
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source.site == 1 && target == master, /* buffersMessages= */ true);
    submitFailingInsert(cluster.selectLeader(1));
    awaitVersion(moveKey(KEY, 1));
    master.stop(() -> {});
    environment.loop.runFor(300 * MILLISECOND);
    heal.run();

    waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses).containsExactly(Status.CONDITION_FAILED);
  }

  @Test
  void preferredNodeLeadsAgainOnlyAfterItsWarmUp() {
    Node preferred = restartLeaderWithWarmUp();
    environment.loop.runFor(WARM_UP - SECOND);

    assertThat(preferred.isLeader()).isFalse();
    waitUntil(preferred::isLeader);
  }

  @Test
  void stoppingLeaderDoesNotWaitForAWarmUp() {
    Node preferred = restartLeaderWithWarmUp();
    environment.loop.runFor(SECOND);
    cluster.selectLeader(0).stop(() -> {});

    waitUntil(preferred::isLeader);
    assertThat(preferred.getStatus().counters().failovers()).isZero();
  }

  private Node restartLeaderWithWarmUp() {
    Node preferred = cluster.selectLeader(0);
    preferred.crash();
    waitUntil(cluster.getNodes(0).getLast()::isLeader);
    preferred.start();
    preferred.startWarmUp(WARM_UP);
    return preferred;
  }

  private void submitFailingInsert(Node node) {
    WriteRequest request =
        new WriteRequest(
            0,
            KEY,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            Operation.REPLACE,
            encodeField("name"),
            WriteRequest.IF_ABSENT,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER);
    cluster.replyChecker.submitWrite(
        node, cluster.timelines.registerWrite(request), reply -> statuses.add(reply.status()));
  }
}

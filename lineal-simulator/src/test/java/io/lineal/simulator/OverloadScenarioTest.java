package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H1, O7: site 1 forwards {@code LATEST} reads to site 0, which takes 1,000 of them a second. */
class OverloadScenarioTest extends ScriptedScenario {
  private static final int CAPACITY_PER_SECOND = 1000;

  private final Node leader = cluster.getNodes(1).getFirst();
  private final Node standby = cluster.getNodes(1).getLast();
  private final Map<Status, Integer> countsByStatus = new EnumMap<>(Status.class);

  OverloadScenarioTest() {
    // At the current level, these reads would be batched (R7) and put no load on the master.
    super(
        createConfiguration(/* importsByValue= */ true, 1 << 20, 1000L << 20, FaultRates.NONE)
            .withInitialFormatLevel(FormatLevel.PREVIOUS));
  }

  @BeforeEach
  void limitMaster() {
    insertKeyThrough(1);
    cluster.network.limitForwardRate(CAPACITY_PER_SECOND);
    readFor(CAPACITY_PER_SECOND / 2, 6 * SECOND);
    assertThat(leader.isLeader()).isTrue();
  }

  @Test
  void backlogOfForwardedRequestsCausesNoFailover() {
    List<Long> epochs = listEpochs();

    readFor(20 * CAPACITY_PER_SECOND, 200 * MILLISECOND);
    readFor(CAPACITY_PER_SECOND / 2, 10 * SECOND);

    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overloadedLeaderIsStillReplacedAfterAOneWayCut(boolean cutsOutput) {
    readFor(3 * CAPACITY_PER_SECOND, 3 * SECOND);
    assertThat(leader.isLeader()).isTrue();

    var _ =
        cluster.network.cutLinks(
            (from, to) -> from.site != to.site && (cutsOutput ? from : to) == leader, false);

    assertThat(environment.loop.runUntil(standby::isLeader, 1200 * MILLISECOND)).isTrue();
  }

  @Test
  void excessIsRefusedAndTheMasterStaysBusy() {
    readFor(3 * CAPACITY_PER_SECOND, 5 * SECOND);
    readFor(3 * CAPACITY_PER_SECOND, 5 * SECOND);

    assertThat(countsByStatus).containsOnlyKeys(Status.OK, Status.OVERLOADED);
    assertThat(countsByStatus.get(Status.OK)).isGreaterThan(5 * CAPACITY_PER_SECOND * 9 / 10);

    readFor(CAPACITY_PER_SECOND / 2, SECOND);
    readFor(CAPACITY_PER_SECOND / 2, SECOND);
    assertThat(countsByStatus).containsOnlyKeys(Status.OK);
  }

  @Test
  void burstsAfterAnOverloadDoNotProlongTheLimit() {
    readFor(3 * CAPACITY_PER_SECOND, 3 * SECOND);
    cluster.network.limitForwardRate(100 * CAPACITY_PER_SECOND);

    for (int burst = 0; burst < 10; burst++) {
      readFor(100 * CAPACITY_PER_SECOND, 10 * MILLISECOND);
      environment.loop.runFor(400 * MILLISECOND);
    }

    assertThat(countsByStatus).containsOnlyKeys(Status.OK);
  }

  @Test
  void shortBurstIsNotRefused() {
    readFor(10 * CAPACITY_PER_SECOND, 30 * MILLISECOND);
    readFor(CAPACITY_PER_SECOND / 2, 3 * SECOND);

    assertThat(countsByStatus).containsOnlyKeys(Status.OK);
  }

  @Test
  void failoverAtTheMasterCausesNoRefusal() {
    cluster.selectLeader(0).crash();
    readFor(CAPACITY_PER_SECOND / 2, 4 * SECOND);

    assertThat(countsByStatus).containsOnlyKeys(Status.OK);
  }

  /** Leaves the replies that arrive during this call in {@link #countsByStatus}. */
  private void readFor(int readsPerSecond, long durationNanos) {
    countsByStatus.clear();
    long intervalNanos = SECOND / readsPerSecond;
    for (long nanos = 0; nanos < durationNanos; nanos += intervalNanos) {
      long deadlineNanos = environment.loop.getNanos() + 2 * SECOND;
      cluster.replyChecker.submitRead(
          leader,
          new ReadRequest(0, KEY, deadlineNanos, ReadLevel.LATEST, 0),
          reply -> countsByStatus.merge(reply.status(), 1, Integer::sum));
      environment.loop.runFor(intervalNanos);
    }
  }

  private List<Long> listEpochs() {
    return List.of(0, 1, 2).stream()
        .map(site -> cluster.selectLeader(site).getStatus().epoch())
        .toList();
  }
}

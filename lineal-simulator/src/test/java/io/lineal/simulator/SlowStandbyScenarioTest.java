package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O3: a site is offered twice the writes that its standby can apply. */
class SlowStandbyScenarioTest extends ScriptedScenario {
  private static final int KEY_COUNT = 200;
  private static final int OFFERED_PER_MILLISECOND = 4;
  private static final int OFFERED_PER_SECOND = 1000 * OFFERED_PER_MILLISECOND;
  private static final int APPLIED_PER_SECOND = OFFERED_PER_SECOND / 2;

  private final Node leader = cluster.getNodes(0).getFirst();
  private final Node standby = cluster.getNodes(0).getLast();
  private final List<Status> replies = new ArrayList<>();
  private int writeCount;

  SlowStandbyScenarioTest() {
    super(
        new Configuration(
            List.of(2, 1),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofSeconds(1),
            /* historyBytes= */ 200 << 10,
            /* memoryBytes= */ 400 << 10,
            /* retentionBytes= */ 100 << 20,
            /* maxLogBytes= */ 200 << 20,
            FaultRates.NONE));
  }

  @BeforeEach
  void slowStandbyDown() {
    liveness.checkConvergence();
    liveness.checkPreferredLeaders();
    standby.setApplyTime(SECOND / APPLIED_PER_SECOND);
  }

  @Test
  void writesSlowToTheRateOfTheStandby() {
    offerWritesForOneSecond(0);

    for (int second = 0; second < 5; second++) {
      assertThat(offerWritesForOneSecond(0))
          .isBetween(APPLIED_PER_SECOND / 2, APPLIED_PER_SECOND * 5 / 4);
      assertThat(countUnappliedMutations()).isLessThan(APPLIED_PER_SECOND);
    }

    assertThat(replies).containsOnly(Status.OK, Status.OVERLOADED);
    assertThat(environment.getCoverage()).doesNotContainKey(Coverage.LOCAL_COPY);
  }

  @Test
  void importsSlowToTheRateOfTheStandby() {
    for (int second = 0; second < 5; second++) {
      offerWritesForOneSecond(1);
      assertThat(countUnappliedMutations()).isLessThan(APPLIED_PER_SECOND);
    }

    assertThat(standby.getStatus().cursor().get(1)).isGreaterThan(2L * APPLIED_PER_SECOND);
    assertThat(environment.getCoverage()).doesNotContainKey(Coverage.LOCAL_COPY);
  }

  @Test
  void standbyOnASlowNodeSlowsNoWrite() {
    offerWritesForOneSecond(0);
    leader.slowNodes.add(standby.id);
    offerWritesForOneSecond(0);

    assertThat(offerWritesForOneSecond(0)).isGreaterThan(OFFERED_PER_SECOND * 9 / 10);
  }

  @Test
  void frozenStandbySlowsNoWrite() {
    offerWritesForOneSecond(0);
    standby.setApplyTime(0);
    environment.loop.runFor(100 * MILLISECOND);
    standby.getProcess().pause();
    offerWritesForOneSecond(0);

    assertThat(offerWritesForOneSecond(0)).isGreaterThan(OFFERED_PER_SECOND * 9 / 10);
  }

  @Test
  void standbyThatHasLeftTheHistoryNeedsOneCopyUnderLoad() {
    standby.getProcess().pause();
    offerWritesForOneSecond(0);
    offerWritesForOneSecond(0);
    standby.getProcess().resume();

    for (int second = 0; second < 6; second++) {
      assertThat(offerWritesForOneSecond(0)).isGreaterThan(APPLIED_PER_SECOND / 4);
    }

    assertThat(standby.getStatus().counters().completedCopies()).isEqualTo(1);
    assertThat(countUnappliedMutations()).isLessThan(APPLIED_PER_SECOND);
  }

  @Test
  void standbyReplaysTheQueueIfACopyWouldReadTheDisk() {
    leader.getStore().setCapacity(KEY_COUNT / 10);
    standby.setApplyTime(0);
    standby.getProcess().pause();
    offerWritesForOneSecond(0);
    offerWritesForOneSecond(0);
    standby.getProcess().resume();

    offerWritesForOneSecond(0);

    assertThat(standby.getStatus().counters().completedCopies()).isZero();
    assertThat(countUnappliedMutations()).isLessThan(OFFERED_PER_SECOND / 10);
  }

  @Test
  void standbyThatIsBrieflySlowAfterItsReturnRefusesNoWriteAtALowRate() {
    standby.getProcess().pause();
    offerWrites(0, 1000, 10 * MILLISECOND);
    standby.setApplyTime(30 * MILLISECOND);
    standby.getProcess().resume();
    offerWrites(0, 100, 10 * MILLISECOND);
    standby.setApplyTime(0);
    environment.loop.runFor(2 * SECOND);

    assertThat(replies).hasSize(writeCount).containsOnly(Status.OK);
  }

  /** Returns the number of writes that were acknowledged meanwhile. */
  private int offerWritesForOneSecond(int site) {
    int previousCount = Collections.frequency(replies, Status.OK);
    offerWrites(site, OFFERED_PER_SECOND, MILLISECOND / OFFERED_PER_MILLISECOND);
    return Collections.frequency(replies, Status.OK) - previousCount;
  }

  private void offerWrites(int site, int count, long intervalNanos) {
    for (int index = 0; index < count; index++) {
      submitUpdate(
          site, Key.of("user" + writeCount++ % KEY_COUNT), reply -> replies.add(reply.status()));
      environment.loop.runFor(intervalNanos);
    }
  }

  private long countUnappliedMutations() {
    return sumCursor(leader) - sumCursor(standby);
  }

  private static long sumCursor(Node node) {
    return node.getStatus().cursor().stream().mapToLong(Long::longValue).sum();
  }
}

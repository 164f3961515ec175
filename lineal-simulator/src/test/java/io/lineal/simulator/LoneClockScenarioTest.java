package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.format.Member;
import io.lineal.core.format.SiteSet;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** E5, E6: steps of a wall clock that is the only one with a vote. */
class LoneClockScenarioTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  @Nested
  class SurvivingSite extends ScriptedScenario {
    private final Node node = cluster.getNodes(0).getFirst();

    SurvivingSite() {
      super(createSingleNodeConfiguration());
    }

    @Test
    void forwardStepBeforeATakeoverExpiresNothingAtOnce() {
      insertAndStop(Duration.ofHours(1));
      node.start();
      awaitLeadership();
      cluster.timelines.expiryChecker.setStepTolerance(30_000);
      node.setExpiryClockError(YEAR_MILLIS);

      takeOverOtherSite();
      awaitVersion(update(0, KEY, "password"));

      assertThat(cluster.timelines.getLatest(KEY).fields()).containsKeys("name", "password");
    }

    @Test
    void backwardStepBeforeATakeoverStartsNoTimeToLiveInThePast() {
      insertAndStop(Duration.ofHours(1));
      node.start();
      awaitLeadership();
      cluster.timelines.expiryChecker.setStepTolerance(30_000);
      node.setExpiryClockError(-YEAR_MILLIS);

      takeOverOtherSite();
      awaitVersion(
          client.write(0, createExpiringWrite(Operation.REPLACE, "name", Duration.ofHours(1))));

      assertThat(cluster.timelines.getLatest(KEY).expiryMillis())
          .isGreaterThan(environment.getTrueMillis());
    }

    @Test
    void timeDaemonsStepBeforeATakeoverTakesEffectAtOnce() {
      cluster.timelines.expiryChecker.setStepTolerance(2 * YEAR_MILLIS);
      insertAndStop(Duration.ofSeconds(100));
      environment.loop.runFor(200 * SECOND);
      node.setExpiryClockError(-YEAR_MILLIS);
      node.start();
      node.getProcess().setWallClockAwaitingSync(true);
      awaitLeadership();
      node.setExpiryClockError(0);
      node.getProcess().setWallClockAwaitingSync(false);

      takeOverOtherSite();
      Client.Call read = readAny(0, KEY);
      awaitVersion(read);

      assertThat(RecordFormat.isPresent(requireNonNull(read.getFinalReply()).record(), 0))
          .isFalse();
    }

    private void insertAndStop(Duration timeToLive) {
      liveness.checkConvergence();
      environment.loop.runFor(5 * SECOND);
      awaitVersion(client.write(0, createExpiringWrite(Operation.REPLACE, "name", timeToLive)));
      // K1: one site can take over another only while that is being added.
      int addedSite = cluster.siteChanger.addSite(1);
      cluster.network.stallStreams(/* sourceSite= */ 0, addedSite, 1000 * SECOND);
      waitUntil(() -> cluster.timelines.getOwnMember(addedSite).phase() == Member.Phase.COPYING);
      cluster.nodes.forEach(Node::crash);
    }

    private void awaitLeadership() {
      node.run(replica -> replica.handleCommand(new SiteCommand.Confirm())); // F11
      waitUntil(node::isLeader);
      environment.loop.runFor(6 * SECOND);
    }

    private void takeOverOtherSite() {
      var _ = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(1));
      waitUntil(() -> cluster.timelines.getMembership(0).getMember(1).isDeclaredLost());
      environment.loop.runFor(SECOND);
    }
  }

  @Nested
  class NewCluster extends ScriptedScenario {
    NewCluster() {
      super(createSingleNodeConfiguration());
    }

    @Test
    void backwardStepBeforeTheFirstLeaderDelaysNoDeleteAfterItsCorrection() {
      cluster.timelines.expiryChecker.setStepTolerance(2 * ExpiryClock.TOLERANCE_MILLIS);
      Node node = cluster.getNodes(0).getFirst();
      environment.loop.runFor(SECOND / 10);
      assertThat(node.isLeader()).isFalse();
      node.setExpiryClockError(-YEAR_MILLIS);
      waitUntil(node::isLeader);
      environment.loop.runFor(2 * SECOND);
      node.setExpiryClockError(0);

      awaitVersion(
          client.write(0, createExpiringWrite(Operation.REPLACE, "name", Duration.ofSeconds(1))));
      environment.loop.runFor(10 * SECOND);

      assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
    }
  }

  private static Configuration createSingleNodeConfiguration() {
    return new Configuration(
        List.of(1),
        /* importsByValue= */ true,
        /* suspicionTimeout= */ Duration.ofMillis(250),
        /* historyBytes= */ 4000,
        /* memoryBytes= */ 1L << 30,
        /* retentionBytes= */ 1 << 20,
        /* maxLogBytes= */ 1 << 30,
        FaultRates.NONE);
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** H6: steady replicas send few messages, and notice faults as soon as others do. */
class SteadyReplicaScenarioTest extends ScriptedScenario {
  private final List<Message> messages = new ArrayList<>();
  private final Node leader = cluster.getNodes(0).getFirst();
  private final Node standby = cluster.getNodes(0).getLast();

  SteadyReplicaScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void waitUntilSteady() {
    environment.allowsSteadyReplicas = true;
    cluster.nodes.forEach(Node::crash);
    cluster.nodes.forEach(Node::start);
    cluster.network.alterMessages(
        (_, bytes) -> {
          messages.add(MessageCodec.decode(bytes));
          return bytes;
        });
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "name"));
    assertSteadyAfter(20 * SECOND);
    assertThat(leader.isLeader()).isTrue();
  }

  @Test
  void lightTrafficAddsFewPeriodicMessages() {
    messages.clear();
    for (int index = 0; index < 100; index++) {
      submitUpdate(index % 3, Key.of("key" + index % 7), _ -> {});
      environment.loop.runFor(100 * MILLISECOND);
    }

    assertThat(countMessages(Message.Heartbeat.class)).isLessThanOrEqualTo(3 * 20);
    assertThat(leader.getStatus().synchronizedStandbyCount()).isOne();
    liveness.checkConvergence();
  }

  @Test
  void standbyAppliesEachWriteWithinAPeriod() {
    for (int index = 0; index < 10; index++) {
      submitUpdate(0, KEY, _ -> {});
      long position = leader.getStatus().position();
      waitUntil(() -> leader.getStatus().position() > position);
      environment.loop.runFor(55 * MILLISECOND);

      assertThat(standby.getStatus().position()).isGreaterThan(position);
      environment.loop.runFor(130 * MILLISECOND);
    }
  }

  @Test
  void frozenLeaderIsReplacedAfterTheSuspicionTimeout() {
    leader.getProcess().pause();

    assertThat(environment.loop.runUntil(standby::isLeader, 500 * MILLISECOND)).isTrue();
    awaitVersion(update(1, KEY, "name"));
  }

  @Test
  void standbyDoesNotBlameItsLeaderForItsOwnPause() {
    long epoch = leader.getStatus().epoch();
    for (int count = 0; count < 10; count++) {
      standby.getProcess().blockThread(700 * MILLISECOND);
      environment.loop.runFor(1930 * MILLISECOND);
    }

    assertThat(leader.isLeader()).isTrue();
    assertThat(leader.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void heartbeatsOfAShardDoNotHideTheLossOfItsReplicasMessages() {
    byte[] ping = MessageCodec.encode(new Message.Ping(0));
    cluster.network.alterMessages(
        (target, bytes) ->
            target.site == 0 && MessageCodec.decode(bytes) instanceof Message.SiteStatus
                ? ping
                : bytes);
    environment.loop.runFor(4200 * MILLISECOND);

    assertThat(leader.getStatus().sites()).isNotEmpty().noneMatch(lag -> lag.reachable());
  }

  @Test
  void cutIsNoticedAndHealedPromptlyAndCostsNothingInBetween() {
    long epoch = leader.getStatus().epoch();
    Runnable heal = cluster.network.isolateSite(2);
    environment.loop.runFor(1600 * MILLISECOND);
    assertThat(isSiteTwoReachable()).isFalse();

    environment.loop.runFor(20 * SECOND);
    assertSteadyAfter(0);

    heal.run();
    assertThat(environment.loop.runUntil(this::isSiteTwoReachable, 500 * MILLISECOND)).isTrue();
    assertSteadyAfter(10 * SECOND);
    assertThat(leader.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void lossOfASitesOutgoingMessagesChangesNoLeader() {
    long epoch = leader.getStatus().epoch();
    cluster.network.cutLinks((source, target) -> source.site == 0 && target.site != 0, false);
    environment.loop.runFor(20 * SECOND);

    assertThat(isSiteTwoReachable()).isFalse();
    assertThat(leader.isLeader()).isTrue();
    assertThat(leader.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void leaderThatIsCutFromOtherSitesIsReplaced() {
    cluster.network.cutLinks(
        (source, target) ->
            source.site != target.site && (source.equals(leader) || target.equals(leader)),
        false);

    assertThat(environment.loop.runUntil(standby::isLeader, 1500 * MILLISECOND)).isTrue();
  }

  private boolean isSiteTwoReachable() {
    return leader.getStatus().sites().stream().anyMatch(lag -> lag.site() == 2 && lag.reachable());
  }

  /** Each of the three leaders and standbys then ticks once a second, not 20 times. */
  private void assertSteadyAfter(long delayNanos) {
    environment.loop.runFor(delayNanos);
    messages.clear();
    environment.loop.runFor(5 * SECOND);

    assertThat(countMessages(Message.Heartbeat.class)).isBetween(3 * 4L, 3 * 6L);
    assertThat(countMessages(Message.StandbyStatus.class)).isBetween(3 * 4L, 3 * 6L);
  }

  private long countMessages(Class<? extends Message> type) {
    return messages.stream().filter(type::isInstance).count();
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.RestorePhase;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** W7: the phase of a restore, and what a closed site reports. */
class RestoreScenarioTest extends ScriptedScenario {
  RestoreScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertRecord() {
    insertKeyThrough(1);
  }

  @Test
  void rebuildOfTheSiteThatClosedTheClusterLeavesItClosed() {
    sendCommand(0, new SiteCommand.StartRestore());

    replaceSiteZero();

    assertThat(listPhases()).containsOnly(RestorePhase.STARTED);
  }

  @Test
  void rebuildOfTheSiteThatOpenedTheClusterLeavesItOpen() {
    sendCommand(1, new SiteCommand.StartRestore());
    sendCommand(0, new SiteCommand.FinishRestore());

    replaceSiteZero();

    assertThat(listPhases()).containsOnly(RestorePhase.FINISHED);
  }

  @Test
  void closingClusterRefusesWritesAndAwaitsEverySiteInTheNextPhase() {
    sendCommand(0, new SiteCommand.CloseForRestore());
    assertThat(listPhases()).containsOnly(RestorePhase.CLOSING);
    List<Status> statuses = new ArrayList<>();
    submitUpdate(2, KEY, reply -> statuses.add(reply.status()));
    Runnable heal = cluster.network.isolateSite(2);

    sendCommand(0, new SiteCommand.StartRestore());

    assertThat(statuses).containsExactly(Status.RESTORING);
    assertThat(getCondition(0).awaitedSites()).containsExactly(2);
    heal.run();
    sendCommand(1, new SiteCommand.CloseForRestore());
    waitUntil(() -> getCondition(0).awaitedSites().isEmpty());
    assertThat(listPhases()).containsOnly(RestorePhase.STARTED);
  }

  @Test
  void closedSiteAwaitsTheSiteThatLacksAMutation() {
    cluster.network.stallStreams(0, 2, 3 * SECOND);
    awaitVersion(update(0, KEY, "late"));

    sendCommand(1, new SiteCommand.StartRestore());

    assertThat(listPhases()).containsOnly(RestorePhase.STARTED);
    assertThat(getCondition(1).awaitedSites()).containsExactly(2);
    waitUntil(() -> getCondition(1).awaitedSites().isEmpty());
  }

  @Test
  void masterRefusesWriteThatAnOpenSiteForwardsAfterItsStartOfARestore() {
    List<Status> statuses = new ArrayList<>();
    submitUpdate(1, KEY, reply -> statuses.add(reply.status()));

    sendCommand(0, new SiteCommand.StartRestore());

    assertThat(statuses).containsExactly(Status.RESTORING);
    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(3);
  }

  private void replaceSiteZero() {
    destroySiteZero();
    environment.loop.runFor(5 * SECOND);
    sendCommand(0, new SiteCommand.Rebuild());
    assertThat(
            environment.loop.runUntil(
                () -> cluster.timelines.getMembership(0).getMember(0).isServing(), 60 * SECOND))
        .isTrue();
    environment.loop.runFor(SECOND);
  }

  private List<RestorePhase> listPhases() {
    return IntStream.range(0, cluster.getSiteCount())
        .mapToObj(site -> getCondition(site).restorePhase())
        .toList();
  }

  private SiteCondition getCondition(int site) {
    return cluster.selectLeader(site).getStatus().siteCondition();
  }

  private void sendCommand(int site, SiteCommand command) {
    cluster.selectLeader(site).run(replica -> replica.handleCommand(command));
    environment.loop.runFor(SECOND);
  }
}

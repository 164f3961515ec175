package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition.State;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** F10: site 0 is rebuilt at new addresses, and its old nodes run again. */
class RetirementScenarioTest extends ScriptedScenario {
  private final List<Status> replies = new ArrayList<>();
  private final ReplacedSite oldSite;

  RetirementScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "old"));
    liveness.checkConvergence();
    oldSite = new ReplacedSite(cluster);
    destroySiteZero();
    rebuildSiteZero();
    awaitVersion(update(0, KEY, "new"));
  }

  @Test
  void oldNodesThatReachOneSiteNeverAnswerAndStayRetired() {
    oldSite.setReachableSites(Set.of(2));
    oldSite.restartNodes();
    readContinuously(10 * SECOND);
    assertRetired();

    oldSite.setReachableSites(Set.of());
    oldSite.restartNodes();
    readContinuously(10 * SECOND);
    assertRetired();
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }

  @Test
  void isolatedOldNodesServeOnlyAnyReads() {
    oldSite.restartNodes();
    environment.loop.runFor(60 * SECOND);

    List<Status> latestReplies = new ArrayList<>();
    oldSite.readEverywhere(KEY, ReadLevel.ANY, replies::add);
    oldSite.readEverywhere(KEY, ReadLevel.LATEST, latestReplies::add);
    environment.loop.runFor(SECOND);

    assertThat(replies).containsExactly(Status.OK, Status.OK);
    assertThat(latestReplies).containsExactlyInAnyOrder(Status.UNREACHABLE, Status.NOT_LEADER);
    assertThat(oldSite.getStatuses()).noneMatch(ReplicaStatus::healthy);
  }

  @Test
  void newNodeOfTheSiteConfirmsNoOldNode() {
    serveInIsolation();

    oldSite.prepareMembershipReplies(0, cluster.timelines.getMembership(0)).run();
    environment.loop.runFor(SECOND);
    oldSite.readEverywhere(KEY, ReadLevel.LATEST, replies::add);
    environment.loop.runFor(2 * SECOND);

    assertThat(replies).containsExactlyInAnyOrder(Status.UNREACHABLE, Status.NOT_LEADER);
    assertThat(oldSite.getStatuses()).noneMatch(ReplicaStatus::healthy);
  }

  @Test
  void isolatedOldNodesRetireAtTheirFirstContact() {
    serveInIsolation();

    oldSite.setReachableSites(Set.of(1));
    environment.loop.runFor(SECOND / 3);
    readContinuously(2 * SECOND);
    assertRetired();
  }

  @Test
  void oldNodesAskAgainAfterASuspension() {
    serveInIsolation();
    oldSite.getProcesses().forEach(SimulatedProcess::suspend);
    environment.loop.runFor(20 * SECOND);

    oldSite.readEverywhere(KEY, replies::add);
    oldSite.getProcesses().forEach(SimulatedProcess::resume);
    readContinuously(SECOND);
    oldSite.setReachableSites(Set.of(1));
    readContinuously(5 * SECOND);
    assertRetired();
  }

  @Test
  void answerFromBeforeAPauseDoesNotEndTheWait() {
    serveInIsolation();
    Runnable delayedReplies = oldSite.prepareMembershipReplies();
    oldSite.getProcesses().forEach(SimulatedProcess::pause);
    environment.loop.runFor(20 * SECOND);

    oldSite.getProcesses().forEach(SimulatedProcess::resume);
    environment.loop.runFor(SECOND / 10);
    delayedReplies.run();
    readContinuously(SECOND);
    oldSite.setReachableSites(Set.of(1));
    readContinuously(5 * SECOND);
    assertRetired();
  }

  @Test
  void isolatedNodesServeAnyReadsAgainAfterAPause() {
    serveInIsolation();
    oldSite.getProcesses().forEach(SimulatedProcess::pause);
    environment.loop.runFor(20 * SECOND);

    oldSite.getProcesses().forEach(SimulatedProcess::resume);
    environment.loop.runFor(4 * SECOND);
    readContinuously(SECOND);
    assertThat(replies).contains(Status.OK);
  }

  /** F6: a site that reaches no other cannot know of its rebuild, and serves ANY reads. */
  private void serveInIsolation() {
    oldSite.restartNodes();
    environment.loop.runFor(5 * SECOND);
    readContinuously(SECOND);
    environment.loop.runFor(SECOND);
    assertThat(replies).contains(Status.OK);
    replies.clear();
  }

  private void readContinuously(long durationNanos) {
    for (long elapsed = 0; elapsed < durationNanos; elapsed += 5 * MILLISECOND) {
      oldSite.readEverywhere(KEY, replies::add);
      environment.loop.runFor(5 * MILLISECOND);
    }
  }

  private void assertRetired() {
    assertThat(Set.copyOf(replies)).isNotEmpty().doesNotContain(Status.OK);
    assertThat(oldSite.getStatuses())
        .allMatch(status -> !status.readable() && status.siteCondition().state() == State.RETIRED);
  }
}

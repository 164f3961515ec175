package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lineal.core.SiteCommand;
import io.lineal.core.format.LogEntry;
import io.lineal.core.spi.QueueSpace;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disks of a site's queue fill before its log has reached its size limit. */
class QueueSpaceScenarioTest extends ScriptedScenario {
  private static final long BACKLOG_LIMIT_BYTES = 6000;

  QueueSpaceScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 10_000_000);
  }

  @Test
  void refusesWritesAndTrimsOnlyWhatAnotherSiteHas() {
    insertKeyThrough(1);
    Runnable heal = cluster.network.isolateSite(0);
    awaitVersion(update(0, KEY, "name"));
    long unsentPosition = cluster.getLog(0).getLastPosition();
    // A log keeps its last entry in any case.
    awaitVersion(update(0, KEY, "name"));
    cluster.getLog(0).setSpace(QueueSpace.LOW);
    List<Reply> replies = new ArrayList<>();

    submitUpdate(0, KEY, replies::add);
    environment.loop.runFor(20 * SECOND);

    assertThat(replies).map(Reply::status).containsExactly(Status.QUEUE_FULL);
    assertThat(cluster.getLog(0).getTrimPosition()).isLessThanOrEqualTo(unsentPosition);
    heal.run();
    environment.loop.runFor(20 * SECOND);
    assertThat(cluster.getLog(0).getTrimPosition()).isGreaterThan(unsentPosition);
    cluster.getLog(0).setSpace(QueueSpace.AVAILABLE);
    assertThat(awaitVersion(update(0, KEY, "name"))).isEqualTo(6);
    liveness.checkConvergence();
  }

  @Test
  void pausesImportsInTheLastSegment() {
    insertKeyThrough(2);
    cluster.getLog(1).setSpace(QueueSpace.CRITICAL);
    long loggedBytes = getLoggedBytes(1);

    awaitVersion(update(0, KEY, "name"));
    environment.loop.runFor(5 * SECOND);

    assertThat(getLoggedBytes(1)).isEqualTo(loggedBytes);
    cluster.getLog(1).setSpace(QueueSpace.AVAILABLE);
    liveness.checkConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 260: no site imports if the reserve of every site is taken during a cut",
      withExceptions = AssertionError.class)
  void trimsAfterACutDuringWhichEverySiteHasLostItsReserve() {
    insertKeyThrough(1);
    Runnable heal = cluster.network.isolateSite(0);
    var _ = runSetUp(() -> awaitVersion(update(0, KEY, "name")));
    long unsentPosition = cluster.getLog(0).getLastPosition();
    var _ = runSetUp(() -> awaitVersion(update(0, KEY, "name")));
    for (int site = 0; site < 3; site++) {
      cluster.getLog(site).setSpace(QueueSpace.CRITICAL);
    }

    heal.run();
    environment.loop.runFor(60 * SECOND);

    assertThat(cluster.getLog(0).getTrimPosition()).isGreaterThan(unsentPosition);
  }

  /** Entries behind an unsent write cannot be trimmed, and would use up the journals' reserve. */
  @Test
  void appendsNoHeartbeatsWhileSpaceIsLow() {
    insertKeyThrough(1);
    cluster.getLog(0).setSpace(QueueSpace.LOW);
    cluster.getNodes(0).stream().filter(node -> !node.getStatus().leader()).forEach(Node::crash);
    environment.loop.runFor(2 * SECOND);
    long position = cluster.getLog(0).getLastPosition();

    environment.loop.runFor(20 * SECOND);

    assertThat(cluster.getLog(0).getLastPosition()).isEqualTo(position);
    cluster.getLog(0).setSpace(QueueSpace.AVAILABLE);
    environment.loop.runFor(2 * SECOND);
    assertThat(cluster.getLog(0).getLastPosition()).isGreaterThan(position);
  }

  @Test
  void isolatedSiteLeavesSpaceForTheBacklogsOfTheOthers() {
    insertKeyThrough(1);
    cluster.getLog(0).setCapacityBytes(3 * BACKLOG_LIMIT_BYTES);
    // Entries that another site has are no part of the backlog, although they are retained.
    assertThat(submitUpdates()).containsOnly(Status.OK);
    liveness.checkConvergence();
    long sentBytes = getLoggedBytes(0);
    assertThat(sentBytes).isGreaterThan(2 * BACKLOG_LIMIT_BYTES);
    Runnable heal = cluster.network.isolateSite(0);

    assertThat(submitUpdates()).endsWith(Status.QUEUE_FULL);

    assertThat(getLoggedBytes(0) - sentBytes).isCloseTo(BACKLOG_LIMIT_BYTES, withinPercentage(10));
    heal.run();
    environment.loop.runFor(10 * SECOND);
    assertThat(submitUpdates()).containsOnly(Status.OK);
    liveness.checkConvergence();
  }

  @Test
  void newLeaderOfAnIsolatedSiteDoesNotCountRetainedEntriesAsBacklog() {
    insertKeyThrough(1);
    cluster.getLog(0).setCapacityBytes(3 * BACKLOG_LIMIT_BYTES);
    var _ = cluster.getLog(0).suspendTrimming();
    assertThat(submitUpdates()).containsOnly(Status.OK);
    liveness.checkConvergence();
    var _ = cluster.network.isolateSite(0);
    environment.loop.runFor(5 * SECOND);
    cluster.selectLeader(0).crash();
    environment.loop.runFor(10 * SECOND);

    assertThat(submitUpdates()).startsWith(Status.OK).endsWith(Status.QUEUE_FULL);
  }

  @Test
  void newLeaderOfAnIsolatedSiteCountsTheBacklogOfItsPredecessor() {
    insertKeyThrough(1);
    cluster.getLog(0).setCapacityBytes(3 * BACKLOG_LIMIT_BYTES);
    var _ = cluster.network.isolateSite(0);
    var _ = submitUpdates();
    cluster.selectLeader(0).crash();
    environment.loop.runFor(10 * SECOND);

    assertThat(submitUpdates()).containsOnly(Status.QUEUE_FULL);
  }

  @Test
  void isolatedSiteCountsItsBacklogAfterARestartFromCheckpoints() {
    insertKeyThrough(1);
    cluster.getLog(0).setCapacityBytes(3 * BACKLOG_LIMIT_BYTES);
    var _ = cluster.network.isolateSite(0);
    var _ = submitUpdates();
    environment.loop.runFor(400 * SECOND);
    cluster.getNodes(0).forEach(Node::crash);
    cluster.getNodes(0).forEach(Node::start);
    environment.loop.runFor(10 * SECOND);
    cluster.selectLeader(0).run(replica -> replica.handleCommand(new SiteCommand.Confirm()));
    environment.loop.runFor(SECOND);

    assertThat(submitUpdates()).containsOnly(Status.QUEUE_FULL);
  }

  @Test
  void newLeaderDoesNotCountTheBacklogOfAnEarlierCut() {
    insertKeyThrough(1);
    cluster.getLog(0).setCapacityBytes(3 * BACKLOG_LIMIT_BYTES);
    var _ = cluster.getLog(0).suspendTrimming();
    Runnable heal = cluster.network.isolateSite(0);
    assertThat(submitUpdates()).endsWith(Status.QUEUE_FULL);
    heal.run();
    environment.loop.runFor(10 * SECOND);
    var _ = cluster.network.isolateSite(0);
    environment.loop.runFor(5 * SECOND);
    cluster.selectLeader(0).crash();
    environment.loop.runFor(10 * SECOND);

    assertThat(submitUpdates().subList(0, 20)).containsOnly(Status.OK);
  }

  private List<Status> submitUpdates() {
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      submitUpdate(0, KEY, reply -> statuses.add(reply.status()));
      environment.loop.runFor(SECOND / 20);
    }
    environment.loop.runFor(SECOND);
    return statuses;
  }

  private long getLoggedBytes(int site) {
    return LogEntry.parse(cluster.getLog(site).getRetainedEntries().getLast()).loggedBytes();
  }
}

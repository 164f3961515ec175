package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.LogEntry;
import io.lineal.core.spi.QueueSpace;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disks of a site's queue fill before its log has reached its size limit. */
class QueueSpaceScenarioTest extends ScriptedScenario {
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

  private long getLoggedBytes(int site) {
    return LogEntry.parse(cluster.getLog(site).getRetainedEntries().getLast()).loggedBytes();
  }
}

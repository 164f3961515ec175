package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.LogEntry;
import io.lineal.core.spi.QueueSpace;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** S4: all sites have a backlog after a cut, and their queue disks hold less than a full log. */
class SharedBacklogScenarioTest extends ScriptedScenario {
  private static final int SITE_COUNT = 3;
  private static final int VALUE_BYTES = 2000;
  private static final long SEGMENT_BYTES = 10 * VALUE_BYTES;
  private static final int SEGMENT_COUNT = 90;

  /** A journal also stores padding, and the trimmed parts of its segments. */
  private static final double STORED_BYTES_PER_LOGGED_BYTE = 1.2;

  SharedBacklogScenarioTest() {
    super(
        /* importsByValue= */ true,
        /* retentionBytes= */ 1000 * VALUE_BYTES,
        /* maxLogBytes= */ 2000 * VALUE_BYTES,
        FaultRates.NONE);
  }

  @Test
  void writesAfterTheHealLeaveSpaceForTheRemainingImports() {
    liveness.checkConvergence();
    for (int site = 0; site < SITE_COUNT; site++) {
      awaitVersion(write(site, createKey(site), Operation.UPDATE, encodeField("name"), site));
      cluster.getLog(site).setCapacityBytes(SEGMENT_COUNT * SEGMENT_BYTES);
    }
    liveness.checkConvergence();
    updateSpacePeriodically();
    List<Runnable> heals = List.of(cluster.network.isolateSite(0), cluster.network.isolateSite(1));
    assertThat(submitUpdates(/* seconds= */ 20)).endsWith(Status.QUEUE_FULL);
    for (int site = 0; site < SITE_COUNT; site++) {
      cluster.network.limitStreamBandwidth(site, 40 * VALUE_BYTES);
    }

    heals.forEach(Runnable::run);
    var _ = submitUpdates(/* seconds= */ 40);
    environment.loop.runFor(100 * SECOND);

    assertThat(submitUpdates(/* seconds= */ 1)).containsOnly(Status.OK);
  }

  /** Models a journal with two spare segments besides its capacity. */
  private void updateSpacePeriodically() {
    for (int site = 0; site < SITE_COUNT; site++) {
      List<byte[]> entries = cluster.getLog(site).getRetainedEntries();
      long usedCount =
          computeSegmentIndex(entries.getLast()) - computeSegmentIndex(entries.getFirst()) + 1;
      QueueSpace exhaustedSpace =
          usedCount == SEGMENT_COUNT + 1 ? QueueSpace.LOW : QueueSpace.CRITICAL;
      cluster
          .getLog(site)
          .setSpace(usedCount <= SEGMENT_COUNT ? QueueSpace.AVAILABLE : exhaustedSpace);
    }
    environment.loop.schedule(10 * MILLISECOND, this::updateSpacePeriodically);
  }

  private static long computeSegmentIndex(byte[] entry) {
    double storedBytes =
        STORED_BYTES_PER_LOGGED_BYTE * (double) LogEntry.parse(entry).loggedBytes();
    return (long) storedBytes / SEGMENT_BYTES;
  }

  /** Submits 20 updates a second at each site. */
  private List<Status> submitUpdates(int seconds) {
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < 20 * seconds; index++) {
      for (int site = 0; site < SITE_COUNT; site++) {
        // Each length gives other bytes. A stream would compress a repeated value.
        byte[] fields = encodeLargeField(VALUE_BYTES - (SITE_COUNT * index + site) % 200);
        submitUpdate(site, createKey(site), fields, reply -> statuses.add(reply.status()));
      }
      environment.loop.runFor(50 * MILLISECOND);
    }
    return statuses;
  }

  private static Key createKey(int masterSite) {
    return Key.of("site-" + masterSite);
  }
}

package io.lineal.queue.ledger;

import static io.lineal.queue.ledger.Simulation.MILLISECOND;
import static io.lineal.queue.ledger.Simulation.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.queue.journal.EntryAddress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One writer that appends 15 KB every 4 ms to three nodes, in simulated time. */
final class LedgerScenarioTest implements QuorumWriter.Listener {
  private static final long LEDGER_ID = 1;

  private final Simulation simulation = new Simulation(1, 3, null);
  private final LedgerClient client = SimulatedNetwork.startClient(simulation);
  private final QuorumWriter writer =
      client.createWriter(LEDGER_ID, simulation.getEnsemble(), this);
  private long appendedCount;
  private long committedCount;
  private long lastCommitTime;
  private long longestCommitGap;
  private @Nullable IOException failure;

  @BeforeEach
  void appendPeriodically() {
    if (appendedCount - committedCount < 8) {
      appendedCount++;
      writer.append(ByteBuffer.allocate(15_000));
    }
    simulation.schedule(4 * MILLISECOND, this::appendPeriodically);
  }

  @Override
  public void onCommitted(long entryId, long recoveryEntryId) {
    committedCount = entryId + 1;
    longestCommitGap = Math.max(longestCommitGap, simulation.getTime() - lastCommitTime);
    lastCommitTime = simulation.getTime();
  }

  @Override
  public void onFailed(IOException cause) {
    failure = cause;
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 5100, 7200, 9300})
  void keepsCommittingWhenASlowNodeBecomesNeeded(int slowMillis) {
    simulation.nodes.get(2).diskBytesPerSecond = 1 << 20;
    simulation.runFor(slowMillis * MILLISECOND);

    simulation.nodes.get(1).crash();
    simulation.runFor(5 * SECOND);

    assertThat(failure).isNull();
    assertThat(longestCommitGap).isLessThan(600 * MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 3150, 3300, 3450, 3600, 3750, 3900})
  void waitsForTwoSyncsAtMostWhenANodeWithSlowSyncsBecomesNeeded(int slowMillis) {
    simulation.nodes.get(2).extraSyncTime = 500 * MILLISECOND;
    simulation.runFor(slowMillis * MILLISECOND);

    simulation.nodes.get(1).crash();
    simulation.runFor(5 * SECOND);

    assertThat(failure).isNull();
    assertThat(longestCommitGap).isLessThan(1050 * MILLISECOND);
  }

  /** Bug 93: one sync of the needed node takes 1.2 s, and an entry can wait for two. */
  @Test
  void writerSurvivesWhenANodeWithVerySlowSyncsBecomesNeeded() {
    simulation.nodes.get(2).extraSyncTime = 1200 * MILLISECOND;
    simulation.runFor(3 * SECOND);
    if (failure != null || committedCount == 0) {
      throw new IllegalStateException("the writer does not commit before the crash", failure);
    }

    simulation.nodes.get(1).crash();
    simulation.runFor(3 * SECOND);
    long previousCount = committedCount;
    simulation.runFor(2 * SECOND);

    assertThat(failure).isNull();
    assertThat(committedCount).isGreaterThan(previousCount);
    assertThat(longestCommitGap).isLessThan(2 * SECOND);
  }

  @Test
  void writerSurvivesWhileTheDisksOfAllNodesAreVerySlow() {
    simulation.runFor(SECOND);
    simulation.nodes.forEach(node -> node.extraSyncTime = 3 * SECOND);
    simulation.runFor(12 * SECOND);
    simulation.nodes.forEach(node -> node.extraSyncTime = 0);
    simulation.runFor(4 * SECOND);
    long previousCount = committedCount;
    simulation.runFor(SECOND);

    assertThat(failure).isNull();
    assertThat(longestCommitGap).isGreaterThan(2 * SECOND);
    assertThat(committedCount).isGreaterThan(previousCount);
  }

  @Test
  void writerFailsOnceTheDisksOfAllNodesHaveHungForTenSeconds() {
    simulation.runFor(SECOND);
    simulation.nodes.forEach(node -> node.extraSyncTime = 60 * SECOND);
    simulation.runFor(11 * SECOND);

    assertThat(failure).hasMessageContaining("in 10000 ms");
  }

  @Test
  void sendsEveryEntryToANodeThatIsOnlyBrieflyLate() {
    SimulatedNode node = simulation.nodes.get(2);
    simulation.runFor(SECOND);
    node.diskBytesPerSecond = 1 << 20;
    simulation.runFor(30 * MILLISECOND);
    node.diskBytesPerSecond = 1 << 30;
    simulation.runFor(SECOND);

    assertThat(LongStream.range(10, committedCount - 10))
        .isNotEmpty()
        .allMatch(entryId -> node.hasStored(new EntryAddress(LEDGER_ID, entryId)));
  }

  @Test
  void replacesTheSilentConnectionOfANodeThatHasReturned() {
    SimulatedNode node = simulation.nodes.getFirst();
    simulation.runFor(SECOND);
    node.silentWhenDown = true;
    node.crash();
    node.running = true;

    simulation.runFor(700 * MILLISECOND);
    assertThat(client.getReachableNodes().getNodeIds())
        .containsExactlyInAnyOrder("node-1", "node-2");
    simulation.runFor(3 * SECOND);
    assertThat(client.getReachableNodes().getNodeIds()).hasSize(3);
    simulation.nodes.get(1).crash();
    simulation.runFor(3 * SECOND);

    assertThat(failure).isNull();
    assertThat(longestCommitGap).isLessThan(100 * MILLISECOND);
  }

  @Test
  void resendsUncommittedEntriesAfterAMajorityRestarts() {
    simulation.runFor(SECOND);
    simulation.nodes.forEach(SimulatedNode::crash);
    simulation.runFor(SECOND);
    long countWhileDown = committedCount;
    simulation.nodes.forEach(node -> node.running = true);
    simulation.runFor(3 * SECOND);

    assertThat(failure).isNull();
    assertThat(committedCount).isGreaterThan(countWhileDown + 100);
  }

  @Test
  void probesTheTailWithoutFencingTheWriter() {
    LedgerClient standby = SimulatedNetwork.startClient(simulation);
    simulation.runFor(SECOND);
    long countBeforeProbe = committedCount;

    CompletableFuture<EntryAddress> tail = standby.probeTail(0, simulation.getEnsemble());
    simulation.runFor(SECOND);

    assertThat(tail.resultNow().entryId()).isGreaterThanOrEqualTo(countBeforeProbe - 1);
    assertThat(failure).isNull();
  }
}

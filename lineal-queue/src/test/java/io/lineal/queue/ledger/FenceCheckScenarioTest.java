package io.lineal.queue.ledger;

import static io.lineal.queue.ledger.Simulation.MILLISECOND;
import static io.lineal.queue.ledger.Simulation.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.queue.journal.EntryAddress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard's fence checks on three nodes, in simulated time. A message takes up to 2 ms. */
final class FenceCheckScenarioTest {
  private static final long LEDGER_ID = 1;

  private final Simulation simulation = new Simulation(1, 3, null);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final FenceChecker checker = network.createFenceChecker();
  private final List<IOException> failures = new ArrayList<>();

  /** Stores the ledger's first entry on the nodes at {@code indexes}, and connects. */
  private FenceCheck createCheck(int... indexes) {
    for (int index : indexes) {
      storeEntry(simulation.nodes.get(index));
    }
    FenceCheck check = checker.createCheck(LEDGER_ID, simulation.getEnsemble(), failures::add);
    simulation.runFor(SECOND);
    return check;
  }

  private static void storeEntry(SimulatedNode node) {
    var _ = node.addCopy(new EntryAddress(LEDGER_ID, 0), ByteBuffer.allocate(1));
  }

  private static AtomicBoolean addWaiter(FenceCheck check) {
    AtomicBoolean confirmed = new AtomicBoolean();
    check.addWaiter(() -> confirmed.set(true));
    return confirmed;
  }

  private boolean isConfirmedWithin(FenceCheck check, long timeout) {
    return simulation.runUntil(addWaiter(check)::get, timeout);
  }

  private long countRequests() {
    return simulation.nodes.stream().mapToLong(node -> node.checkCount).sum();
  }

  private static void stopSilently(SimulatedNode node) {
    node.silentWhenDown = true;
    node.crash();
  }

  @Test
  void confirmsWhileEveryDiskIsStalled() {
    FenceCheck check = createCheck(0, 1, 2);
    for (SimulatedNode node : simulation.nodes) {
      node.extraSyncTime = SECOND;
      storeEntry(node);
    }

    assertThat(isConfirmedWithin(check, 5 * MILLISECOND)).isTrue();
  }

  @Test
  void asksOnlyAMajorityOnceItKnowsTheRoundTrip() {
    FenceCheck check = createCheck(0, 1, 2);
    for (int count = 0; count < 100; count++) {
      assertThat(isConfirmedWithin(check, 5 * MILLISECOND)).isTrue();
    }
    long requestCount = countRequests();

    for (int count = 0; count < 100; count++) {
      assertThat(isConfirmedWithin(check, 5 * MILLISECOND)).isTrue();
    }

    assertThat(countRequests() - requestCount).isBetween(200L, 210L);
  }

  /** Adds a caller in each of 1,000 cycles, and returns the longest wait among them. */
  private long runPacedCallers(FenceCheck check) {
    network.isAlwaysPaced = true;
    List<Long> waits = new ArrayList<>();
    for (int count = 0; count < 1000; count++) {
      long startTime = simulation.getTime();
      check.addWaiter(() -> waits.add(simulation.getTime() - startTime));
      simulation.runFor(SimulatedNetwork.CYCLE_NANOS / 1000);
    }
    assertThat(simulation.runUntil(() -> waits.size() == 1000, SECOND)).isTrue();
    return Collections.max(waits);
  }

  @Test
  void asksOnlyAMajorityAlthoughTheRoundTripExceedsACycle() {
    FenceCheck check = createCheck(0, 1, 2);
    runPacedCallers(check);
    long requestCount = countRequests();

    assertThat(runPacedCallers(check)).isLessThan(5 * MILLISECOND);

    assertThat(countRequests() - requestCount).isBetween(2000L, 2100L);
    assertThat(Duration.ofNanos(network.meanRoundTripNanos))
        .isBetween(Duration.ofMillis(2), Duration.ofMillis(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replacesASilentNodeWhileRoundsOverlap(int silentIndex) {
    FenceCheck check = createCheck(0, 1, 2);
    runPacedCallers(check);
    stopSilently(simulation.nodes.get(silentIndex));

    assertThat(runPacedCallers(check)).isLessThan(12 * MILLISECOND);
    assertThat(runPacedCallers(check)).isLessThan(5 * MILLISECOND);
  }

  @Test
  void sharesARoundAmongCallers() {
    FenceCheck check = createCheck(0, 1, 2);
    List<AtomicBoolean> confirmations = new ArrayList<>();

    for (int count = 0; count < 10_000; count++) {
      confirmations.add(addWaiter(check));
      simulation.runFor(10);
    }
    simulation.runFor(7 * MILLISECOND);

    assertThat(confirmations).allMatch(AtomicBoolean::get);
    assertThat(countRequests()).isLessThan(500);
  }

  @Test
  void asksTheThirdNodeWhenOneIsSilent() {
    FenceCheck check = createCheck(0, 1, 2);
    stopSilently(simulation.nodes.getFirst());

    for (int count = 0; count < 100; count++) {
      assertThat(isConfirmedWithin(check, 10 * MILLISECOND)).isTrue();
    }
  }

  @Test
  void failsWithoutAMajority() {
    FenceCheck check = createCheck(0, 1, 2);
    simulation.nodes.stream().limit(2).forEach(FenceCheckScenarioTest::stopSilently);

    assertThat(isConfirmedWithin(check, 3 * SECOND)).isFalse();

    assertThat(failures).singleElement().asString().contains("no majority");
  }

  @Test
  void countsNoNodeUntilItHasAnEntryOfTheLedger() {
    FenceCheck check = createCheck(0);
    AtomicBoolean confirmed = addWaiter(check);
    assertThat(simulation.runUntil(confirmed::get, SECOND)).isFalse();

    storeEntry(simulation.nodes.get(2));

    assertThat(simulation.runUntil(confirmed::get, 110 * MILLISECOND)).isTrue();
  }

  @Test
  void confirmsOneLedgerWhileAnotherHasNoMajority() {
    FenceCheck check = createCheck(0, 1, 2);
    addWaiter(checker.createCheck(LEDGER_ID + 1, simulation.getEnsemble(), failures::add));

    for (int count = 0; count < 100; count++) {
      assertThat(isConfirmedWithin(check, 6 * MILLISECOND)).isTrue();
    }
  }

  @Test
  void ignoresTheHeldVotesOfARoundBeforeTheCall() {
    FenceCheck check = createCheck(0, 1, 2);
    AtomicBoolean earlier = addWaiter(check);
    simulation.runFor(1);
    network.freeze();
    simulation.runFor(SECOND);
    simulation.nodes.forEach(node -> node.submitFence(LEDGER_ID).isDone());
    simulation.runFor(SECOND);

    AtomicBoolean later = addWaiter(check);
    network.resume();
    simulation.runFor(SECOND);

    assertThat(earlier).isTrue();
    assertThat(later).isFalse();
    assertThat(failures).singleElement().asString().contains("has fenced");
  }

  @Test
  void voidsTheVoteOfALostConnection() {
    FenceCheck check = createCheck(0);
    AtomicBoolean confirmed = addWaiter(check);
    simulation.runFor(100 * MILLISECOND);

    simulation.nodes.getFirst().crash();
    simulation.runFor(500 * MILLISECOND);
    storeEntry(simulation.nodes.get(1));

    assertThat(simulation.runUntil(confirmed::get, 3 * SECOND)).isFalse();
  }
}

package io.lineal.queue.ledger;

import static io.lineal.queue.ledger.Simulation.MILLISECOND;
import static io.lineal.queue.ledger.Simulation.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.ledger.LogModel.Violation;
import io.lineal.queue.ledger.Simulation.Bug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Competing leaders under random faults, with the invariants of {@link LogModel}. Then the faults
 * end, with a minority of the nodes down for good, and the log must work and hold every entry.
 */
final class LedgerSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("lineal.queue.seeds", 2000);
  private static final int STEP_COUNT = 60;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNoCommittedEntry(boolean replacesDisks) {
    long ledgerCount = 0;
    long survivorCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        LogModel model = runSeed(seed, null, replacesDisks);
        ledgerCount += model.getLastLedgerId();
        survivorCount += model.getUncommittedSurvivorCount();
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed + " fails", e);
      }
    }

    // The faults leave the runs enough takeovers, with entries in flight, to prove something.
    assertThat(ledgerCount).isGreaterThan(5L * SEED_COUNT);
    assertThat(survivorCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "FENCE_INVISIBLE_TO_CHECK",
        "VERDICT_COUNTS_FOR_NEXT_ROUND",
        "ROUND_NUMBER_REUSED",
        "VERDICT_CACHED"
      })
  void findsAPlantedBug(Bug bug) {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < SEED_COUNT; seed++) {
                runSeed(seed, bug, bug == Bug.DISK_NOT_REGISTERED);
              }
            })
        .isInstanceOf(Violation.class);
  }

  private static LogModel runSeed(int seed, @Nullable Bug bug, boolean replacesDisks) {
    Simulation simulation = new Simulation(seed, List.of(3, 3, 3, 5, 1).get(seed % 5), bug);
    simulation.faultRate = simulation.drawElement(List.of(0.0, 0.01, 0.03, 0.1, 0.2));
    LogModel model = new LogModel(simulation);
    List<LedgerClient> clients =
        Stream.generate(() -> SimulatedNetwork.startClient(simulation)).limit(3).toList();
    for (int step = 0; step < STEP_COUNT; step++) {
      if (replacesDisks && simulation.nodes.size() > 1 && simulation.random.nextInt(15) == 0) {
        simulation.replaceDisk(simulation.drawElement(simulation.nodes));
      }
      runRandomStep(simulation, model, simulation.drawElement(clients));
      simulation.runFor(simulation.random.nextLong(1L << simulation.random.nextInt(10, 20)));
    }
    checkLiveness(simulation, model, simulation.drawElement(clients));
    return model;
  }

  private static void runRandomStep(Simulation simulation, LogModel model, LedgerClient client) {
    switch (simulation.random.nextInt(8)) {
      case 0 -> {
        SimulatedNode node = simulation.drawElement(simulation.nodes);
        node.crash();
        node.silentWhenDown = simulation.random.nextInt(8) == 0;
        node.schedule(simulation.random.nextLong(200 * MILLISECOND), () -> node.running = true);
      }
      case 1, 2 -> {
        List<EntryAddress> addresses = model.listReadableEntries();
        if (!addresses.isEmpty()) {
          var _ = readEntry(simulation, model, client, simulation.drawElement(addresses));
        }
      }
      default ->
          new SimulatedLeader(simulation, model, client).start(simulation.random.nextInt(60));
    }
  }

  private static CompletableFuture<Void> readEntry(
      Simulation simulation, LogModel model, LedgerClient client, EntryAddress address) {
    return client
        .readEntries(address, simulation.getEnsemble(), 3, 1000)
        .thenAccept(entries -> model.checkRead(address, entries));
  }

  private static void checkLiveness(Simulation simulation, LogModel model, LedgerClient client) {
    simulation.faultRate = 0;
    simulation.runFor(SECOND);
    simulation.supersededNodes.forEach(SimulatedNode::crash);
    simulation.supersededNodes.clear();
    simulation.nodes.stream().limit(simulation.nodes.size() / 2).forEach(SimulatedNode::crash);
    simulation.runFor(5 * SECOND);

    for (EntryAddress address : model.listReadableEntries()) {
      CompletableFuture<Void> read = readEntry(simulation, model, client, address);
      if (!simulation.runUntil(read::isDone, SECOND) || read.isCompletedExceptionally()) {
        throw new Violation(address + " cannot be read after the faults");
      }
    }
    SimulatedLeader leader = new SimulatedLeader(simulation, model, client);
    leader.start(10);
    simulation.runFor(SECOND);
    if (leader.getCommittedCount() < 10) {
      throw new Violation("the log commits nothing after the faults");
    }
  }
}

package io.lineal.queue.ledger;

import static io.lineal.queue.ledger.Simulation.MILLISECOND;
import static io.lineal.queue.ledger.Simulation.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.queue.ledger.LogModel.Violation;
import io.lineal.queue.ledger.Simulation.Bug;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Leaders that check their fences under random faults, freeze with replies in flight, and are
 * replaced. No check that is called after a recovery of its ledger may be confirmed.
 */
final class FenceCheckSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("lineal.queue.seeds", 2000);
  private static final int STEP_COUNT = 60;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void confirmsNoCheckOfARecoveredLedger(boolean replacesDisks, boolean pacesLoops) {
    long confirmedCount = 0;
    long supersededCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        Run run = new Run(seed, null);
        run.simulation.pacesLoops = pacesLoops;
        LogModel model = run.runSteps(replacesDisks);
        confirmedCount += model.getConfirmedCheckCount();
        supersededCount += model.getSupersededCheckCount();
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed + " fails", e);
      }
    }

    assertThat(confirmedCount).isGreaterThan(20L * SEED_COUNT);
    assertThat(supersededCount).isGreaterThan(2L * SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "FENCE_LOST_IN_CRASH",
        "IDENTITY_NOT_CHECKED",
        "DISK_NOT_REGISTERED",
        "FENCE_INVISIBLE_TO_CHECK",
        "VERDICT_COUNTS_FOR_NEXT_ROUND",
        "ROUND_NUMBER_REUSED",
        "VERDICT_CACHED"
      })
  void findsAStaleConfirmationWithAPlantedBug(Bug bug) {
    assertThat(
            IntStream.range(0, SEED_COUNT)
                .filter(seed -> confirmsStaleCheck(seed, bug))
                .findFirst())
        .as("a seed that finds %s", bug)
        .isPresent();
  }

  private static boolean confirmsStaleCheck(int seed, Bug bug) {
    try {
      new Run(seed, bug).runSteps(bug == Bug.DISK_NOT_REGISTERED);
      return false;
    } catch (Violation violation) {
      return String.valueOf(violation.getMessage()).startsWith(LogModel.STALE_CONFIRMATION);
    }
  }

  /** Only the fence checks of a shard freeze, so that its appends do not reveal a fence to them. */
  private record Shard(LedgerClient client, SimulatedNetwork checkNetwork, FenceChecker checker) {}

  private static final class Run {
    private final Simulation simulation;
    private final LogModel model;
    private final List<Shard> shards;
    private boolean reading = true;

    Run(int seed, @Nullable Bug bug) {
      simulation = new Simulation(seed, List.of(3, 3, 3, 5, 1).get(seed % 5), bug);
      simulation.faultRate = simulation.drawElement(List.of(0.0, 0.01, 0.03, 0.1, 0.2));
      model = new LogModel(simulation);
      shards = Stream.generate(this::createShard).limit(3).toList();
    }

    private Shard createShard() {
      SimulatedNetwork checkNetwork = new SimulatedNetwork(simulation);
      return new Shard(
          SimulatedNetwork.startClient(simulation),
          checkNetwork,
          checkNetwork.createFenceChecker());
    }

    LogModel runSteps(boolean replacesDisks) {
      for (int step = 0; step < STEP_COUNT; step++) {
        if (replacesDisks && simulation.nodes.size() > 1 && simulation.random.nextInt(8) == 0) {
          simulation.replaceDisk(simulation.drawElement(simulation.nodes));
        }
        runRandomStep(simulation.drawElement(shards));
        simulation.runFor(simulation.random.nextLong(1L << simulation.random.nextInt(10, 20)));
      }
      checkLiveness(simulation.drawElement(shards));
      return model;
    }

    private void runRandomStep(Shard shard) {
      switch (simulation.random.nextInt(10)) {
        case 0 -> {
          SimulatedNode node = simulation.drawElement(simulation.nodes);
          node.crash();
          node.silentWhenDown = simulation.random.nextInt(8) == 0;
          node.schedule(simulation.random.nextLong(200 * MILLISECOND), () -> node.running = true);
        }
        case 1, 2 -> shard.checkNetwork().freeze();
        case 3, 4, 5, 6, 7 -> shard.checkNetwork().resume();
        default -> {
          SimulatedLeader leader = new SimulatedLeader(simulation, model, shard.client());
          leader.setFirstCommitListener(ledgerId -> addReader(shard, ledgerId));
          // A leader without an entry leaves only its fence to reveal it.
          leader.start(simulation.random.nextInt(3));
        }
      }
    }

    private void addReader(Shard shard, int ledgerId) {
      AtomicBoolean failed = new AtomicBoolean();
      FenceCheck check =
          shard.checker().createCheck(ledgerId, simulation.getEnsemble(), _ -> failed.set(true));
      callRepeatedly(check, ledgerId, failed);
    }

    /** Calls come in bursts, so that some arrive while a round is in flight. */
    private void callRepeatedly(FenceCheck check, int ledgerId, AtomicBoolean failed) {
      if (reading && !failed.get()) {
        check.addWaiter(model.startFenceCheck(ledgerId));
        long maxDelay = simulation.random.nextInt(8) == 0 ? 200 * MILLISECOND : 2 * MILLISECOND;
        simulation.schedule(
            simulation.random.nextLong(maxDelay), () -> callRepeatedly(check, ledgerId, failed));
      }
    }

    /** The faults end, with a minority of the nodes down for good. */
    private void checkLiveness(Shard shard) {
      simulation.faultRate = 0;
      reading = false;
      shards.forEach(each -> each.checkNetwork().resume());
      simulation.runFor(SECOND);
      simulation.supersededNodes.forEach(SimulatedNode::crash);
      simulation.supersededNodes.clear();
      simulation.nodes.stream().limit(simulation.nodes.size() / 2).forEach(SimulatedNode::crash);
      simulation.runFor(5 * SECOND);

      AtomicBoolean confirmed = new AtomicBoolean();
      SimulatedLeader leader = new SimulatedLeader(simulation, model, shard.client());
      leader.setFirstCommitListener(
          ledgerId ->
              shard
                  .checker()
                  .createCheck(ledgerId, simulation.getEnsemble(), _ -> {})
                  .addWaiter(() -> confirmed.set(true)));
      leader.start(1);
      if (!simulation.runUntil(confirmed::get, SECOND)) {
        throw new Violation("no fence check is confirmed after the faults");
      }
    }
  }
}

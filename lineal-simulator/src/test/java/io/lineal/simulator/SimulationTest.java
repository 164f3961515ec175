package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulator.seedCount", 1000);

  @Test
  void fixedSeedsKeepEveryPropertyAndReachEveryPath() {
    SeedRunner runner = new SeedRunner(0, SEED_COUNT);

    assertThat(runner.getFailures()).as("failures by seed; see docs/simulator.md").isEmpty();
    assertThat(runner.getSeedCounts().keySet())
        .containsAll(Stream.of(Coverage.values()).filter(Coverage::isCommon).toList());
  }

  /** The only other established site is removed just as an added one starts to serve. */
  @Test
  void logIsKeptForAnAddedSiteThatServesBeforeItsPhaseIsCommittedHere() {
    assertThat(new SeedRunner(1467, 1).getFailures()).isEmpty();
  }

  @Test
  void seedReplaysExactly() {
    for (long seed = 0; seed < 10; seed++) {
      Simulation first = new Simulation(seed);
      Simulation second = new Simulation(seed);
      first.run();
      second.run();

      assertThat(second.getEventCount()).isEqualTo(first.getEventCount());
      assertThat(second.getCoverage()).isEqualTo(first.getCoverage());
    }
  }
}

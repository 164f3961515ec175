package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Runs the seed that the system property {@code simulator.seed} names. */
@EnabledIfSystemProperty(named = "simulator.seed", matches = "-?[0-9]+")
class ReplayTest {
  @Test
  void seedKeepsEveryProperty() {
    assertThatNoException().isThrownBy(new Simulation(Long.getLong("simulator.seed"))::run);
  }
}

package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Needs the jars of the previous release, which {@code .ci/build-previous-release} makes. */
@EnabledIfEnvironmentVariable(named = RollingUpgradeTest.JAR_DIRECTORY_VARIABLE, matches = ".+")
final class RollingUpgradeTest {
  static final String JAR_DIRECTORY_VARIABLE = "LINEAL_PREVIOUS_RELEASE";

  @Test
  void upgradeAndRollbackFailNoRequest() {
    CommandResult result =
        runCommand(
            "check",
            "--scenario",
            "upgrade",
            "--previous-release",
            System.getenv(JAR_DIRECTORY_VARIABLE),
            "--sites",
            2,
            "--duration",
            20,
            "--rate",
            100,
            "--output-directory",
            "target/check");

    assertThat(result.exitCode()).as(result.output() + result.errors()).isZero();
  }
}

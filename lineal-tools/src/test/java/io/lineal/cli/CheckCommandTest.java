package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.check.CheckRun;
import io.lineal.check.fault.Scenario;
import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.check.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CheckCommandTest {
  @TempDir private Path directory;

  /** A failed run keeps its evidence in target/check. */
  @ParameterizedTest
  @ValueSource(strings = {"frozen-leader", "crash-before-publication"})
  void scenarioPasses(String scenario) throws IOException {
    CommandResult result =
        runCommand(
            "check",
            "--scenario",
            scenario,
            "--duration",
            10,
            "--rate",
            100,
            "--output-directory",
            "target/check",
            "--json");
    assertThat(result.exitCode()).as(result.output() + result.errors()).isZero();
    JsonNode counts = result.parseJson().path("counts");
    assertThat(counts.path("faults").asLong()).isPositive();
    assertThat(counts.path("moves").asLong()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"reused-address", "suspended-leader"})
  void sandboxScenarioPasses(String scenario) throws IOException {
    assumeThat(Sandbox.findMissingFacilities(Scenario.parse(scenario).getSandboxFeatures()))
        .isEmpty();
    assertShortRunPasses(scenario, 1, 1);
  }

  static void assertShortRunPasses(String scenario, int siteCount, int durationSeconds) {
    CommandResult result =
        runCommand(
            "check",
            "--scenario",
            scenario,
            "--records",
            5000,
            "--sites",
            siteCount,
            "--duration",
            durationSeconds,
            "--rate",
            100,
            "--output-directory",
            "target/check");
    assertThat(result.exitCode()).as(result.output() + result.errors()).isZero();
  }

  @Test
  void listsScenarios() {
    assertThat(runCommand("check", "--list").assertSuccess().output())
        .contains("storage-node-death", "site-cut-off", "random");
  }

  @Test
  void keptHistoryShowsItsViolation() throws IOException {
    Call staleRead =
        new Call(
            1,
            0,
            Call.Protocol.JAVA,
            0,
            "",
            Request.createRead("key", Request.Level.ANY, 5),
            0,
            1,
            Response.createForRead(0, 0, Map.of()));
    Path file = directory.resolve(CheckRun.HISTORY_FILE);
    new History(
            History.FORMAT_VERSION,
            List.of(),
            Set.of(),
            List.of(),
            List.of(staleRead),
            List.of(),
            List.of())
        .write(file);
    CommandResult result = runCommand("check", "--history", file);
    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains("Violation of P5", staleRead.toString());
  }

  @Test
  void refusesBadInput() throws IOException {
    runCommand("check").assertFailure(2, "--scenario");
    runCommand("check", "--scenario", "flood").assertFailure(2, "unknown scenario 'flood'");
    runCommand("check", "--scenario", "random", "--duration", 0)
        .assertFailure(2, "--duration is 0");
    runCommand("check", "--scenario", "site-takeover", "--sites", 2)
        .assertFailure(2, "--sites is 2");
    runCommand("check", "--history", Files.writeString(directory.resolve("text"), "text"))
        .assertFailure(1, "cannot read the history");
  }
}

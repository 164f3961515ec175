package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of one {@code lineal} command, run in this process. */
record CommandResult(int exitCode, String output, String errors) {
  static CommandResult runCommand(Object... arguments) {
    return runWithErrorWriter(new StringWriter(), arguments);
  }

  /** Runs a command against {@code cluster}, with a timeout that suffices on a busy machine. */
  static CommandResult runAt(LocalCluster cluster, Object... arguments) {
    Stream<Object> options = Stream.of("--directory", cluster.getDirectory(), "--timeout", "10s");
    return runCommand(Stream.concat(Stream.of(arguments), options).toArray());
  }

  static CommandResult runWithErrorWriter(StringWriter errors, Object... arguments) {
    StringWriter output = new StringWriter();
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode =
        Lineal.createCommandLine(Lineal.createRootCommand(words))
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(words);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  CommandResult assertSuccess() {
    assertThat(exitCode).as(errors).isZero();
    return this;
  }

  void assertFailure(int expectedExitCode, String expectedCause) {
    assertThat(errors).contains(expectedCause).doesNotContain("\tat ");
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }

  JsonNode parseJson() throws IOException {
    return new ObjectMapper().readTree(assertSuccess().output);
  }
}

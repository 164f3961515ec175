package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ExitCode;

/** This module's class path is that of the server archive: it has no {@link ToolProvider}. */
class ServerArchiveTest {
  private final StringWriter output = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"demo", "cluster start --directory d", "bench --rate 5", "check -x"})
  void toolCommandNamesTheToolsArchive(String command) {
    assertThat(runCommand(command)).isEqualTo(ExitCode.USAGE);
    assertThat(output.toString())
        .startsWith(
            "lineal: the command '" + command.split(" ", -1)[0] + "' is not in the server archive")
        .contains("lineal-tools")
        .hasLineCount(1);
  }

  @Test
  void changeOfALocalClusterNamesTheToolsArchive() {
    assertThat(runCommand("site remove --directory d --site eu")).isEqualTo(ExitCode.USAGE);
    assertThat(output.toString()).contains("local cluster is not in the server archive");
  }

  @Test
  void helpListsNoToolCommand() {
    assertThat(runCommand("--help")).isEqualTo(ExitCode.OK);
    assertThat(output.toString()).contains("  server ", "  backup ").doesNotContain("  bench ");
  }

  private int runCommand(String command) {
    String[] arguments = command.split(" ", -1);
    PrintWriter writer = new PrintWriter(output);
    return Lineal.createCommandLine(Lineal.createRootCommand(arguments))
        .setOut(writer)
        .setErr(writer)
        .execute(arguments);
  }
}

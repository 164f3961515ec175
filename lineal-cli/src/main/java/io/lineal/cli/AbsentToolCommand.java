package io.lineal.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Unmatched;

/** Takes the names of the tool commands in the server archive, and says where they are. */
@Command(hidden = true, description = "Is in the lineal-tools archive, not in the server archive.")
final class AbsentToolCommand implements Callable<Integer> {
  static final List<String> NAMES = List.of("demo", "cluster", "bench", "check", "convert-stores");

  @Spec private CommandSpec spec;

  @Unmatched
  @SuppressWarnings("UnusedVariable") // Its presence makes picocli accept any arguments.
  private List<String> arguments = new ArrayList<>();

  @Override
  public Integer call() {
    spec.commandLine()
        .getErr()
        .println("lineal: " + ToolProvider.describeAbsence("the command '" + spec.name() + "'"));
    return ExitCode.USAGE;
  }
}

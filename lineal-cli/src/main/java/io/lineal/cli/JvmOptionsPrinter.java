package io.lineal.cli;

import io.lineal.cluster.JvmOptions;
import io.lineal.cluster.JvmOverrides;
import io.lineal.cluster.Machine;
import io.lineal.config.ConfigException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Prints, one per line, the options with which bin/lineal starts a long-running command. */
public final class JvmOptionsPrinter {
  private JvmOptionsPrinter() {}

  /** {@code arguments} are those of the {@code lineal} command. */
  public static void main(String[] arguments) {
    JvmOverrides.readEnvironment("JAVA_TOOL_OPTIONS", "LINEAL_JAVA_OPTIONS")
        .adjustOptions(selectOptions(arguments))
        .forEach(System.out::println);
  }

  static List<String> selectOptions(String... arguments) {
    try {
      ParseResult command =
          Lineal.createCommandLine(Lineal.createRootCommand(arguments))
              .parseArgs(arguments)
              .subcommand();
      CommandLine parser = command.commandSpec().commandLine();
      boolean runs = !parser.isUsageHelpRequested() && !parser.isVersionHelpRequested();
      if (runs && parser.getCommand() instanceof ServerCommand server) {
        return server.getJvmOptions();
      }
      if (runs
          && (parser.getCommand() instanceof TransferCommand
              || parser.getCommand() instanceof WatchCommand
              || parser.getCommand() instanceof BackupCommand
              || parser.getCommand() instanceof RestoreCommand)) {
        return JvmOptions.forTransfer();
      }
      if (runs
          && (parser.getCommand() instanceof BenchCommand
              || parser.getCommand() instanceof CheckCommand
              || parser.getCommand() instanceof DemoCommand)) {
        return JvmOptions.forGenerator(Machine.detect(), !command.hasMatchedOption("--config"));
      }
    } catch (ParameterException | ConfigException reportedByTheCommand) {
      // The command meets the same error, and reports it with the right exit code.
    }
    return JvmOptions.forTool(Machine.detect());
  }
}

package io.lineal.cli;

import io.lineal.config.ConfigException;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.JvmOverrides;
import io.lineal.server.process.Machine;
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
      if (runs && parser.getCommand() instanceof JvmOptionsProvider provider) {
        return provider.getJvmOptions();
      }
    } catch (ParameterException | ConfigException reportedByTheCommand) {
      // The command meets the same error, and reports it with the right exit code.
    }
    return JvmOptions.forTool(Machine.detect());
  }
}

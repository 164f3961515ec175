package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.Address;
import io.lineal.config.Units;
import io.lineal.protocol.Build;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code lineal} command. Exit codes: 0 success, 1 failure, 2 usage. */
@Command(
    name = "lineal",
    description = "A geo-replicated record store with per-record mastering.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Lineal.VersionProvider.class)
public final class Lineal {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ServerCommand.class,
          NodeCommand.class,
          PreflightCommand.class,
          UpgradeCommand.class,
          GetCommand.class,
          SetCommand.class,
          SetIfAbsentCommand.class,
          IncrementCommand.class,
          DeleteCommand.class,
          ScanCommand.class,
          LocateCommand.class,
          StatusCommand.class,
          HotKeysCommand.class,
          SlowRequestsCommand.class,
          MoveCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          WatchCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          VerifyCommand.class,
          SiteCommand.class,
          PrefixCommand.class,
          CertsCommand.class,
          EncryptionCommand.class,
          IdentityCommand.class);

  private Lineal() {}

  public static void main(String[] arguments) throws IOException {
    System.exit(runCommand(createRootCommand(arguments), arguments));
  }

  /** Runs {@code command} as the process's main program, with UTF-8 text in any locale. */
  public static int runCommand(Object command, String[] arguments) throws IOException {
    Utf8Locale.restartIfNeeded();
    Locale.setDefault(Locale.ROOT); // For the libraries; the build forbids its use in Lineal.
    PrintWriter output = createWriter(FileDescriptor.out);
    PrintWriter errors = createWriter(FileDescriptor.err);
    for (int index = 0; index < arguments.length; index++) {
      if (!isDecodedExactly(arguments[index])) {
        errors.printf(
            Locale.ROOT,
            Utf8Locale.isActive()
                ? "lineal: argument %d is not UTF-8; for binary keys and values, use --base64%n"
                : "lineal: argument %d is not ASCII, and the locale C.UTF-8 is not installed%n",
            index + 1);
        return ExitCode.USAGE;
      }
    }
    int exitCode = createCommandLine(command).setOut(output).setErr(errors).execute(arguments);
    errors.flush();
    if (output.checkError() && exitCode == ExitCode.OK && !isOutputAPipe()) {
      errors.println("lineal: cannot write to standard output");
      return ExitCode.SOFTWARE;
    }
    return exitCode;
  }

  /** A reader such as {@code head} closes its pipe on purpose. */
  private static boolean isOutputAPipe() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().startsWith("pipe:");
  }

  /** The JVM substitutes U+FFFD for the bytes that it cannot decode. */
  private static boolean isDecodedExactly(String argument) {
    return argument.indexOf('\uFFFD') < 0;
  }

  private static PrintWriter createWriter(FileDescriptor stream) {
    return new PrintWriter(new FileOutputStream(stream), /* autoFlush= */ true, UTF_8);
  }

  /**
   * Returns this command with the subcommand that {@code arguments} start with, or else with all.
   * Building the models of all takes 0.3 s (journal/command-start-time.md).
   */
  static CommandSpec createRootCommand(String... arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    CommandLine root = new CommandLine(new Lineal());
    Optional<Class<?>> named =
        findCommand(SUBCOMMANDS, name).or(() -> findCommand(listToolCommands(), name));
    if (named.isPresent()) {
      return root.addSubcommand(named.get()).getCommandSpec();
    }
    List<Class<?>> toolCommands = listToolCommands();
    toolCommands.forEach(root::addSubcommand);
    if (toolCommands.isEmpty()) {
      AbsentToolCommand.NAMES.forEach(tool -> root.addSubcommand(tool, new AbsentToolCommand()));
    }
    SUBCOMMANDS.forEach(root::addSubcommand);
    return root.addSubcommand(CommandLine.HelpCommand.class).getCommandSpec();
  }

  private static List<Class<?>> listToolCommands() {
    return ToolProvider.findProvider().map(ToolProvider::listCommands).orElse(List.of());
  }

  private static Optional<Class<?>> findCommand(List<Class<?>> commands, String name) {
    return commands.stream()
        .filter(type -> type.getAnnotation(Command.class).name().equals(name))
        .findFirst();
  }

  static CommandLine createCommandLine() {
    return createCommandLine(createRootCommand());
  }

  /** Gives {@code command} the parsing rules and error reports of every Lineal command. */
  public static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false) // Keys and values may start with '@'.
        .setPosixClusteredShortOptionsAllowed(false) // Or the key "-h3kQ" would ask for help.
        .registerConverter(Duration.class, createConverter(Units::parseDuration))
        .registerConverter(Address.class, createConverter(Address::parse))
        .setExecutionExceptionHandler(Lineal::reportFailure);
  }

  /** Adapts a parser, so that its refusal is a usage error. */
  public static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  /** Prints one line for a failure of the input or the environment, and a stack trace for a bug. */
  private static int reportFailure(Exception failure, CommandLine command, ParseResult arguments) {
    Exception cause = failure instanceof UncheckedIOException io ? io.getCause() : failure;
    if (cause instanceof IOException
        || cause instanceof IllegalArgumentException
        || cause instanceof IllegalStateException) {
      boolean needsType = cause instanceof FileSystemException || cause.getMessage() == null;
      command.getErr().println("lineal: " + (needsType ? cause : cause.getMessage()));
    } else {
      failure.printStackTrace(command.getErr());
    }
    command.getErr().flush();
    return ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"lineal " + Build.getVersion()};
    }
  }
}

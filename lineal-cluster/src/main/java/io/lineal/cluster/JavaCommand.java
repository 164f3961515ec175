package io.lineal.cluster;

import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.JvmOverrides;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Builds the command of a child JVM that has this JVM's runtime and class path. */
public final class JavaCommand {
  private JavaCommand() {}

  /**
   * The child gets a session of its own, so a terminal's Ctrl-C or hangup does not reach it.
   *
   * @param commandPrefix a command that runs the rest of its command line, or empty
   */
  public static ProcessBuilder createBuilder(
      List<String> commandPrefix,
      List<Integer> cpus,
      List<String> jvmOptions,
      List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add("setsid");
    command.addAll(commandPrefix);
    command.addAll(
        List.of(
            "taskset",
            "--cpu-list",
            cpus.stream().map(String::valueOf).collect(Collectors.joining(","))));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOverrides.readEnvironment("JAVA_TOOL_OPTIONS").adjustOptions(jvmOptions));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    // Not an argument: ProcessHandle reports no arguments for a command line over 4 KiB.
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", JvmOptions.MALLOC_ARENA_COUNT);
    return builder;
  }

  private static String getAbsoluteClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}

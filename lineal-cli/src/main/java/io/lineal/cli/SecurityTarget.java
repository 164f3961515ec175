package io.lineal.cli;

import static java.util.Objects.requireNonNull;

import io.lineal.admin.LocalClusterFiles;
import io.lineal.config.ClusterConfig;
import io.lineal.security.SecurityAdmin;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that choose the cluster whose security directory a command changes. */
final class SecurityTarget {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIRECTORY",
      description = "The directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A configuration file with security_directory.")
  private @Nullable Path configFile;

  ClusterConfig readConfig() throws IOException {
    if ((directory == null) == (configFile == null)) {
      throw new ParameterException(
          spec.commandLine(), "Specify exactly one of --directory and --config");
    }
    return directory != null
        ? LocalClusterFiles.readConfig(directory)
        : ClusterConfig.read(requireNonNull(configFile));
  }

  SecurityAdmin openAdmin() throws IOException {
    return new SecurityAdmin(readConfig());
  }
}

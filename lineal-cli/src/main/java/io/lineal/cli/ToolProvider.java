package io.lineal.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** What the tools archive adds to the {@code lineal} command. The server archive has none. */
public interface ToolProvider {
  static Optional<ToolProvider> findProvider() {
    return ServiceLoader.load(ToolProvider.class).findFirst();
  }

  /** Returns the message for a {@code feature} that needs a provider. */
  static String describeAbsence(String feature) {
    return feature
        + " is not in the server archive; use bin/lineal of the lineal-tools archive or of a checkout";
  }

  /** Returns the classes of further subcommands. */
  List<Class<?>> listCommands();

  LocalClusterEditor attachLocalCluster(Path directory) throws IOException;
}

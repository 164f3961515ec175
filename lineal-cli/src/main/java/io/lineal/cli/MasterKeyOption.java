package io.lineal.cli;

import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKeyFile;
import io.lineal.encryption.MasterKeys;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names the master keys of a backup. */
final class MasterKeyOption {
  @Option(
      names = "--master-keys",
      paramLabel = "FILE",
      description =
          "The backup's master keys, or a script that prints them. Default: those of --directory or --config.")
  private @Nullable Path file;

  /** A file's keys, and those of the {@code private/retired.keys} beside it. */
  private record KeysWithRetired(MasterKeyFile current) implements Keyring.Source {
    @Override
    public MasterKeys readKeys() throws IOException {
      MasterKeyFile retired =
          new SecurityDirectory(current.path().resolveSibling("")).getRetiredKeyFile();
      // Only the administrator can enter that directory.
      return Files.isReadable(retired.path())
          ? current.readKeys().withKeys(retired.readKeys().keys())
          : current.readKeys();
    }

    @Override
    public String toString() {
      return "--master-keys " + current;
    }
  }

  private record NoKeys() implements Keyring.Source {
    @Override
    public MasterKeys readKeys() {
      return MasterKeys.EMPTY;
    }

    @Override
    public String toString() {
      return "a command without --master-keys";
    }
  }

  boolean isGiven() {
    return file != null;
  }

  Keyring.Source getSource(ClusterSelector cluster) throws IOException {
    if (file != null) {
      if (Files.notExists(file)) {
        throw new IllegalArgumentException("--master-keys " + file + " does not exist");
      }
      return new KeysWithRetired(new MasterKeyFile(file));
    }
    return cluster
        .readConfig()
        .flatMap(SecurityDirectory::find)
        .<Keyring.Source>map(directory -> new KeysWithRetired(directory.getMasterKeyFile()))
        .orElseGet(NoKeys::new);
  }
}

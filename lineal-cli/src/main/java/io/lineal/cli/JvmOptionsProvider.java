package io.lineal.cli;

import java.util.List;

/** A long-running command that chooses the options of its JVM. */
public interface JvmOptionsProvider {
  /** Runs in an earlier JVM than the command, after its arguments are parsed. */
  List<String> getJvmOptions();
}

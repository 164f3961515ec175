package io.lineal.protocol;

import java.util.Objects;

/** Describes the running build. */
public final class Build {
  private Build() {}

  /** Returns the release, or "development" for classes that are in no jar. */
  public static String getVersion() {
    return Objects.toString(Build.class.getPackage().getImplementationVersion(), "development");
  }
}

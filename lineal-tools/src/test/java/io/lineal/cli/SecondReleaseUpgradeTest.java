package io.lineal.cli;

/** Runs the tests of {@link UpgradeTest} on the directories of release 0.2.0. */
final class SecondReleaseUpgradeTest extends UpgradeTest {
  @Override
  String getRelease() {
    return "0.2.0";
  }
}

package io.lineal.cli;

/** Runs the tests of {@link UpgradeTest} on the directories of release 0.2.1. */
final class ThirdReleaseUpgradeTest extends UpgradeTest {
  @Override
  String getRelease() {
    return "0.2.1";
  }
}

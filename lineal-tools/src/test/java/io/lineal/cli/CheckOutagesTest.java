package io.lineal.cli;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A class apart from {@link CheckCommandTest}, so that the two can run in different JVMs at once.
 */
final class CheckOutagesTest {
  @ParameterizedTest
  @CsvSource({"storage-node-death, 2", "site-cut-off, 3"})
  void scenarioPasses(String scenario, int siteCount) {
    CheckCommandTest.assertShortRunPasses(scenario, siteCount, 10);
  }
}

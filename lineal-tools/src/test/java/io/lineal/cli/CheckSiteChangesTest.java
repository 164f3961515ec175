package io.lineal.cli;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A class apart from {@link CheckCommandTest}, so that the two can run in different JVMs at once.
 */
final class CheckSiteChangesTest {
  @ParameterizedTest
  @CsvSource({"site-takeover, 3", "site-replace, 2", "prefix-inserts, 2"})
  void scenarioPasses(String scenario, int siteCount) {
    CheckCommandTest.assertShortRunPasses(scenario, siteCount, 10);
  }
}

package io.lineal.check.verify;

import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each fault is at site 0, and one call is refused during it. */
final class SiteChangeCheckTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @ParameterizedTest
  @CsvSource({"ADD_SITE, 0, P27", "ADD_SITE, 1, P27", "REMOVE_SITE, 0, ''", "REMOVE_SITE, 1, P27"})
  void acceptsFailureOnlyAtRemovedSite(Fault.Kind kind, int site, String expectedProperty) {
    history.addFault(Fault.Kind.ADD_SITE, 500, 0);

    assertThat(findViolatedProperty(kind, site, createUpdate())).isEqualTo(expectedProperty);
  }

  @ParameterizedTest
  @CsvSource({
    "TOKEN, CUT_SITE, 0, P28",
    "TOKEN, KILL, 0, ''",
    "TOKEN, KILL, 1, P28",
    "INSERT, KILL, 1, ''",
    "INSERT, CHANGE_PREFIX, 1, P28"
  })
  void insertUnderPrefixNeedsOnlyItsOwnSite(
      KeyClass keyClass, Fault.Kind kind, int site, String expectedProperty) {
    history.addFault(Fault.Kind.CHANGE_PREFIX, 500, 0);
    Request insert = Request.createReplace(keyClass.createKey("run", 0), List.of());

    assertThat(findViolatedProperty(kind, site, insert)).isEqualTo(expectedProperty);
  }

  private String findViolatedProperty(Fault.Kind kind, int site, Request request) {
    history.advanceClock(1000).addFault(kind, 5000, 0);
    history.useSite(site).addFailure(request, Outcome.REFUSED);
    return String.join(" ", history.findViolatedProperties());
  }
}

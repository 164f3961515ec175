package io.lineal.check.verify;

import static io.lineal.check.verify.HistoryBuilder.KEY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import io.lineal.check.history.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Site 0 has written versions 1 and 2, and a session reads at site 1. */
final class DefaultReadTest {
  private final HistoryBuilder history =
      new HistoryBuilder()
          .addWrite(createUpdate(), 1)
          .addWrite(createUpdate(), 2)
          .useSite(1)
          .useSession(9);

  @Test
  void detectsAStaleReadOfAKeyThatTheTokenDoesNotList() {
    addReadOfFirstVersion(Level.DEFAULT, 0);
    assertThat(history.findViolatedProperties()).containsExactly("P6");
  }

  @Test
  void detectsAStaleReadAtTheListedVersion() {
    addReadOfFirstVersion(Level.DEFAULT, 1);
    assertThat(history.findViolatedProperties()).containsExactly("P6");
  }

  @Test
  void acceptsAStaleReadAtTheListedVersionThatNamesALocalLevel() {
    addReadOfFirstVersion(Level.MONOTONIC, 1);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"MONOTONIC", "ANY"})
  void detectsAReadBelowTheListedVersion(Level level) {
    addReadOfFirstVersion(level, 2);
    assertThat(history.findViolatedProperties()).containsExactly("P5");
  }

  @Test
  void acceptsAnyReadsOfAnUnlistedKeyThatGoBackwards() {
    history.addRead(Level.ANY, 2, 2);
    addReadOfFirstVersion(Level.ANY, 0);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  private void addReadOfFirstVersion(Level level, long listedVersion) {
    history.addCall(
        Request.createRead(KEY, level, 0).withListedVersion(listedVersion),
        Response.createForRead(1, 0, Map.of(Request.WRITER_FIELD, 1L)));
  }
}

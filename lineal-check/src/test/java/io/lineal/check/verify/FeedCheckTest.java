package io.lineal.check.verify;

import static io.lineal.check.verify.TestRecords.createStore;
import static io.lineal.protocol.ChangePage.Kind.DELTA;
import static io.lineal.protocol.ChangePage.Kind.SNAPSHOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ChangeBatch;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedCheckTest {
  private final FeedCheck check = new FeedCheck();

  @BeforeEach
  void applyFirstVersions() {
    applyEvent(SNAPSHOT, 4);
    applyEvent(DELTA, 5);
  }

  @Test
  void acceptsAnnouncedSkip() {
    check.applyBatch(new ChangeBatch(0, new ChangePage(List.of(), Bytes.EMPTY, true, false, 0, 0)));
    applyEvent(SNAPSHOT, 9);

    assertThat(check.findViolations(createStore(9, "v9"))).isEmpty();
  }

  @Test
  void findsUnannouncedSkip() {
    applyEvent(SNAPSHOT, 9);

    assertViolation(createStore(9, "v9"), "skipped without saying so");
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 7})
  void findsReorderingDuplicateAndGap(long version) {
    applyEvent(DELTA, version);

    assertViolation(createStore(5, "v5"), "follows version 5");
  }

  @Test
  void findsLostEventWrongValueAndExtraRecord() {
    assertViolation(createStore(6, "v5"), "differs");
    assertViolation(createStore(5, "other"), "differs");
    assertViolation(Map.of(), "differs");
  }

  private void applyEvent(ChangePage.Kind kind, long version) {
    ChangePage.Entry entry =
        new ChangePage.Entry(
            kind, TestRecords.KEY, 0, TestRecords.encodeRecord(version, "v" + version));
    check.applyBatch(
        new ChangeBatch(0, new ChangePage(List.of(entry), Bytes.EMPTY, false, true, 0, 0)));
  }

  private void assertViolation(Map<Key, VersionedRecord> store, String expectedText) {
    assertThat(check.findViolations(store))
        .extracting(Violation::description)
        .singleElement()
        .asString()
        .contains(expectedText);
  }
}

package io.lineal.check.verify;

import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static io.lineal.check.verify.TestRecords.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Generations;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoreCheckTest {
  private static final long NEW_VERSION = Generations.getVersionBase(1) + 1;

  /** The restore time is during the write of version 3. */
  private static final long TIME_NANOS = Duration.ofMillis(2200).toNanos();

  private final RestoreCheck check =
      new RestoreCheck(
          new HistoryBuilder()
              .addWrite(createUpdate(), 1)
              .addWrite(createUpdate(), 2)
              .addWrite(createUpdate(), 3)
              .addWrite(createUpdate(), 4)
              .build()
              .calls(),
          TIME_NANOS,
          TIME_NANOS);

  @Test
  void acceptsEitherOutcomeOfConcurrentWrite() {
    assertThat(findViolations(createStore(2, "v"), createStore(NEW_VERSION, "v"))).isEmpty();
    assertThat(findViolations(createStore(3, "v"), createStore(NEW_VERSION, "v"))).isEmpty();
  }

  @Test
  void findsVersionOfAnotherTime() {
    assertThat(findViolations(createStore(1, "v"), createStore(NEW_VERSION, "v")))
        .containsExactly("restored version 1 is too old");
    assertThat(findViolations(createStore(4, "v"), createStore(NEW_VERSION, "v")))
        .containsExactly("restored version 4 is too new");
    assertThat(findViolations(Map.of(), Map.of())).contains("restored version 0 is too old");
  }

  @Test
  void findsMissingRecordWrongValueAndReusedVersion() {
    assertThat(
            List.of(
                Map.<Key, VersionedRecord>of(),
                createStore(NEW_VERSION, "other"),
                createStore(2, "v")))
        .allSatisfy(
            restored ->
                assertThat(findViolations(createStore(2, "v"), restored))
                    .singleElement()
                    .asString()
                    .contains("differs"));
  }

  private List<String> findViolations(
      Map<Key, VersionedRecord> selected, Map<Key, VersionedRecord> restored) {
    return check.findViolations(selected, restored).stream().map(Violation::description).toList();
  }
}

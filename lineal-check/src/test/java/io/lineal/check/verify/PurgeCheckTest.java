package io.lineal.check.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PurgeCheckTest {
  private static final long NO_CUT = Long.MAX_VALUE;
  private static final long DELETE_SECONDS = 100;

  private final List<String> violations = new ArrayList<>();
  private final PurgeCheck check =
      new PurgeCheck("key", violation -> violations.add(violation.description()));

  @BeforeEach
  void insertAndDelete() {
    check.checkInsert("first", 1);
    check.addPossibleDelete(SECONDS.toNanos(DELETE_SECONDS));
    check.checkDelete(2);
  }

  @Test
  void acceptsAPurgeAndAnInsertOfUnknownOutcome() {
    readLatest(createAbsent(2), DELETE_SECONDS + 1, NO_CUT);
    readLatest(createAbsent(0), DELETE_SECONDS + 16, NO_CUT);
    check.addPossibleInsert("second");
    readLatest(createPresent("second", 9), DELETE_SECONDS + 17, NO_CUT);

    assertThat(violations).isEmpty();
    assertThat(check.getValue()).isEqualTo("second");
  }

  @Test
  void reportsAPurgeWithinTheRetentionAndDuringACut() {
    readLatest(createAbsent(0), DELETE_SECONDS + 14, SECONDS.toNanos(DELETE_SECONDS - 1));

    assertThat(violations)
        .containsExactly(
            "key: a tombstone was purged within its retention",
            "key: a tombstone was purged that a site cannot have");
  }

  @Test
  void reportsAReusedVersionAndASecondInsert() {
    check.checkInsert("second", 2);
    check.checkInsert("third", 3);

    assertThat(violations)
        .containsExactly(
            "key: an insert has reused a version", "key: two inserts of one key have succeeded");
  }

  @Test
  void reportsARevivedRecord() {
    check.checkFailedInsert();
    check.checkMinVersionRead(createPresent("first", 1));
    readLatest(createPresent("first", 3), DELETE_SECONDS + 20, NO_CUT);

    assertThat(violations).hasSize(3);
  }

  @Test
  void reportsEarlyAndLateExpiry() {
    check.checkInsert("second", 3);
    check.addPossibleExpiry(SECONDS.toNanos(200));
    check.addExpiry(SECONDS.toNanos(200));

    readLatest(createPresent("second", 4), 213, NO_CUT);
    readLatest(createAbsent(5), 203, NO_CUT);

    assertThat(violations)
        .containsExactly(
            "key: a record has outlived its time to live", "key: a record is absent too early");
  }

  private void readLatest(VersionedRecord record, long seconds, long cutNanos) {
    check.checkLatestRead(record, SECONDS.toNanos(seconds), SECONDS.toNanos(seconds), cutNanos);
  }

  private static VersionedRecord createAbsent(long version) {
    return new VersionedRecord(Key.of("key"), RecordFormat.createHeader(version, 0));
  }

  private static VersionedRecord createPresent(String value, long version) {
    byte[] fields =
        new FieldsBuilder().set(PurgeCheck.FIELD.getBytes(UTF_8), value.getBytes(UTF_8)).build();
    byte[] record = RecordFormat.withOnlyFields(new byte[RecordFormat.HEADER_BYTES], fields);
    RecordFormat.setState(record, version, 0, true);
    return new VersionedRecord(Key.of("key"), record);
  }
}

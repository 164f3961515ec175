package io.lineal.check.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ExpiryCheckTest {
  private static final Key KEY = Key.of("session");
  private static final Instant EXPIRY = Instant.ofEpochSecond(100);
  private static final Instant BEFORE = EXPIRY.minusMillis(1);
  private static final VersionedRecord TOMBSTONE =
      new VersionedRecord(KEY, RecordFormat.createHeader(2, 0));

  @Test
  void readThatOverlapsTheExpiryTimeMayReturnEitherState() {
    assertThat(ExpiryCheck.checkRead(TOMBSTONE, EXPIRY, BEFORE, EXPIRY)).isEmpty();
    assertThat(ExpiryCheck.checkRead(createRecord(EXPIRY), EXPIRY, BEFORE, EXPIRY)).isEmpty();
  }

  @Test
  void reportsEarlyLateAndAlteredExpiry() {
    assertThat(ExpiryCheck.checkRead(TOMBSTONE, EXPIRY, BEFORE, BEFORE)).isPresent();
    assertThat(ExpiryCheck.checkRead(createRecord(EXPIRY), EXPIRY, EXPIRY, EXPIRY)).isPresent();
    assertThat(ExpiryCheck.checkRead(createRecord(EXPIRY.plusMillis(1)), EXPIRY, BEFORE, BEFORE))
        .isPresent();
  }

  @Test
  void reportsARecordThatIsOnlyHidden() {
    assertThat(ExpiryCheck.checkDeleted(TOMBSTONE, /* writtenVersion= */ 1)).isEmpty();
    assertThat(ExpiryCheck.checkDeleted(TOMBSTONE, /* writtenVersion= */ 2)).isPresent();
  }

  private static VersionedRecord createRecord(Instant expiryTime) {
    byte[] record =
        RecordFormat.withOnlyFields(TOMBSTONE.getEncoding(), new FieldsBuilder().build());
    RecordFormat.setState(record, 1, 0, true);
    return new VersionedRecord(KEY, RecordFormat.withExpiry(record, expiryTime.toEpochMilli()));
  }
}

package io.lineal.check.verify;

import io.lineal.client.VersionedRecord;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** P29: checks the reads of a record that was written with an expiry time. All share one clock. */
public final class ExpiryCheck {
  private static final String PROPERTY = "P29";

  private ExpiryCheck() {}

  /**
   * Checks a read that started after the write, and whose level or session guarantees to see it.
   */
  public static Optional<Violation> checkRead(
      VersionedRecord record, Instant expiryTime, Instant startTime, Instant endTime) {
    String read = record + ", read from " + startTime + " to " + endTime;
    if (!record.isPresent()) {
      return reportIf(
          endTime.isBefore(expiryTime), "a record is absent before " + expiryTime, read);
    }
    return reportIf(
            !startTime.isBefore(expiryTime), "a record is present after " + expiryTime, read)
        .or(
            () ->
                reportIf(
                    !expiryTime.equals(record.getExpiryTime()),
                    "the expiry time is " + record.getExpiryTime() + "; expected " + expiryTime,
                    read));
  }

  /** Checks a replica's record once it has had time to apply the delete. */
  public static Optional<Violation> checkDeleted(VersionedRecord record, long writtenVersion) {
    return reportIf(
        record.isPresent() || record.getVersion() != writtenVersion + 1,
        "expected the tombstone of an expired record at version " + (writtenVersion + 1),
        record.toString());
  }

  private static Optional<Violation> reportIf(boolean isViolated, String description, String read) {
    return isViolated
        ? Optional.of(new Violation(PROPERTY, description, List.of(read)))
        : Optional.empty();
  }
}

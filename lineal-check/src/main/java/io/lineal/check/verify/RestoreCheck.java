package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * P18: compares a restore with the history. The restore time lies between {@code earliestNanos} and
 * {@code latestNanos} on the history's clock.
 */
public record RestoreCheck(List<Call> calls, long earliestNanos, long latestNanos) {
  private static final String PROPERTY = "P18";

  /**
   * Checks that the backup has the version of that time, and the new cluster has its fields.
   *
   * @param selected the backup's records at the restore time, with the old cluster's versions
   * @param restored the records of the new cluster
   */
  public List<Violation> findViolations(
      Map<Key, VersionedRecord> selected, Map<Key, VersionedRecord> restored) {
    List<Violation> violations = new ArrayList<>();
    for (Call call : calls) {
      VersionedRecord record = selected.get(Key.of(call.getKey()));
      long version = record == null ? 0 : record.getVersion();
      if (call.endNanos() < earliestNanos && call.getVersion() > version) {
        violations.add(
            Violation.of(
                PROPERTY,
                String.format(Locale.ROOT, "restored version %d is too old", version),
                call));
      } else if (call.startNanos() > latestNanos
          && call.isAcknowledgedWrite()
          && call.getVersion() <= version) {
        violations.add(
            Violation.of(
                PROPERTY,
                String.format(Locale.ROOT, "restored version %d is too new", version),
                call));
      }
    }
    long maxOldVersion = calls.stream().mapToLong(Call::getVersion).max().orElse(0);
    violations.addAll(
        RecordComparison.findDifferences(
            PROPERTY,
            "the backup",
            selected,
            String.format(
                Locale.ROOT, "the new cluster, whose versions must exceed %d,", maxOldVersion),
            restored,
            (_, record) -> record.getVersion() > maxOldVersion));
    return violations;
  }
}

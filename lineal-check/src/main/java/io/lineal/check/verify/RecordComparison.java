package io.lineal.check.verify;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares two sets of records and tombstones. */
public final class RecordComparison {
  private RecordComparison() {}

  /** Each key must be in both, at the same version and master, with equal fields. */
  public static List<Violation> findDifferencesFromStore(
      String property,
      Map<Key, VersionedRecord> stored,
      String copyName,
      Map<Key, VersionedRecord> copy) {
    return findDifferences(
        property,
        "the store",
        stored,
        copyName,
        copy,
        (expected, actual) ->
            expected.getVersion() == actual.getVersion()
                && expected.getMasterSite() == actual.getMasterSite());
  }

  /** Each key must be in both, with equal fields and with headers that match. */
  static List<Violation> findDifferences(
      String property,
      String expectedName,
      Map<Key, VersionedRecord> expected,
      String actualName,
      Map<Key, VersionedRecord> actual,
      BiPredicate<VersionedRecord, VersionedRecord> headersMatch) {
    return Stream.concat(expected.keySet().stream(), actual.keySet().stream())
        .distinct()
        .filter(key -> !isMatch(expected.get(key), actual.get(key), headersMatch))
        .map(
            key ->
                Violation.of(
                    property,
                    "%s differs: %s has %s, and %s has %s"
                        .formatted(
                            key, expectedName, expected.get(key), actualName, actual.get(key))))
        .toList();
  }

  private static boolean isMatch(
      @Nullable VersionedRecord expected,
      @Nullable VersionedRecord actual,
      BiPredicate<VersionedRecord, VersionedRecord> headersMatch) {
    return expected != null
        && actual != null
        && headersMatch.test(expected, actual)
        && expected.isPresent() == actual.isPresent()
        && expected.toMap().equals(actual.toMap());
  }
}

package io.lineal.check.verify;

import io.lineal.client.VersionedRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * P29, P30: checks the replies for one key that is created, deleted, purged and created again. Only
 * its inserts are concurrent. Times are from the checker's monotonic clock.
 */
public final class PurgeCheck {
  public static final String PROPERTY = "P30";
  public static final String FIELD = "value";
  public static final Duration RETENTION = Duration.ofSeconds(15);
  public static final Duration TIME_TO_LIVE = Duration.ofSeconds(8);

  /** After a step of all clocks, time passes twice as fast. */
  private static final Duration MIN_LIFETIME = TIME_TO_LIVE.dividedBy(2);

  /** The clocks of two nodes may each be 2 s off. */
  public static final Duration MAX_LIFETIME = TIME_TO_LIVE.plusSeconds(4);

  private static final int MAX_EVENT_COUNT = 12;

  private final String key;
  private final Consumer<Violation> violations;
  private final Deque<String> events = new ArrayDeque<>();

  /** The values of the inserts of unknown outcome since the last {@code LATEST} read. */
  private final Set<String> possibleValues = new HashSet<>();

  private @Nullable String value;
  private long version;
  private boolean purged;

  /** The earliest time at which the present record may have been deleted, or may expire. */
  private long minDeleteNanos = Long.MAX_VALUE;

  private long maxExpiryNanos = Long.MAX_VALUE;

  public PurgeCheck(String key, Consumer<Violation> violations) {
    this.key = key;
    this.violations = violations;
  }

  /** Returns the record's value, or null if it is absent. */
  public @Nullable String getValue() {
    return value;
  }

  /** Returns the highest version of the key in any reply. */
  public long getVersion() {
    return version;
  }

  public boolean isPurged() {
    return purged;
  }

  /** Checks an acknowledged insert on the condition that the record is absent. */
  public void checkInsert(String newValue, long newVersion) {
    addEvent("inserted " + newValue + " at version " + newVersion);
    reportIf(value != null, PROPERTY, "two inserts of one key have succeeded");
    acceptInsert(newValue, newVersion);
  }

  public void addPossibleInsert(String newValue) {
    addEvent("may have inserted " + newValue);
    possibleValues.add(newValue);
  }

  /** Checks the refusal of an insert because the record is present. */
  public void checkFailedInsert() {
    reportIf(
        value == null && possibleValues.isEmpty(), PROPERTY, "an insert found a deleted record");
  }

  /** Notes a delete that starts now, whatever its outcome. */
  public void addPossibleDelete(long startNanos) {
    addEvent("may have deleted it");
    minDeleteNanos = Math.min(minDeleteNanos, startNanos);
  }

  /** Notes a time to live that starts now at the earliest, whatever its write's outcome. */
  public void addPossibleExpiry(long startNanos) {
    addEvent("may have set a time to live");
    minDeleteNanos = Math.min(minDeleteNanos, startNanos + MIN_LIFETIME.toNanos());
  }

  /** Notes the acknowledgement of a time to live that must end in time. */
  public void addExpiry(long endNanos) {
    maxExpiryNanos = Math.min(maxExpiryNanos, endNanos + MAX_LIFETIME.toNanos());
  }

  public void checkDelete(long newVersion) {
    addEvent("deleted at version " + newVersion);
    reportIf(newVersion <= version, PROPERTY, "a delete has reused a version");
    version = Math.max(version, newVersion);
    value = null;
  }

  /**
   * Checks a {@code LATEST} read, which resolves every earlier write.
   *
   * @param cutNanos the start of a cut of a site that lasted until the read's end, or else {@link
   *     Long#MAX_VALUE}
   */
  public void checkLatestRead(
      VersionedRecord record, long startNanos, long endNanos, long cutNanos) {
    String found = getValue(record);
    addEvent("read " + found + " at version " + record.getVersion() + " at LATEST");
    if (found == null) {
      checkAbsence(record.getVersion(), endNanos, cutNanos);
    } else if (value == null && possibleValues.contains(found)) {
      acceptInsert(found, record.getVersion());
    } else {
      reportIf(!found.equals(value), PROPERTY, "a deleted or unwritten value is present");
      reportIf(record.getVersion() < version, PROPERTY, "the version has decreased");
      reportIf(startNanos > maxExpiryNanos, "P29", "a record has outlived its time to live");
    }
    value = found;
    version = Math.max(version, record.getVersion());
    possibleValues.clear();
  }

  /** Checks a read of at least {@link #getVersion}, while no write and no expiry is pending. */
  public void checkMinVersionRead(VersionedRecord record) {
    addEvent("read " + getValue(record) + " at version " + record.getVersion() + " at ANY");
    reportIf(
        value == null ? record.isPresent() : !value.equals(getValue(record)),
        PROPERTY,
        "a read with a minimum version has returned an older record");
  }

  public void checkMinVersionRefusal() {
    reportIf(true, PROPERTY, "a read has refused version " + version + " as not committed");
  }

  public static @Nullable String getValue(VersionedRecord record) {
    return record.isPresent() ? record.toMap().get(FIELD) : null;
  }

  private void checkAbsence(long foundVersion, long endNanos, long cutNanos) {
    reportIf(value != null && endNanos < minDeleteNanos, "P29", "a record is absent too early");
    if (foundVersion != 0) {
      reportIf(foundVersion < version, PROPERTY, "the version has decreased");
    } else if (version != 0 && !purged) {
      purged = true;
      reportIf(
          endNanos - RETENTION.toNanos() < minDeleteNanos,
          PROPERTY,
          "a tombstone was purged within its retention");
      reportIf(
          minDeleteNanos > cutNanos, PROPERTY, "a tombstone was purged that a site cannot have");
    }
  }

  private void acceptInsert(String newValue, long newVersion) {
    reportIf(newVersion <= version, PROPERTY, "an insert has reused a version");
    value = newValue;
    version = Math.max(version, newVersion);
    purged = false;
    minDeleteNanos = Long.MAX_VALUE;
    maxExpiryNanos = Long.MAX_VALUE;
  }

  private void addEvent(String event) {
    if (events.size() == MAX_EVENT_COUNT) {
      events.removeFirst();
    }
    events.add(event);
  }

  private void reportIf(boolean isViolated, String property, String description) {
    if (isViolated) {
      violations.accept(new Violation(property, key + ": " + description, List.copyOf(events)));
    }
  }
}

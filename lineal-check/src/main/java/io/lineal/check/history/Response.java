package io.lineal.check.history;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The result of one call.
 *
 * @param masterSite -1 if the interface does not report it
 * @param fields for a successful read, the ID of the call whose value each field holds
 * @param detail the cause of a failure
 */
public record Response(
    Outcome outcome, long version, int masterSite, Map<String, Long> fields, String detail) {
  /** The ID in {@link #fields} of a value that no call could have written. */
  public static final long CORRUPT_VALUE = -1;

  /** The {@code detail} of an outcome that 0.2.1 may have left unknown because of bug 350. */
  public static final String PREVIOUS_RELEASE_UNKNOWN = "a condition at a site with 0.2.1";

  public enum Outcome {
    OK,
    /** The write had nothing to change, and took no version. */
    UNCHANGED,
    CONDITION_FAILED,
    REFUSED,
    /** The write was ordered before the call ended, or never. */
    UNKNOWN,
    /** An HTTP or Redis connection failed. The write may be ordered at any later time. */
    NO_REPLY
  }

  public static Response createForRead(long version, int masterSite, Map<String, Long> fields) {
    return new Response(Outcome.OK, version, masterSite, Map.copyOf(fields), "");
  }

  public static Response createForWrite(Outcome outcome, long version, int masterSite) {
    return new Response(outcome, version, masterSite, Map.of(), "");
  }

  public static Response createFailure(Outcome outcome, String detail) {
    return new Response(outcome, -1, -1, Map.of(), detail);
  }

  public Response withVersion(long value) {
    return new Response(outcome, value, masterSite, fields, detail);
  }

  @Override
  public String toString() {
    return version < 0
        ? outcome + " " + detail
        : String.format(Locale.ROOT, "%s version=%d", outcome, version)
            + (masterSite < 0 ? "" : " master_site=" + masterSite)
            + (fields.isEmpty() ? "" : " " + new TreeMap<>(fields));
  }
}

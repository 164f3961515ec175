package io.lineal.check.history;

import java.util.List;
import java.util.stream.Stream;

/**
 * The arguments of one call. A write stores its call's ID in each of {@code setFields}, so every
 * value that a read returns names the write that produced it.
 *
 * @param condition the expected version, {@link #UNCONDITIONAL}, {@link #IF_ABSENT} or {@link
 *     #IF_PRESENT}
 * @param siteCount how many sites must commit a write before it is acknowledged
 * @param targetSite the next master site of a move
 */
public record Request(
    Operation operation,
    String key,
    Level level,
    long minVersion,
    long condition,
    List<String> setFields,
    List<String> removedFields,
    int siteCount,
    int targetSite) {
  public static final long UNCONDITIONAL = -1;
  public static final long IF_ABSENT = -2;
  public static final long IF_PRESENT = -3;

  /** A minimum version that no record reaches, so that the read must be refused. */
  public static final long UNREACHED_VERSION = 1_000_000_000_000_000L;

  /** Every update and replace sets this field, so it names the last write and implies presence. */
  public static final String WRITER_FIELD = "writer";

  public enum Operation {
    READ,
    UPDATE,
    REPLACE,
    DELETE,
    MOVE
  }

  /** {@code REPLICA} reads one node's copy. {@code AUDIT} does so after replication has ended. */
  public enum Level {
    /** The read names no level. A history has it only if the token did not list the key. */
    DEFAULT,
    ANY,
    MONOTONIC,
    LATEST,
    REPLICA,
    AUDIT
  }

  public static Request createRead(String key, Level level, long minVersion) {
    return new Request(
        Operation.READ, key, level, minVersion, UNCONDITIONAL, List.of(), List.of(), 1, 0);
  }

  public static Request createUpdate(
      String key, List<String> setFields, List<String> removedFields) {
    return createWrite(Operation.UPDATE, key, addWriterField(setFields), removedFields, 0);
  }

  public static Request createReplace(String key, List<String> fields) {
    return createWrite(Operation.REPLACE, key, addWriterField(fields), List.of(), 0);
  }

  public static Request createDelete(String key) {
    return createWrite(Operation.DELETE, key, List.of(), List.of(), 0);
  }

  public static Request createMove(String key, int targetSite) {
    return createWrite(Operation.MOVE, key, List.of(), List.of(), targetSite);
  }

  public Request withCondition(long value) {
    return new Request(
        operation, key, level, minVersion, value, setFields, removedFields, siteCount, targetSite);
  }

  public Request withMinVersion(long value) {
    return new Request(
        operation, key, level, value, condition, setFields, removedFields, siteCount, targetSite);
  }

  public Request withSiteCount(int value) {
    return new Request(
        operation, key, level, minVersion, condition, setFields, removedFields, value, targetSite);
  }

  /**
   * Returns this request with the guarantees that it gets from a token that lists {@code version}.
   */
  public Request withListedVersion(long version) {
    return isRead() ? withMinVersion(Math.max(minVersion, version)) : this;
  }

  /** Returns true if the result can be no older than any earlier one, at any site. */
  public boolean isLinearizable() {
    return level == Level.LATEST || level == Level.DEFAULT;
  }

  public boolean isRead() {
    return operation == Operation.READ;
  }

  /** Returns true if the value of {@code field} after this write is independent of that before. */
  public boolean overwritesField(String field) {
    return operation == Operation.REPLACE
        || operation == Operation.DELETE
        || setFields.contains(field)
        || removedFields.contains(field);
  }

  @Override
  public String toString() {
    if (isRead()) {
      return "READ %s %s%s"
          .formatted(key, level, minVersion > 0 ? " min_version=" + minVersion : "");
    }
    return "%s %s".formatted(operation, key)
        + (setFields.isEmpty() ? "" : " set=" + setFields)
        + (removedFields.isEmpty() ? "" : " remove=" + removedFields)
        + (operation == Operation.MOVE ? " to_site=" + targetSite : "")
        + (condition >= 0 ? " if_version=" + condition : "")
        + (condition == IF_ABSENT ? " if_absent" : "")
        + (condition == IF_PRESENT ? " if_present" : "")
        + (siteCount > 1 ? " sites=" + siteCount : "");
  }

  private static Request createWrite(
      Operation operation,
      String key,
      List<String> setFields,
      List<String> removedFields,
      int targetSite) {
    return new Request(
        operation, key, Level.LATEST, 0, UNCONDITIONAL, setFields, removedFields, 1, targetSite);
  }

  private static List<String> addWriterField(List<String> fields) {
    return Stream.concat(Stream.of(WRITER_FIELD), fields.stream()).toList();
  }
}

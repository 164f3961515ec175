package io.lineal.client;

/**
 * An acknowledged write.
 *
 * @param version the record's version after the write
 * @param masterSite the site that masters the record after the write
 * @param changed false if the write had nothing to change, and so took no version
 * @param affectedCount the number of fields that an update added or removed, or 1 if a delete found
 *     the record present
 * @param value the field's value after an increment; 0 for other writes
 */
public record WriteResult(
    long version, int masterSite, boolean changed, int affectedCount, long value) {
  /** Creates the result of a write that is not an increment. */
  public WriteResult(long version, int masterSite, boolean changed, int affectedCount) {
    this(version, masterSite, changed, affectedCount, 0);
  }
}

package io.lineal.core.format;

/**
 * M4, M9: names the site that masters the keys that never existed, and whose longest prefix in the
 * {@link InsertTable} is {@code prefix}. Only that site changes the record.
 *
 * @param homeSite the site that the operator has named, or {@link #NO_HOME_SITE}
 * @param after B6: for each site, its last sequence when it moved any of these keys away. A cursor
 *     that covers it has every key that an earlier master inserted
 */
public record InsertRecord(
    KeyPrefix prefix, int homeSite, long version, int masterSite, SequenceVector after) {
  /** The home site of the default record, and of one whose prefix is being removed. */
  public static final int NO_HOME_SITE = -1;

  public static InsertRecord createDefault(long version, int masterSite, SequenceVector after) {
    return new InsertRecord(KeyPrefix.EMPTY, NO_HOME_SITE, version, masterSite, after);
  }

  /** Returns the next version, from a master that has ordered up to {@code lastSequence}. */
  public InsertRecord moveTo(int site, long lastSequence) {
    SequenceVector nextAfter = after.copy();
    nextAfter.set(masterSite, lastSequence);
    return new InsertRecord(prefix, homeSite, version + 1, site, nextAfter);
  }
}

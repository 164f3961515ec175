package io.lineal.core.format;

/**
 * T1: the result of a committed write, kept so that a retry gets the same answer.
 *
 * @param masterSite the master that {@code version} names, or {@link #UNKNOWN_SITE}
 * @param result the new value of an increment, or the affected field count of another write
 * @param remainingMillis how much longer it must be remembered
 */
public record RecentWrite(
    long writeId, long version, int masterSite, long result, int remainingMillis) {
  /** The master of a write from a log entry or a checkpoint of a format before version 5. */
  public static final int UNKNOWN_SITE = -1;

  /** Versions are below 2^53. */
  private static final int VERSION_BITS = 56;

  private static final long VERSION_MASK = (1L << VERSION_BITS) - 1;

  public static RecentWrite of(Change mutation, int remainingMillis) {
    return new RecentWrite(
        mutation.getWriteId(),
        mutation.getVersion(),
        mutation.getNextMasterSite(),
        mutation.getResult(),
        remainingMillis);
  }

  /** {@code versionAndMaster} is a result of {@link #encodeVersionAndMaster}. */
  public static RecentWrite decode(
      long writeId, long versionAndMaster, long result, int remainingMillis) {
    int masterSite = (int) (versionAndMaster >>> VERSION_BITS) - 1;
    return new RecentWrite(
        writeId, versionAndMaster & VERSION_MASK, masterSite, result, remainingMillis);
  }

  /** Returns the version, with {@code masterSite + 1} in its highest byte. */
  public long encodeVersionAndMaster() {
    return (version & VERSION_MASK) | ((masterSite + 1L) << VERSION_BITS);
  }
}

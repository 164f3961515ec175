package io.lineal.client;

/** The write's condition does not hold. The write was not and will not be applied. */
public final class ConditionFailedException extends LinealException {
  private static final long serialVersionUID = 1;

  private final long version;
  private final int masterSite;
  private final boolean present;
  private final int tag;

  public ConditionFailedException(long version, int masterSite, boolean present) {
    this(version, masterSite, present, /* tag= */ 0);
  }

  ConditionFailedException(long version, int masterSite, boolean present, int tag) {
    super(
        "condition failed: the record is "
            + (present ? "present" : "absent")
            + " at version "
            + version);
    this.version = version;
    this.masterSite = masterSite;
    this.present = present;
    this.tag = tag;
  }

  /** Returns the record's current version. */
  public long getVersion() {
    return version;
  }

  public int getMasterSite() {
    return masterSite;
  }

  /** For a node: returns the {@link io.lineal.protocol.IdempotencyStamp#tag} of the failure. */
  public int getTag() {
    return tag;
  }

  public boolean isPresent() {
    return present;
  }
}

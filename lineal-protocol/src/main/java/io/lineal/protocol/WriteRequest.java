package io.lineal.protocol;

import static io.lineal.protocol.Limits.checkRange;

import io.lineal.protocol.alias.AliasChange;
import org.jspecify.annotations.Nullable;

/**
 * A write to one record.
 *
 * @param writeId T1: 64 unpredictable bits, the same in every attempt of this write
 * @param fields a valid {@link FieldsFormat} encoding, or empty for {@code DELETE} and {@code
 *     MOVE}. The one field of an {@code INCREMENT} has the amount as its value
 * @param condition the expected version, {@link #UNCONDITIONAL}, or one of the {@code IF_}
 *     constants
 * @param siteCount T5: how many sites must commit the write before it is acknowledged, or {@link
 *     #DEFAULT_SITE_COUNT}
 * @param masterSite the site that masters the record afterwards, or {@link #AUTOMATIC_MASTER}
 * @param predecessorId T6: the ID of the write to this key that must have been ordered, or {@link
 *     #NO_PREDECESSOR}
 * @param stamp T7: null unless {@code writeId} is derived from an idempotency key
 */
public record WriteRequest(
    long requestId,
    Key key,
    long deadlineNanos,
    long writeId,
    Operation operation,
    byte[] fields,
    long condition,
    int siteCount,
    int masterSite,
    ExpiryChange expiry,
    long predecessorId,
    @Nullable IdempotencyStamp stamp)
    implements Request {
  public static final long UNCONDITIONAL = -1;
  public static final long IF_ABSENT = -2;
  public static final long IF_PRESENT = -3;

  /** W7: marks a restore's write. A delete needs a present record, and others an absent one. */
  public static final long IF_RESTORING = -4;

  /** W7: marks an unconditional write of a restore. */
  public static final long IF_RESTORING_CHANGES = -5;

  /** Needs version 0, and marks the record as {@linkplain RecordFormat#isImported imported}. */
  public static final long IF_NEW_IMPORT = -6;

  /** Like {@link #IF_NEW_IMPORT}, but an imported record meets it too. */
  public static final long IF_NEW_OR_IMPORTED = -7;

  /** For an increment: the record has no other field. The header alone always meets it. */
  public static final long IF_NO_OTHER_FIELD = -8;

  /** The write adds no field to a Redis string. The header alone always meets it. */
  public static final long IF_TYPE_KEPT = -9;

  /** The conditions below this one are those of {@link #createImportCondition}. */
  private static final long IMPORT_CONDITION_BASE = -256;

  /** The conditions below this one are the results of {@link #createRevision}. */
  private static final long MIN_IMPORT_CONDITION = Long.MIN_VALUE / 2;

  /** The only field of a Redis string. */
  public static final String STRING_FIELD_NAME = "_string";

  public static final long NO_PREDECESSOR = 0;

  /** Added to an encoded operation if the ID of a predecessor follows. */
  public static final int PREDECESSOR_FLAG = 128;

  /** Every bit that {@link #getOperationFlags} can return. */
  public static final int OPERATION_FLAGS =
      ExpiryChange.OPERATION_FLAG
          | PREDECESSOR_FLAG
          | IdempotencyStamp.OPERATION_FLAG
          | AliasChange.OPERATION_FLAG;

  public static final int AUTOMATIC_MASTER = -1;

  /** Stands for the default of the identity or the cluster, which the receiving node fills in. */
  public static final int DEFAULT_SITE_COUNT = 0;

  /** Creates a write without a predecessor or a stamp. */
  public WriteRequest(
      long requestId,
      Key key,
      long deadlineNanos,
      long writeId,
      Operation operation,
      byte[] fields,
      long condition,
      int siteCount,
      int masterSite,
      ExpiryChange expiry) {
    this(
        requestId,
        key,
        deadlineNanos,
        writeId,
        operation,
        fields,
        condition,
        siteCount,
        masterSite,
        expiry,
        NO_PREDECESSOR,
        /* stamp= */ null);
  }

  /** Creates a write with {@link ExpiryChange#DEFAULT}. */
  public WriteRequest(
      long requestId,
      Key key,
      long deadlineNanos,
      long writeId,
      Operation operation,
      byte[] fields,
      long condition,
      int siteCount,
      int masterSite) {
    this(
        requestId,
        key,
        deadlineNanos,
        writeId,
        operation,
        fields,
        condition,
        siteCount,
        masterSite,
        ExpiryChange.DEFAULT);
  }

  /** I2: returns a condition that needs {@code version}, and marks the record as imported. */
  public static long createImportCondition(long version) {
    return version == 0 ? IF_NEW_IMPORT : IMPORT_CONDITION_BASE - version;
  }

  /**
   * I2: returns a revision for a record's list of aliases. It is also the condition that the list
   * has that revision, which the header of any present record meets.
   */
  public static long createRevision(long randomBits) {
    return Long.MIN_VALUE + (randomBits >>> 2);
  }

  public boolean hasRevisionCondition() {
    return condition < MIN_IMPORT_CONDITION;
  }

  /** Evaluates the condition, except for what it requires of the fields. */
  public boolean isConditionMet(byte[] header) {
    return isConditionMet(RecordFormat.getVersion(header, 0), RecordFormat.isPresent(header, 0))
        || (condition == IF_NEW_OR_IMPORTED && RecordFormat.isImported(header));
  }

  /** Evaluates the condition for a record that is not marked as imported. */
  public boolean isConditionMet(long version, boolean present) {
    return condition == UNCONDITIONAL
        || condition == version
        || condition == (present ? IF_PRESENT : IF_ABSENT)
        || (condition == IF_RESTORING && present == (operation == Operation.DELETE))
        || condition == IF_RESTORING_CHANGES
        || condition == IF_NO_OTHER_FIELD
        || condition == IF_TYPE_KEPT
        || (hasRevisionCondition() && present)
        || (condition == IF_NEW_OR_IMPORTED && version == 0)
        || condition == createImportCondition(version);
  }

  public boolean hasPredecessor() {
    return predecessorId != NO_PREDECESSOR;
  }

  public boolean isRestore() {
    return condition == IF_RESTORING || condition == IF_RESTORING_CHANGES;
  }

  public boolean isImport() {
    return condition == IF_NEW_IMPORT
        || condition == IF_NEW_OR_IMPORTED
        || (condition < IMPORT_CONDITION_BASE && !hasRevisionCondition());
  }

  /**
   * T3: returns true if no attempt of this write can commit once its condition has failed at {@code
   * header}. A purge can take a tombstone back to version 0 at any moment.
   */
  public boolean isObsoleteAt(byte[] header) {
    return hasRevisionCondition()
        || (condition < RecordFormat.getVersion(header, 0)
            && (condition > 0 || (condition == 0 && RecordFormat.isPresent(header, 0))));
  }

  /** T7: returns true if {@code status} is the answer to every attempt of this write. */
  public boolean isRecordedAs(Status status) {
    return stamp != null && stamp.isFinal(status);
  }

  /** Returns the flags that announce the optional parts of an encoded write. */
  public int getOperationFlags() {
    return (expiry.isDefault() ? 0 : ExpiryChange.OPERATION_FLAG)
        | (hasPredecessor() ? PREDECESSOR_FLAG : 0)
        | (stamp == null ? 0 : IdempotencyStamp.OPERATION_FLAG)
        | (AliasChange.isIn(fields) ? AliasChange.OPERATION_FLAG : 0);
  }

  public WriteRequest withSiteCount(int newSiteCount) {
    return copyWith(requestId, deadlineNanos, writeId, newSiteCount, stamp);
  }

  /** Returns the same write as another attempt. */
  public WriteRequest withAttempt(long newRequestId, long newDeadlineNanos) {
    return copyWith(newRequestId, newDeadlineNanos, writeId, siteCount, stamp);
  }

  public WriteRequest withWriteId(long newWriteId) {
    return copyWith(requestId, deadlineNanos, newWriteId, siteCount, stamp);
  }

  public WriteRequest withStamp(IdempotencyStamp newStamp) {
    return copyWith(requestId, deadlineNanos, writeId, siteCount, newStamp);
  }

  private WriteRequest copyWith(
      long newRequestId,
      long newDeadlineNanos,
      long newWriteId,
      int newSiteCount,
      @Nullable IdempotencyStamp newStamp) {
    return new WriteRequest(
        newRequestId,
        key,
        newDeadlineNanos,
        newWriteId,
        operation,
        fields,
        condition,
        newSiteCount,
        masterSite,
        expiry,
        predecessorId,
        newStamp);
  }

  /**
   * Checks a write from a client or from another node.
   *
   * @throws IllegalArgumentException if it is malformed or exceeds a limit
   */
  public void validate(int clusterSiteCount) {
    long minCondition = operation == Operation.INCREMENT ? IF_NO_OTHER_FIELD : IF_NEW_OR_IMPORTED;
    if (condition >= IMPORT_CONDITION_BASE
        && (condition != IF_TYPE_KEPT || !operation.isPartial())) {
      checkRange("condition", condition, minCondition, Long.MAX_VALUE);
    }
    checkRange("siteCount", siteCount, 0, clusterSiteCount);
    int minMasterSite = operation == Operation.MOVE ? 0 : AUTOMATIC_MASTER;
    checkRange("masterSite", masterSite, minMasterSite, clusterSiteCount - 1);
    switch (operation) {
      case UPDATE, UPDATE_OR_DELETE -> FieldsFormat.validate(fields, /* allowRemovals= */ true);
      case REPLACE, INCREMENT, SET_IF_ABSENT ->
          FieldsFormat.validate(fields, /* allowRemovals= */ false);
      case DELETE, MOVE -> checkRange("the length of the fields", fields.length, 0, 0);
    }
    expiry.checkOperation(operation);
    if (AliasChange.isIn(fields)) {
      AliasChange.checkWrite(this);
    }
    if (operation == Operation.INCREMENT) {
      Counters.decodeField(fields, 0);
    } else if (operation == Operation.SET_IF_ABSENT) {
      FieldCursor.atOnlyField(fields, 0);
    }
  }
}

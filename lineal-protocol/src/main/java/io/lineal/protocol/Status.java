package io.lineal.protocol;

/**
 * The outcome of one attempt. For a write, every status except {@link #OK} and {@link #UNKNOWN}
 * means that this attempt was not and will not be applied; an earlier attempt still may be (T3).
 */
public enum Status {
  /**
   * A read's reply has the record, present or not. A write's has the resulting header, and an
   * increment's also its field.
   */
  OK,
  /** The write had nothing to change, as when deleting an absent key. Has the current header. */
  UNCHANGED,
  /** The write's condition does not hold. The reply has the current header. */
  CONDITION_FAILED,
  /** This replica cannot serve the request. Retry at the partition's leader. */
  NOT_LEADER,
  /** The record's master site, or a site that the request needs, is unreachable. */
  UNREACHABLE,
  /** A bounded queue or buffer is full. */
  OVERLOADED,
  /** The site's queue is at its size limit and holds writes that cannot be trimmed yet. */
  QUEUE_FULL,
  /** The deadline passed before the request could be served. */
  DEADLINE_EXCEEDED,
  /** The read's minimum version has not been committed. The reply has the current header. */
  VERSION_NOT_FOUND,
  /** The record would exceed a limit. */
  TOO_LARGE,
  /** The request is malformed. */
  INVALID,
  /** This attempt may have been applied, or may be until its deadline. Retry with the same ID. */
  UNKNOWN,
  /** The identity lacks a right, has expired or was removed. */
  FORBIDDEN,
  /** A restore into the cluster has started and has not finished. */
  RESTORING,
  /** The field of an increment is not a counter. The reply has the current header. */
  NOT_AN_INTEGER,
  /** The result of an increment would exceed 64 bits. The reply has the current header. */
  OVERFLOW,
  /** T6: a write with a predecessor cannot follow it now. Send it again without one, after it. */
  NOT_ORDERED,
  /** T7: the idempotency key was used for a different write to this record. */
  KEY_REUSED,
  /** T8: the idempotency key is not remembered, and so old that it may have been forgotten. */
  KEY_EXPIRED,
  /** T8: the time of the idempotency key is ahead of the master's clock. */
  KEY_IN_FUTURE,
  /** T8: the partition's memory for idempotency keys is full. */
  KEY_LIMIT,
  /** U1: the request needs the current format level. */
  NOT_FINALIZED,
  /** I2: another record has an alias that the write adds. The reply has that alias, in UTF-8. */
  ALIAS_TAKEN
}

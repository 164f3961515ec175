package io.lineal.protocol;

import java.util.Locale;

/**
 * The limit that refused a request as {@link Status#OVERLOADED}. The ordinal is the reply's
 * affected count, so new constants go last. docs/monitoring.md explains each to operators.
 */
public enum OverloadCause {
  /** The reply names no cause, or one of a later release. */
  UNSPECIFIED,
  /** The client measured a standing queue in its connection. */
  CLIENT_THROTTLE,
  /** The client is at its limit on requests or bytes in flight. */
  CLIENT_IN_FLIGHT,
  /** The identity exceeds its quota. */
  RATE_LIMIT,
  /** The queue of writes that wait for the commit window, the log or the log's space. */
  WRITE_QUEUE,
  /** The queue or the rate limit of one key. */
  HOT_KEY,
  /** A leader's queue for disk reads. */
  DISK_READ_QUEUE,
  /** A standby's limit on disk reads. */
  STANDBY_DISK_READS,
  /** The queue of reads for another site. */
  FORWARDED_READ_QUEUE,
  /** The queue of writes for another site. */
  FORWARDED_WRITE_QUEUE,
  /** The send buffer of the connection to another site. */
  FORWARD_BUFFER,
  /** The queue of replies with large records. */
  LARGE_REPLY_QUEUE,
  /** The memory for a leader's unanswered requests. */
  REQUEST_MEMORY,
  /** The memory for requests and replies that pass between a node's threads. */
  RELAY_MEMORY,
  /** The memory for the replies that a client has not received. */
  REPLY_MEMORY;

  private static final OverloadCause[] CAUSES = values();

  /** Returns the cause that the {@code affectedCount} of an {@code OVERLOADED} reply states. */
  public static OverloadCause decode(int affectedCount) {
    return affectedCount >= 0 && affectedCount < CAUSES.length
        ? CAUSES[affectedCount]
        : UNSPECIFIED;
  }

  /** Returns the affected count of an {@code OVERLOADED} reply. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is the wire code.
  public int encode() {
    return ordinal();
  }

  /** Returns the name in metrics and reports. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}

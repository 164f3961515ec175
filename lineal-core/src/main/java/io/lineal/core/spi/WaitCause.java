package io.lineal.core.spi;

/** What a request waits for inside a replica. docs/monitoring.md explains each to operators. */
public enum WaitCause {
  /** Capacity that other requests hold: the log's, a hot key's, or that for large replies. */
  QUEUEING,

  /** The load of a record that is not cached. */
  DISK_READ,

  /** The commit of a log entry by the site's queue nodes. */
  QUEUE_COMMIT,

  /** The reply of the record's master site. */
  FORWARD,

  /** The arrival of a version at this site, or of this site's write at other sites. */
  REPLICATION,

  /** A leader that may not answer yet, or any more. */
  LEADER_CHANGE
}

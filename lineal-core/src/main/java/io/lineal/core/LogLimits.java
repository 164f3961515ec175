package io.lineal.core;

/**
 * The sizes that bound one partition's log, before compression. They change with the other logs
 * that share its space.
 *
 * @param retentionBytes S5: the log kept for other sites
 * @param extendedRetentionBytes S2: the log kept during a copy, at its sources and at its receiver
 * @param maxBytes S4: the size at which writes are refused
 * @param feedBytes W2: the log kept for feeds
 * @param checkpointBytes checkpoints are paced to keep the log that a restart replays within it
 * @param extendedCheckpointBytes the same during a copy
 * @param equalMaxBytes the {@code maxBytes} of each log if all were equally busy
 */
public record LogLimits(
    long retentionBytes,
    long extendedRetentionBytes,
    long maxBytes,
    long feedBytes,
    long checkpointBytes,
    long extendedCheckpointBytes,
    long equalMaxBytes) {
  /**
   * Feeds get this fraction of the retention. Checkpoints keep about as much of a busy log anyway,
   * so feeds add nothing to its peak size.
   */
  private static final int FEED_DIVISOR = 3;

  /** Returns the limits of a log that shares no space. */
  public static LogLimits createFixed(long retentionBytes, long maxBytes) {
    long extendedBytes = (retentionBytes + maxBytes) / 2;
    return new LogLimits(
        retentionBytes,
        extendedBytes,
        maxBytes,
        retentionBytes / FEED_DIVISOR,
        retentionBytes,
        extendedBytes,
        maxBytes);
  }
}

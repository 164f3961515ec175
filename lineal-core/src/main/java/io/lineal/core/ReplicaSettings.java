package io.lineal.core;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.FormatLevel;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The identity and tuning of one partition replica. Byte limits are per partition.
 *
 * @param configuredSites the sites that the node knew when the replica started
 * @param node this node's cluster-wide ID
 * @param startId a random number, drawn anew each time the replica starts
 * @param suspicionTimeout the silence after which a standby fences its leader
 * @param appendInterval the longest time that a busy leader spends filling one log entry
 * @param historyBytes its share of the shard's memory for recent entries, which feed standbys,
 *     streams and relays
 * @param memoryLimits the memory for requests and for messages in flight
 * @param copyBytesPerSecond X6: the rate at which a leader sends checkpoint copies to other sites
 * @param logLimits gives the current limits of the log, without blocking
 * @param feedRetention W2: how long the log is kept for feeds, within a part of the retention
 * @param tombstoneRetention G1: the age at which a tombstone may be purged
 * @param versionBase C5: every version of this cluster's generation is above it
 * @param queueId F9: a random number that is equal for all logs of the site's queue, and not 0
 * @param initialFormatLevel U2: the level of a new cluster, if this replica chooses its ID
 */
public record ReplicaSettings(
    int site,
    SiteSet configuredSites,
    int node,
    int partition,
    int partitionCount,
    long startId,
    Duration suspicionTimeout,
    Duration appendInterval,
    long historyBytes,
    MemoryLimits memoryLimits,
    long copyBytesPerSecond,
    Supplier<LogLimits> logLimits,
    Duration feedRetention,
    Duration tombstoneRetention,
    long versionBase,
    long queueId,
    FormatLevel initialFormatLevel) {

  public LogLimits getLogLimits() {
    return logLimits.get();
  }
}

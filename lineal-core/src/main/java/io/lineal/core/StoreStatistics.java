package io.lineal.core;

import java.util.Map;

/**
 * The counters of one replica's store.
 *
 * @param recordCount includes tombstones
 * @param cacheBytes the memory in use, the key index and the deltas included
 * @param indexBytes the memory of the key index
 * @param deltaBytes the memory of updates to records that were not read
 * @param dirtyBytes the part of {@code cacheBytes} that is not yet written back
 * @param hitCount lookups answered from memory, including those of absent keys
 * @param missCount lookups that needed the disk
 * @param diskReadCount the reads of misses, scans, cleaning and the filling of the cache
 * @param diskBytes the size of the segment files
 * @param liveBytes the part of {@code diskBytes} that is current records
 * @param fullyCached true if no lookup needs the disk
 * @param bytesByMasterKey the size of the files by the ID of their master key, or by {@code none}
 */
public record StoreStatistics(
    long recordCount,
    long cacheBytes,
    long indexBytes,
    long deltaBytes,
    long dirtyBytes,
    long hitCount,
    long missCount,
    long diskReadCount,
    long diskBytes,
    long liveBytes,
    boolean fullyCached,
    Map<String, Long> bytesByMasterKey) {}

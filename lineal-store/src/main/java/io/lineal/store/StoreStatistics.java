package io.lineal.store;

/**
 * The counters of one {@link PartitionStore}.
 *
 * @param recordCount includes tombstones; exact if {@code fullyCached}, otherwise an estimate
 * @param cacheBytes the memory in use, indexes included
 * @param dirtyBytes the part of {@code cacheBytes} that is not yet written back
 * @param hitCount lookups answered from memory, including those of absent keys
 * @param missCount lookups that needed the disk
 * @param diskBytes the size of the live data files
 * @param fullyCached true if no lookup needs the disk
 */
public record StoreStatistics(
    long recordCount,
    long cacheBytes,
    long dirtyBytes,
    long hitCount,
    long missCount,
    long diskBytes,
    boolean fullyCached) {}

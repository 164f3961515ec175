package io.lineal.frontend;

/** The counters of one running replica's store. docs/monitoring.md describes them. */
public record StoreStatus(
    int partition,
    long recordCount,
    long indexBytes,
    long dirtyBytes,
    long hitCount,
    long missCount,
    long diskReadCount,
    long diskBytes,
    long liveBytes) {}

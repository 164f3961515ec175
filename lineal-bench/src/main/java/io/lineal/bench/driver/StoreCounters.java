package io.lineal.bench.driver;

/** The part of a replica's {@code store} in {@code /v1/status} that the report uses. */
public record StoreCounters(
    long recordCount,
    long indexBytes,
    long missCount,
    long diskReadCount,
    long diskBytes,
    long liveBytes) {}

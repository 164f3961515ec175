package io.lineal.bench.driver;

import io.lineal.core.StoreStatistics;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The counters of the stores at one instant.
 *
 * @param stores by a name that identifies the replica
 * @param deviceReadCount the reads of the block device by all processes, if it is on this machine
 */
public record StorageSample(Map<String, StoreStatistics> stores, OptionalLong deviceReadCount) {}

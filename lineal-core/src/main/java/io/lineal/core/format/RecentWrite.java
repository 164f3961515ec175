package io.lineal.core.format;

/**
 * T1: the result of a committed write, kept so that a retry gets the same answer.
 *
 * @param remainingMillis how much longer it must be remembered
 */
public record RecentWrite(long writeId, long version, int affectedCount, int remainingMillis) {}

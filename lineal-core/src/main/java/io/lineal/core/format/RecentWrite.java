package io.lineal.core.format;

/**
 * T1: the result of a committed write, kept so that a retry gets the same answer.
 *
 * @param result the new value of an increment, or the affected field count of another write
 * @param remainingMillis how much longer it must be remembered
 */
public record RecentWrite(long writeId, long version, long result, int remainingMillis) {}

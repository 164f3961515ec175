package io.lineal.frontend.service;

import io.lineal.client.VersionedRecord;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.security.AccessPolicy;
import org.jspecify.annotations.Nullable;

/**
 * On whose behalf one request runs: its rights, the memory that its results may use, and the times
 * on the {@link io.lineal.protocol.DeadlineClock} from which the timeouts of its writes and its
 * reads count.
 *
 * @param sharedRead null if the request shares its read with no other
 * @param linkedWrite null if the request is in no chain
 */
public record Caller(
    AccessPolicy policy,
    ResultBudget results,
    long writeStartNanos,
    long readStartNanos,
    @Nullable SharedRead sharedRead,
    @Nullable LinkedWrite linkedWrite) {
  /** Returns the part of {@code record} that the caller may see, and charges for it. */
  VersionedRecord admitRecord(VersionedRecord record) {
    byte[] encoding = record.getEncoding();
    results.reserveBytes(encoding.length);
    return policy.mayHideParts(encoding, encoding.length)
        ? new VersionedRecord(
            record.getKey(),
            policy.removeHiddenFields(encoding, encoding.length),
            record.getLevel())
        : record;
  }
}

package io.lineal.frontend.service;

import io.lineal.client.VersionedRecord;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.security.AccessPolicy;

/** On whose behalf one request runs: its rights, and the memory that its results may use. */
public record Caller(AccessPolicy policy, ResultBudget results) {
  /** Returns the part of {@code record} that the caller may see, and charges for it. */
  VersionedRecord admitRecord(VersionedRecord record) {
    byte[] encoding = record.getEncoding();
    results.reserveBytes(encoding.length);
    return policy.hasExcludedFields()
        ? new VersionedRecord(
            record.getKey(), policy.removeExcludedFields(encoding, encoding.length))
        : record;
  }
}

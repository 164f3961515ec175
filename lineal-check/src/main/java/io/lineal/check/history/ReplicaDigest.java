package io.lineal.check.history;

/** A summary of all records of one replica, tombstones included, at the end of a run. */
public record ReplicaDigest(String node, int site, int partition, long recordCount, long checksum) {
  public boolean hasSameRecords(ReplicaDigest other) {
    return recordCount == other.recordCount && checksum == other.checksum;
  }
}

package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * Q5: a node's request to serve with a disk that looks original. Two block-level clones have the
 * same disk ID, but each start gets a new ID, so their lists of starts diverge.
 *
 * @param startIds the disk's latest starts, oldest first; the last one is the new start. Each has a
 *     count in its high 32 bits, and a random number in the others.
 */
record StartClaim(String queueNodeId, long diskId, List<Long> startIds) {
  /** In the order of precedence. */
  enum Verdict {
    ACCEPTED,
    /** Another clone has started since the claimant's disk last did. */
    DIVERGED,
    /** Another process serves with the claimant's disk ID. */
    SERVING;

    Verdict combineWith(Verdict other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** Returns true if {@code startId} is none of this disk's, and not too old to be listed. */
  boolean divergesFrom(long startId) {
    return !startIds.contains(startId)
        && (startIds.isEmpty() || startId >> Integer.SIZE >= startIds.getFirst() >> Integer.SIZE);
  }

  void write(DataOutput output) throws IOException {
    output.writeUTF(queueNodeId);
    output.writeLong(diskId);
    MetadataEncoding.writeList(output, startIds, DataOutput::writeLong);
  }

  static StartClaim read(DataInput input) throws IOException {
    StartClaim claim =
        new StartClaim(
            input.readUTF(),
            input.readLong(),
            MetadataEncoding.readList(input, DataInput::readLong));
    if (claim.startIds.isEmpty()) {
      throw new IOException("the claim of " + claim.queueNodeId + " has no start ID");
    }
    return claim;
  }
}

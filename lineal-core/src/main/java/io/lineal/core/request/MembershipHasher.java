package io.lineal.core.request;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Membership;
import io.lineal.core.partition.PartitionState;
import io.lineal.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * R7: hashes the committed membership, so that two sites can cheaply tell that theirs are equal.
 */
final class MembershipHasher {
  private final PartitionState state;
  private @Nullable Membership hashedMembership;
  private long hash;

  MembershipHasher(PartitionState state) {
    this.state = state;
  }

  long getHash() {
    Membership membership = state.getMembership();
    if (!membership.equals(hashedMembership)) {
      ByteSink output = new ByteSink(256);
      membership.withLeaseNanos(0).write(output); // The lease is not merged between sites.
      hash = Bytes.computeHash(output.finish());
    }
    hashedMembership = membership;
    return hash;
  }
}

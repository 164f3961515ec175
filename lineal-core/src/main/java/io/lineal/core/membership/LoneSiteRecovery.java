package io.lineal.core.membership;

import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.Succession;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;

/**
 * B11: ends the wait of a cluster's last site for imports that its log has only by reference. No
 * site can send them, and no record needs them: each has since moved here, in full (B3).
 */
final class LoneSiteRecovery {
  private final ReplicaView replica;
  private final CommitLog commitLog;
  private final Replication replication;
  private boolean awaitingCommit;

  LoneSiteRecovery(ReplicaView replica, CommitLog commitLog, Replication replication) {
    this.replica = replica;
    this.commitLog = commitLog;
    this.replication = replication;
  }

  void tick() {
    if (awaitingCommit || replica.state().isComplete() || !hasAllRecords()) {
      return;
    }
    awaitingCommit = true;
    SequenceVector required = replica.state().getProgress().required();
    commitLog.addCopyEnd(new SequenceVector(), required, /* predecessors= */ required);
    commitLog.addBarrier(() -> awaitingCommit = false);
  }

  /** A log of 0.1.0 may lack the delete of a purged record, which would then return (B12). */
  private boolean hasAllRecords() {
    Membership membership = replica.state().getMembership();
    Succession succession = membership.getSuccession();
    return replication.getSites().isEmpty()
        && succession.getFencedSites().isEmpty()
        && succession.getLostSites().stream().allMatch(succession::canRejoin)
        && !(membership.purge().hasStarted() && replication.mayOmitTombstones());
  }
}

package io.lineal.core.catchup;

import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * C11: compares the records that a rebuild or a takeover reissues with two other sites, of which at
 * most one was the source of a record. The reissue that follows replaces the content of every
 * replica, so no later audit could repair an altered one.
 */
public final class ReissueAuditor {
  /** The pages in flight to each witness, since the reissue waits for them. */
  static final int RANGE_COUNT = 8;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReissueAuditor.class);

  private static final int WITNESS_SITE_COUNT = 2;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RecordRepairer repairer;
  private final long stallTimeoutNanos;
  private final List<AuditPass> passes = new ArrayList<>();
  private int startedPassCount;

  /** Counts down, whereas the IDs of {@link CopyAuditor} count up from the same value. */
  private long requestId;

  /**
   * A slot range that gets no page for {@code stallTimeout} is skipped: a replica that is not
   * readable serves none, and may be waiting for the reissue.
   */
  public ReissueAuditor(ReplicaView replica, RecordRepairer repairer, Duration stallTimeout) {
    this.stallTimeoutNanos = stallTimeout.toNanos();
    this.replica = replica;
    this.runtime = replica.runtime();
    this.repairer = repairer;
    this.requestId = runtime.settings().startId();
  }

  /**
   * Audits the records that {@code base} does not cover, with the first two of {@code
   * servingSites}. With fewer, no vote could decide a difference.
   */
  public void startAudit(List<Integer> servingSites, SequenceVector base) {
    if (servingSites.size() < WITNESS_SITE_COUNT) {
      return;
    }
    for (int site : servingSites.subList(0, WITNESS_SITE_COUNT)) {
      for (SlotRange slots : runtime.getSlots().split(RANGE_COUNT)) {
        passes.add(new AuditPass(replica, repairer, base, slots, createPeers(site)));
      }
    }
    startedPassCount = passes.size();
  }

  public boolean isFinished() {
    return passes.isEmpty();
  }

  /** Returns the completed fraction. */
  public double getProgress() {
    double remaining = passes.stream().mapToDouble(pass -> 1 - pass.getProgress()).sum();
    return isFinished() ? 1 : 1 - remaining / startedPassCount;
  }

  public void tick() {
    passes.forEach(AuditPass::tick);
    passes.removeIf(AuditPass::isFinished);
    if (passes.removeIf(pass -> runtime.hasReached(pass.getLastPageNanos() + stallTimeoutNanos))) {
      LOGGER.warn(
          "Partition {} reissues records that it could not compare with two other sites",
          runtime.settings().partition());
    }
  }

  public void handleMessage(int node, Message message) {
    passes.forEach(pass -> pass.handleMessage(node, message));
  }

  private AuditPass.Peers createPeers(int witnessSite) {
    return new AuditPass.Peers() {
      @Override
      public List<Integer> listWitnesses() {
        return runtime.transport().getReplicaNodes(witnessSite).reversed();
      }

      @Override
      public List<Integer> listVoters() {
        return CopyAuditor.listRemoteNodes(replica);
      }

      @Override
      public long createRequestId() {
        return --requestId;
      }
    };
  }
}

package io.lineal.core.request;

import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.FenceChecker;
import io.lineal.core.log.Leadership;
import io.lineal.core.message.Message.ChangesReply;
import io.lineal.core.message.Message.ChangesRequest;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** R7: tells another site's {@link ReadBatcher} for which keys this site has ordered mutations. */
final class ChangeReporter {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final FenceChecker fenceChecker;
  private final Leadership leadership;
  private final Replication replication;
  private final BooleanSupplier isConfirmed;
  private final MembershipHasher membershipHasher;

  /** By site, the last sequence in a reply. The asker keeps the hashes up to there. */
  private final long[] reportedSequences = new long[Limits.MAX_SITE_COUNT];

  /** Null until a site asks. */
  private @Nullable RecentKeys orderedKeys;

  /**
   * This log's cursor after its last change of the membership. A takeover, a rebuild or a purge
   * lets a site write records that name another, so the asker must have all writes from before.
   */
  private SequenceVector requiredCursor = new SequenceVector();

  private long requiredCursorMembershipHash;

  ChangeReporter(
      ReplicaView replica,
      CommitLog commitLog,
      FenceChecker fenceChecker,
      Leadership leadership,
      Replication replication,
      BooleanSupplier isConfirmed) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.fenceChecker = fenceChecker;
    this.leadership = leadership;
    this.replication = replication;
    this.isConfirmed = isConfirmed;
    this.membershipHasher = new MembershipHasher(replica.state());
  }

  /** Records the key of the mutation that has just been added to the log. */
  void recordMutation(Key key) {
    if (orderedKeys != null) {
      orderedKeys.continueAfter(getOrderedSequence() - 1);
      orderedKeys.addHash(RecentKeys.computeHash(key, replica.state().getMembership().clusterId()));
    }
  }

  void handleRequest(int node, ChangesRequest request) {
    if (mayValidate(request)) {
      fenceChecker.addWaiter(() -> runtime.send(node, createReply(request)));
    } else {
      runtime.send(node, createRefusal(request));
    }
  }

  private boolean mayValidate(ChangesRequest request) {
    return request.receiverEpoch() == replication.getEpoch()
        && request.senderEpoch() >= replication.getSite(request.site()).getEpoch()
        && request.cursor().get(runtime.getSite()) <= getOrderedSequence()
        && leadership.isActive()
        && replica.state().isServing()
        && !replication.getMembership().isChangePending()
        && isConfirmed.getAsBoolean();
  }

  private ChangesReply createReply(ChangesRequest request) {
    if (!mayValidate(request)) {
      return createRefusal(request);
    }
    long membershipHash = membershipHasher.getHash();
    if (membershipHash != requiredCursorMembershipHash) {
      requiredCursorMembershipHash = membershipHash;
      requiredCursor = replica.state().getProgress().cursor();
    }
    if (!request.cursor().covers(requiredCursor)) {
      return createRefusal(request);
    }
    if (orderedKeys == null) {
      orderedKeys = new RecentKeys();
    }
    orderedKeys.continueAfter(getOrderedSequence());
    long knownSequence =
        Math.max(request.cursor().get(runtime.getSite()), reportedSequences[request.site()]);
    // If hashes have been dropped, the asker waits for their import, but only this once.
    orderedKeys.ensureCapacity(getOrderedSequence() - knownSequence);
    long startSequence = Math.max(knownSequence, orderedKeys.getStartSequence());
    reportedSequences[request.site()] = getOrderedSequence();
    return new ChangesReply(
        runtime.getSite(),
        request.senderEpoch(),
        request.round(),
        /* validated= */ true,
        replication.isLagging(request.site()),
        membershipHash,
        runtime.expiryClock().getEarliestMillis(),
        startSequence,
        orderedKeys.encodeAfter(startSequence));
  }

  private ChangesReply createRefusal(ChangesRequest request) {
    return new ChangesReply(
        runtime.getSite(),
        request.senderEpoch(),
        request.round(),
        false,
        false,
        0,
        0,
        0,
        Bytes.EMPTY);
  }

  /** Includes uncommitted mutations, which a read must not overtake (see {@link ReadConfirmer}). */
  private long getOrderedSequence() {
    return commitLog.getAppended().get(runtime.getSite());
  }
}

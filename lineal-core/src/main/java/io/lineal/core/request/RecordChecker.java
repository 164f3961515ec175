package io.lineal.core.request;

import io.lineal.core.catchup.RecordVote;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.LeaderPhase;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message.DigestReply;
import io.lineal.core.message.Message.DigestRequest;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.message.Message.RepairRequest;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * C9: compares a record with another replica's before a mutation copies its content to all of them.
 * If the two differ, the record is <b>disputed</b> until a majority of all replicas, at two or more
 * sites, agrees on one content, or the dispute times out.
 */
final class RecordChecker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordChecker.class);

  /** Is below the reply timeout of {@link Forwarder}, so a waiting write is not forwarded again. */
  private static final long CHECK_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();

  private static final long DISPUTE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final long epoch;
  private final RecordRepairer repairer;
  private final Leadership leadership;
  private final Standbys standbys;
  private final Replication replication;
  private final PendingCalls calls;
  private final Overlay overlay;
  private final Map<Key, Check> checks = new LinkedHashMap<>();
  private @Nullable Key lastDisputedKey;

  private static final class Check {
    private final Key key;
    private final boolean mayAskOtherSite;
    private final List<Call> waiters = new ArrayList<>();

    /** The digests that differ from this replica's for the same mutation. */
    private final Map<Integer, RecordDigest> conflictsByNode = new HashMap<>();

    /** The replicas that have this replica's content, itself included, during a dispute. */
    private final Set<Integer> agreeingNodes = new HashSet<>();

    /** This replica's digest at the last request. Pending writes can be applied after that. */
    private RecordDigest requestedDigest = RecordDigest.ABSENT;

    private long timeoutNanos;
    private long retryNanos;

    private Check(Key key, boolean mayAskOtherSite, long timeoutNanos) {
      this.key = key;
      this.mayAskOtherSite = mayAskOtherSite;
      this.timeoutNanos = timeoutNanos;
    }

    private boolean isDisputed() {
      return !conflictsByNode.isEmpty();
    }

    private List<Integer> listConflictingNodes(RecordDigest digest) {
      return conflictsByNode.keySet().stream()
          .filter(node -> digest.matches(conflictsByNode.getOrDefault(node, RecordDigest.ABSENT)))
          .toList();
    }

    private Outcome getOutcomeAtTimeout() {
      if (!isDisputed()) {
        return Outcome.UNANSWERED;
      }
      return agreeingNodes.size() > 1 ? Outcome.MATCHED : Outcome.CONTRADICTED;
    }
  }

  private enum Outcome {
    /** No replica has answered. */
    UNANSWERED,
    /** Another replica has this one's content, but no majority is known to. */
    MATCHED,
    /** After a dispute, this replica has the content of a majority. */
    DECIDED,
    /** All replicas that have answered differ from this one, and are no majority. */
    CONTRADICTED
  }

  RecordChecker(
      ReplicaView replica,
      long epoch,
      RecordRepairer repairer,
      Leadership leadership,
      Standbys standbys,
      Replication replication,
      PendingCalls calls,
      Overlay overlay) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.epoch = epoch;
    this.repairer = repairer;
    this.leadership = leadership;
    this.standbys = standbys;
    this.replication = replication;
    this.calls = calls;
    this.overlay = overlay;
  }

  /**
   * Returns true if {@code call} may build on its record, which no replica has to verify or can.
   * Otherwise the call is routed again or refused later.
   *
   * @param mayAskOtherSite true if, without a standby, the call may wait for another site
   */
  boolean admitOrCheck(Call call, boolean mayAskOtherSite) {
    Key key = call.getKey();
    if (call.deletesExpired && !replica.records().isExpired(replica.findRecord(key))) {
      calls.fail(call, Status.UNCHANGED); // An altered expiry time has been repaired meanwhile.
      return false;
    }
    if (call.isRecordChecked || overlay.isChecked(key)) {
      return true;
    }
    RecordDigest own = findDigest(key);
    boolean awaitsPeer = call.isDeferrable && hasOtherReplica();
    if (own == null || (!awaitsPeer && selectPeer(own, mayAskOtherSite) == null)) {
      return true;
    }
    Check check = new Check(key, mayAskOtherSite, runtime.getNanos() + CHECK_TIMEOUT_NANOS);
    checks.put(key, check);
    addWaiter(check, call);
    sendRequests(check, own);
    return false;
  }

  /**
   * Returns false while the partition has other replicas, of which none can be asked. A delete that
   * no request needs then waits, since no replica can undo it (C10).
   */
  boolean canCheckDeletes() {
    return !hasOtherReplica()
        || standbys.findHealthySuccessor() != null
        || replication.getSites().stream().anyMatch(RemoteSite::isReachable);
  }

  private boolean hasOtherReplica() {
    return runtime.getLocalNodes().size() > 1 || !replication.getSites().isEmpty();
  }

  /** Returns true if {@code call} has been queued behind the writes that await its key's check. */
  boolean tryJoinCheck(Call call) {
    Check check = checks.get(call.getKey());
    if (check == null || overwritesDisputedRecord(call)) {
      return false;
    }
    addWaiter(check, call);
    return true;
  }

  /** Returns true if the record is disputed, and {@code call} has one effect on either content. */
  boolean overwritesDisputedRecord(Call call) {
    Check check = checks.get(call.getKey());
    return check != null && check.isDisputed() && RecordExpirer.discardsRecord(call);
  }

  private void addWaiter(Check check, Call call) {
    calls.suspend(call, WaitCause.REPLICATION);
    check.waiters.add(call);
  }

  void tick() {
    for (Check check : List.copyOf(checks.values())) {
      if (runtime.hasReached(check.timeoutNanos)) {
        finishCheck(check, check.getOutcomeAtTimeout());
      } else if (runtime.hasReached(check.retryNanos)) {
        check.retryNanos = runtime.getNanos() + RETRY_NANOS;
        loadDigest(check.key, own -> sendRequests(check, own));
      }
    }
  }

  void handleDigestReply(int node, DigestReply reply) {
    loadDigest(reply.key(), own -> compareDigests(reply.key(), own, node, reply.digest()));
  }

  void handleRepairReply(int node, RepairReply reply) {
    Key key = reply.key();
    if (!checks.containsKey(key) || !listPeers().contains(node)) {
      return;
    }
    RecordDigest other = RecordDigest.of(reply.record());
    loadDigest(
        key,
        own -> {
          compareDigests(key, own, node, other);
          Check check = checks.get(key);
          // A pending version in the overlay was derived from the altered record.
          if (check != null
              && own.isSameMutation(other)
              && isDecisive(check.listConflictingNodes(other))
              && overlay.getWriteCount(key) == 0) {
            repairer.replaceAlteredRecord(key, reply.record());
            finishCheck(check, Outcome.DECIDED);
          }
        });
  }

  private void compareDigests(Key key, RecordDigest own, int node, RecordDigest other) {
    Check check = checks.get(key);
    if (check == null) {
      return;
    }
    if (own.matches(other) || check.requestedDigest.matches(other)) {
      if (!check.isDisputed()) {
        finishCheck(check, Outcome.MATCHED);
      } else if (check.agreeingNodes.add(node) && isDecisive(check.agreeingNodes)) {
        finishCheck(check, Outcome.DECIDED);
      }
      return;
    }
    if (!own.isSameMutation(other)) {
      if (!own.isSameMutation(check.requestedDigest)) {
        sendRequests(check, own);
      }
      return;
    }
    boolean wasDisputed = check.isDisputed();
    check.conflictsByNode.put(node, other);
    if (!wasDisputed) {
      logDispute(key, own, node);
      check.agreeingNodes.add(runtime.settings().node());
      check.timeoutNanos = runtime.getNanos() + DISPUTE_TIMEOUT_NANOS;
      sendRequests(check, own);
    }
  }

  private void logDispute(Key key, RecordDigest own, int node) {
    if (!key.equals(lastDisputedKey)) {
      lastDisputedKey = key;
      LOGGER.error(
          "Partition {}: version {} of a record in slot {} has another content at node {}. Writes"
              + " that build on it need other replicas' copies; run 'lineal verify'",
          runtime.settings().partition(),
          own.version(),
          key.getSlot(),
          node);
    }
  }

  private void sendRequests(Check check, RecordDigest own) {
    check.requestedDigest = own;
    check.retryNanos = runtime.getNanos() + RETRY_NANOS;
    if (check.isDisputed()) {
      listPeers().forEach(node -> runtime.send(node, new RepairRequest(check.key)));
      return;
    }
    Integer node = selectPeer(own, check.mayAskOtherSite);
    if (node != null) {
      runtime.send(node, new DigestRequest(epoch, replica.state().getPosition(), check.key));
    }
  }

  /** Returns true if the content of {@code agreeingNodes} may replace that of the others. */
  private boolean isDecisive(Collection<Integer> agreeingNodes) {
    return RecordVote.isDecisive(runtime, agreeingNodes, listPeers().size() + 1);
  }

  private List<Integer> listPeers() {
    return Stream.concat(
            Stream.of(runtime.getSite()), replication.getSites().stream().map(RemoteSite::getSite))
        .flatMap(site -> runtime.transport().getReplicaNodes(site).stream())
        .filter(node -> node != runtime.settings().node())
        .toList();
  }

  private @Nullable Integer selectPeer(RecordDigest own, boolean mayAskOtherSite) {
    Integer standby = standbys.findHealthySuccessor();
    if (standby != null || !mayAskOtherSite) {
      return standby;
    }
    return replication.getSites().stream()
        .filter(site -> site.isReachable() && site.hasApplied(own.origin(), own.sequence()))
        .map(RemoteSite::getLeaderNode)
        .findFirst()
        .orElse(null);
  }

  private void finishCheck(Check check, Outcome outcome) {
    if (!checks.remove(check.key, check)) {
      return;
    }
    for (Call call : check.waiters) {
      calls.endSuspension(call);
      boolean isAdmitted =
          switch (outcome) {
            case MATCHED, DECIDED -> true;
            case UNANSWERED -> !call.isDeferrable;
            case CONTRADICTED -> RecordExpirer.discardsRecord(call);
          };
      if (isAdmitted) {
        call.isRecordChecked = true;
        call.repairsReplicas = outcome == Outcome.DECIDED;
        calls.route(call);
      } else {
        calls.failUnreachable(call, SiteSet.EMPTY);
      }
    }
  }

  /** Passes on the digest of the committed record, unless its check or this epoch has ended. */
  private void loadDigest(Key key, Consumer<RecordDigest> onDigest) {
    if (!checks.containsKey(key)) {
      return;
    }
    replica
        .store()
        .load(
            key,
            () -> {
              RecordDigest own = findDigest(key);
              if (own != null && leadership.getPhase() != LeaderPhase.CLOSED) {
                onDigest.accept(own);
              }
            });
  }

  private @Nullable RecordDigest findDigest(Key key) {
    long handle = replica.store().find(key);
    return handle < 0 ? null : RecordDigest.of(replica.records().copyRecord(handle));
  }
}

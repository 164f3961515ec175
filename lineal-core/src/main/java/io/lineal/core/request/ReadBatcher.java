package io.lineal.core.request;

import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.message.Message.ChangesReply;
import io.lineal.core.message.Message.ChangesRequest;
import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.CallProgress.BatchValidation;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R7: validates the {@code LATEST} reads of another site's records with one request per batch.
 *
 * <p>Only the site that a version names can order the next one. So the local record is the latest
 * if that site has ordered no mutation of its key beyond the local cursor. Whenever that cannot be
 * shown, the read is left to the {@link Forwarder} (journal/default-reads.md).
 */
final class ReadBatcher {
  private static final long BATCH_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final PartitionState state;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final Replication replication;
  private final PendingCalls calls;
  private final Forwarder forwarder;
  private final MembershipHasher membershipHasher;
  private final @Nullable Master[] mastersBySite = new Master[Limits.MAX_SITE_COUNT];
  private final List<Master> masters = new ArrayList<>();
  private final ArrayDeque<ImportWaiter> importWaiters = new ArrayDeque<>();
  private long lastSendNanos;
  private boolean sendScheduled;

  private record Batch(long round, long attemptNumber, long sentNanos, List<Call> reads) {}

  /** A validated read whose key has a mutation that this site has not applied. */
  private record ImportWaiter(Call read, int site, long sequence, long dueNanos) {}

  /** What this leader has asked one other site, and learned from it. */
  private static final class Master {
    final int site;
    final RecentKeys orderedKeys = new RecentKeys();
    final ArrayDeque<Batch> sentBatches = new ArrayDeque<>();
    List<Call> unsentReads = new ArrayList<>();
    long epoch;

    /** Starts at a random number, so a late reply to an earlier incarnation matches no batch. */
    long lastRound;

    long lastProbeNanos;

    /** Null unless the last reply makes it likely that the next one validates its batch. */
    @Nullable BatchValidation lastValidation;

    Master(int site, long firstRound, long lastProbeNanos) {
      this.site = site;
      this.lastRound = firstRound;
      this.lastProbeNanos = lastProbeNanos;
    }
  }

  ReadBatcher(
      ReplicaView replica,
      CommitLog commitLog,
      Leadership leadership,
      Replication replication,
      PendingCalls calls,
      Forwarder forwarder) {
    this.forwarder = forwarder;
    this.replica = replica;
    this.runtime = replica.runtime();
    this.state = replica.state();
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.replication = replication;
    this.calls = calls;
    this.membershipHasher = new MembershipHasher(state);
    this.lastSendNanos = runtime.getNanos() - BATCH_INTERVAL_NANOS;
  }

  /**
   * Suspends the {@code LATEST} read {@code call} until its batch ends, or returns false. A read
   * joins one batch at most. It is then routed again, with a {@link BatchValidation} or without.
   */
  boolean tryAddRead(Call call, long handle) {
    int site = RecordFormat.getMasterSite(replica.records().peekHeader(handle), 0);
    if (site == runtime.getSite()
        || call.batchSite != Call.NO_SITE
        || call.forwarding != null
        || state.getFormatLevel() == FormatLevel.PREVIOUS
        || !isOrderedBy(site, call.getKey(), handle)
        || replica.records().isExpired(handle)) {
      return false;
    }
    Master master = getMaster(site);
    if (!expectsValidation(master)) {
      sendProbeIfDue(master);
      return false;
    }
    runtime.metrics().forwards++;
    call.batchSite = site;
    calls.suspend(call, WaitCause.FORWARD);
    master.unsentReads.add(call);
    if (!sendScheduled) {
      sendScheduled = true;
      long delayNanos = Math.max(lastSendNanos + BATCH_INTERVAL_NANOS - runtime.getNanos(), 0);
      runtime.scheduler().schedule(delayNanos, this::sendBatches);
    }
    return true;
  }

  /** Returns true if the record at {@code handle} answers a read that has {@code validation}. */
  boolean isLatest(BatchValidation validation, Key key, long handle) {
    Records records = replica.records();
    return validation.membershipHash() == membershipHasher.getHash()
        && isOrderedBy(validation.site(), key, handle)
        // E3: an expired record is answered only after the master has deleted it.
        && (!RecordFormat.hasExpiry(records.peekHeader(handle), 0)
            || RecordFormat.getExpiryMillis(records.peekRecord(handle), 0)
                > Math.max(validation.masterMillis(), runtime.expiryClock().getEarliestMillis()));
  }

  /** Returns true if a later version than that at {@code handle} must be a mutation of the site. */
  private boolean isOrderedBy(int site, Key key, long handle) {
    byte[] header = replica.records().peekHeader(handle);
    Membership membership = state.getMembership();
    return RecordFormat.getMasterSite(header, 0) == site
        && state.isServingAllKeys()
        && state.resolveMaster(site) == site
        && (membership.lostRanges().isEmpty() || membership.hasPassedLostRanges(getCursor()))
        && state.isWritableByNamedSite(key, header);
  }

  private SequenceVector getCursor() {
    return state.getProgress().cursor();
  }

  private Master getMaster(int site) {
    Master master = mastersBySite[site];
    if (master == null) {
      master =
          new Master(site, runtime.settings().startId(), runtime.getNanos() - PROBE_INTERVAL_NANOS);
      mastersBySite[site] = master;
      masters.add(master);
    }
    return master;
  }

  /** A read in a refused batch takes a second round trip. S6: only a forward can bring a copy. */
  private boolean expectsValidation(Master master) {
    return master.lastValidation != null
        && master.lastValidation.membershipHash() == membershipHasher.getHash()
        && getCursor().covers(master.site, master.orderedKeys.getStartSequence())
        && !replication.isBehind(master.site);
  }

  /** Sends an empty batch, whose reply tells whether reads can be batched. */
  private void sendProbeIfDue(Master master) {
    if (runtime.hasReached(master.lastProbeNanos + PROBE_INTERVAL_NANOS)) {
      master.lastProbeNanos = runtime.getNanos();
      if (maySend(master)) {
        sendBatch(master, List.of());
      }
    }
  }

  private void sendBatches() {
    sendScheduled = false;
    lastSendNanos = runtime.getNanos();
    for (Master master : List.copyOf(masters)) {
      List<Call> reads = master.unsentReads;
      if (!reads.isEmpty()) {
        master.unsentReads = new ArrayList<>();
        if (maySend(master)) {
          sendBatch(master, reads);
        } else {
          reads.forEach(calls::resume);
        }
      }
    }
  }

  /** K2: without a recent commit, this leader may have missed a takeover of the site. */
  private boolean maySend(Master master) {
    RemoteSite site = replication.getSite(master.site);
    return leadership.isActive()
        && leadership.hasRecentCommit()
        && site.isReachable()
        && site.getEpoch() != 0
        && (site.getEpoch() == master.epoch || master.sentBatches.isEmpty())
        && !replication.getMembership().getPending().getMember(master.site).isRecovering()
        && site.hasCallCapacity(0);
  }

  private void sendBatch(Master master, List<Call> reads) {
    RemoteSite site = replication.getSite(master.site);
    if (site.getEpoch() != master.epoch) {
      master.epoch = site.getEpoch();
      forgetReplies(master);
    }
    long attemptNumber = forwarder.getWindows(master.site).recordAttempt();
    master.sentBatches.add(new Batch(++master.lastRound, attemptNumber, runtime.getNanos(), reads));
    site.send(
        new ChangesRequest(
            runtime.getSite(),
            replication.getEpoch(),
            master.epoch,
            master.lastRound,
            getCursor()));
  }

  /** A reply also ends the earlier batches, whose reads had arrived before its request was sent. */
  void handleReply(ChangesReply reply) {
    Master master = mastersBySite[reply.site()];
    if (master == null
        || reply.senderEpoch() != replication.getEpoch()
        || Long.compareUnsigned(master.lastRound - reply.round(), master.sentBatches.size()) >= 0) {
      return;
    }
    BatchValidation validation = null;
    if (reply.validated()) {
      master.orderedKeys.addEncoded(
          reply.startSequence(), reply.keyHashes(), getCursor().get(master.site));
      validation = new BatchValidation(master.site, reply.membershipHash(), reply.masterMillis());
    }
    master.lastValidation = reply.lagging() ? null : validation;
    while (!master.sentBatches.isEmpty()
        && reply.round() - master.sentBatches.getFirst().round() >= 0) {
      List<Call> reads = master.sentBatches.removeFirst().reads();
      if (validation == null) {
        reads.forEach(calls::resume);
      } else {
        validateReads(master, reads, validation);
      }
    }
  }

  private void validateReads(Master master, List<Call> reads, BatchValidation validation) {
    long[] keyHashes = new long[reads.size()];
    for (int index = 0; index < keyHashes.length; index++) {
      keyHashes[index] = reads.get(index).getKey().getHash();
    }
    replica.records().prefetch(keyHashes, keyHashes.length);
    long clusterId = state.getMembership().clusterId();
    long coveredSequence = getCursor().get(master.site);
    for (Call read : reads) {
      read.validateByBatch(validation);
      int hash = RecentKeys.computeHash(read.getKey(), clusterId);
      long sequence = master.orderedKeys.findLastChange(hash, coveredSequence);
      if (sequence == coveredSequence) {
        calls.resume(read);
      } else {
        calls.getTimer().startWait(read, WaitCause.REPLICATION);
        long dueNanos = runtime.getNanos() + Forwarder.STREAM_TIMEOUT_NANOS;
        importWaiters.add(new ImportWaiter(read, master.site, sequence, dueNanos));
        commitLog.expediteImports();
      }
    }
  }

  boolean isImportAwaited() {
    return !importWaiters.isEmpty();
  }

  void handleEntryApplied() {
    for (int count = importWaiters.size(); count > 0; count--) {
      ImportWaiter waiter = importWaiters.removeFirst();
      if (getCursor().covers(waiter.site(), waiter.sequence())) {
        calls.resume(waiter.read());
      } else {
        importWaiters.add(waiter);
      }
    }
  }

  /** Forwards the reads whose reply or import is late, or whose master has a new leader. */
  void tick() {
    while (!importWaiters.isEmpty() && runtime.hasReached(importWaiters.getFirst().dueNanos())) {
      Call read = importWaiters.removeFirst().read();
      read.revokeConfirmation();
      if (!read.state.isFinished()) {
        calls.getForwarding(read).needsCopy = true; // S6
      }
      calls.resume(read);
    }
    for (Master master : List.copyOf(masters)) {
      RemoteSite site = replication.getSite(master.site);
      Batch oldest = master.sentBatches.peekFirst();
      if (site.getEpoch() != master.epoch
          || !site.isReachable()
          || (oldest != null && isLost(master, oldest))) {
        forgetReplies(master);
        List<Batch> batches = List.copyOf(master.sentBatches);
        master.sentBatches.clear();
        batches.forEach(batch -> batch.reads().forEach(calls::resume));
      }
    }
  }

  /** O7: forwarding the reads of a batch that is merely queued would lengthen that queue. */
  private boolean isLost(Master master, Batch batch) {
    return runtime.hasReached(batch.sentNanos() + Forwarder.REPLY_TIMEOUT_NANOS)
        && !forwarder.getWindows(master.site).isQueued(batch.attemptNumber(), runtime.getNanos());
  }

  /** The site's next leader gives the sequences that did not commit to other mutations. */
  private static void forgetReplies(Master master) {
    master.lastValidation = null;
    master.orderedKeys.restartAfter(0);
  }
}

package io.lineal.core.request;

import io.lineal.core.format.Change;
import io.lineal.core.format.Derivation;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RecentWrite;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.HotKeyLimiter;
import io.lineal.core.partition.RecentWrites;
import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.CallProgress.Confirmation;
import io.lineal.core.request.CallProgress.LocalCommit;
import io.lineal.core.request.CallProgress.LocalRejection;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes to records that this site masters. It recognizes a retry by its write ID (T1),
 * evaluates the condition on the newest ordered version (C2, C6), assigns the next version and
 * master (C5, M1), and acknowledges once enough sites have committed (T5).
 */
final class Sequencer {
  // Bounds the search for a pending duplicate, and the write IDs of a move.
  private static final int MAX_PENDING_WRITES_PER_KEY = 2000;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Replication replication;
  private final PendingCalls calls;
  private final RecordExpirer expirer;
  private final MovePolicy movePolicy;
  private final HotKeyLimiter hotKeyLimiter;
  private final RecordChecker checker;
  private final Overlay overlay;
  private final ChangeReporter changeReporter;
  private final CallQueue waitingWrites;
  private final Map<Key, CallQueue> hotKeyQueues = new LinkedHashMap<>();
  private final Set<Integer> awaitedNewMasters = new HashSet<>();
  private final LogSpaceLimiter logSpace;
  private final long maxOrderedBytes;
  private long orderedBytes;

  Sequencer(
      ReplicaView replica,
      CommitLog commitLog,
      Replication replication,
      PendingCalls calls,
      RecordExpirer expirer,
      RecordChecker checker,
      Overlay overlay,
      ChangeReporter changeReporter) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.replication = replication;
    this.calls = calls;
    this.expirer = expirer;
    this.checker = checker;
    this.overlay = overlay;
    this.changeReporter = changeReporter;
    this.movePolicy = new MovePolicy(runtime, replication);
    this.hotKeyLimiter = replica.state().getHotKeyLimiter();
    this.logSpace = new LogSpaceLimiter(runtime);
    this.waitingWrites = new CallQueue(runtime, calls, this::hasCapacity);
    this.maxOrderedBytes = runtime.settings().memoryLimits().getOrderedBytes();
  }

  void tick() {
    movePolicy.tick();
    hotKeyLimiter.removeExpiredLimits();
    logSpace.tick(replication.getLogBytes());
    resumeWrites();
    if (awaitedNewMasters.removeIf(site -> !delaysMoves(site))) {
      calls.routeCallsAwaitingNewMaster();
    }
  }

  void resumeWrites() {
    waitingWrites.resumeCalls();
    if (!hotKeyQueues.isEmpty()) {
      List.copyOf(hotKeyQueues.values()).forEach(CallQueue::resumeCalls);
      hotKeyQueues.values().removeIf(CallQueue::isEmpty);
    }
  }

  boolean isSaturated() {
    return waitingWrites.isSaturated();
  }

  private boolean hasCapacity() {
    return orderedBytes < maxOrderedBytes && commitLog.hasWriteCapacity() && logSpace.hasCapacity();
  }

  /** O6: a key that holds half of the capacity waits in a queue of its own, and delays no other. */
  private boolean admitOrEnqueueForKey(Call call) {
    Key key = call.getKey();
    return (hasCapacityForKey(key) && !hotKeyQueues.containsKey(key))
        || hotKeyQueues
            .computeIfAbsent(key, _ -> new CallQueue(runtime, calls, () -> hasCapacityForKey(key)))
            .admitOrEnqueue(call);
  }

  private boolean hasCapacityForKey(Key key) {
    return overlay.getHeldBytes(key) < maxOrderedBytes / 2;
  }

  /** Handles a write whose committed record, at {@code handle}, names this site as the master. */
  void handleWrite(Call call, WriteRequest write, long handle) {
    RecentWrite duplicate = replica.state().getRecentWrites().find(write.key(), write.writeId());
    if (duplicate != null) {
      acknowledgeDuplicate(call, write, duplicate, replica.records().peekHeader(handle));
      return;
    }
    byte[] pending = overlay.findRecord(write.key());
    boolean followsOutline = pending != null && overlay.lacksValues(write.key());
    if (followsOutline && Records.isOutline(handle)) {
      calls.awaitLoad(call); // Once the record is cached, the key's writes can overlap again.
      return;
    }
    if (followsOutline
        || isMoveOrdered(write.key(), handle, pending)
        || (pending != null && overlay.containsWrite(write.key(), write.writeId()))) {
      calls.awaitBarrier(call);
      return;
    }
    if (followsExpiry(call, handle, pending)) {
      // E6: if the clock is wrong, the delete must not be the only effect of a refused write.
      if (!RecordExpirer.discardsRecord(call)
          || !refuseWrite(call, write, /* usesKeyRate= */ false)) {
        expirer.awaitDelete(call);
      }
      return;
    }
    if (checker.tryJoinCheck(call)) {
      return;
    }
    byte[] header = pending == null ? replica.records().peekHeader(handle) : pending;
    if (WriteEffect.isConditionMet(write, header)
        && (!admitOrAwaitNewMaster(call, write)
            || (pending != null && !admitOrEnqueueForKey(call))
            || !waitingWrites.admitOrEnqueue(call))) {
      return;
    }
    byte[] previous = pending == null ? peekCommitted(write, handle) : pending;
    WriteEffect effect = evaluateWrite(call, write, previous);
    if (write.hasPredecessor() && (effect.status() != Status.OK || !canFollowPredecessor(write))) {
      calls.fail(call, Status.NOT_ORDERED);
    } else if (effect.status() == Status.OK) {
      boolean lacksValues =
          pending == null && Records.isOutline(handle) && write.operation() == Operation.UPDATE;
      admitWrite(call, write, previous, effect, lacksValues);
    } else {
      rejectWrite(call, write, handle);
    }
  }

  /** T6: chains leave half of a key's pending writes to the other writers. */
  private boolean canFollowPredecessor(WriteRequest write) {
    return overlay.getWriteCount(write.key()) < MAX_PENDING_WRITES_PER_KEY / 2
        && (overlay.containsWrite(write.key(), write.predecessorId())
            || replica.state().getRecentWrites().find(write.key(), write.predecessorId()) != null);
  }

  /** C5: a key that has used up its versions can only be deleted, or moved by the system. */
  private WriteEffect evaluateWrite(Call call, WriteRequest write, byte[] previous) {
    WriteEffect effect = WriteEffect.evaluate(write, previous, runtime.expiryClock());
    long versionOffset = RecordFormat.getVersion(previous, 0) - runtime.settings().versionBase();
    return !effect.isPresent()
            || call.isInternal
            || replication.getMembership().getPending().hasVersionsLeftForWrite(versionOffset)
        ? effect
        : new WriteEffect(Status.TOO_LARGE, Bytes.EMPTY, Bytes.EMPTY, 0);
  }

  /** E3: returns true if the delete of an expired record must precede {@code call}. */
  private boolean followsExpiry(Call call, long handle, byte @Nullable [] pending) {
    if (call.deletesExpired || checker.overwritesDisputedRecord(call)) {
      return false;
    }
    return pending == null
        ? replica.records().isExpired(handle)
        : runtime.expiryClock().isExpired(pending);
  }

  /**
   * Returns false, and lets {@code call} wait, if {@code write} names a new master whose stream
   * lags (M5). That also paces bulk loads.
   */
  private boolean admitOrAwaitNewMaster(Call call, WriteRequest write) {
    if (!movesExplicitly(write) || !delaysMoves(write.masterSite())) {
      return true;
    }
    awaitedNewMasters.add(write.masterSite());
    calls.awaitNewMaster(call);
    return false;
  }

  private boolean delaysMoves(int site) {
    return canMoveTo(site) && replication.isLagging(site);
  }

  private boolean movesExplicitly(WriteRequest write) {
    return write.masterSite() != WriteRequest.AUTOMATIC_MASTER
        && write.masterSite() != runtime.getSite();
  }

  /** An update merges into a new array, so it needs no copy of the committed record. */
  private byte[] peekCommitted(WriteRequest write, long handle) {
    return write.operation().isPartial()
        ? replica.records().peekRecord(handle)
        : copyCommitted(write, handle);
  }

  /** Returns the committed record, or only its header if {@code write} does not need its fields. */
  private byte[] copyCommitted(WriteRequest write, long handle) {
    byte[] header = replica.records().peekHeader(handle);
    return WriteEffect.needsFields(write, header)
        ? replica.records().copyRecord(handle)
        : header.clone();
  }

  /** M2: returns true if a move of the key, or of its insert record, has not committed yet. */
  private boolean isMoveOrdered(Key key, long handle, byte @Nullable [] pending) {
    if (pending != null) {
      return RecordFormat.getMasterSite(pending, 0) != runtime.getSite();
    }
    if (Records.isAbsent(handle)) {
      return isInsertRecordMoving(key);
    }
    if (replication
        .getMembership()
        .getPending()
        .purge()
        .isReleased(replica.records().peekHeader(handle))) {
      return true; // G3: the release has not committed yet.
    }
    // K9: an inherited record returns to its site when the rebuild of that site is logged.
    Membership membership = replication.getMembership().getPending();
    byte[] header = replica.records().peekHeader(handle);
    return !membership.lostRanges().isEmpty()
        && (membership.getSuccession().resolveMaster(RecordFormat.getMasterSite(header, 0))
                != runtime.getSite()
            || membership.isLostByEarlierTakeover(header));
  }

  private boolean isInsertRecordMoving(Key key) {
    return replication.getMembership().getPending().insertTable().findRecord(key).version()
        != replication.getMembership().getCommitted().insertTable().findRecord(key).version();
  }

  /**
   * Answers a write that takes no version, such as a failed condition. Like a {@code LATEST} read,
   * it waits for a confirmation and is then evaluated on the committed record (C6).
   */
  private void rejectWrite(Call call, WriteRequest write, long handle) {
    if (call.getProgress() == Confirmation.BY_BARRIER
        && !followsExpiry(call, handle, /* pending= */ null)) {
      byte[] committed = copyCommitted(write, handle);
      Status status = evaluateWrite(call, write, committed).status();
      if (status != Status.OK) {
        rejectIfReplicated(
            call,
            write,
            new LocalRejection(status, Arrays.copyOf(committed, RecordFormat.HEADER_BYTES)));
        return;
      }
    }
    calls.awaitLatest(call);
  }

  /**
   * T5: answers a write that takes no version once enough sites have the version that it reports.
   * That may be an earlier attempt's, which the client takes for safe after this answer.
   */
  void rejectIfReplicated(Call call, WriteRequest write, LocalRejection rejection) {
    if (isInsert(rejection.header()) || isReplicated(write, rejection.header())) {
      calls.replyWithHeader(call, rejection.status(), rejection.header());
    } else if (lacksConfirmingSites(write)) {
      calls.failUnreachable(call, selectSites(/* canConfirm= */ false));
    } else {
      call.setLocalRejection(rejection);
      calls.watchSites(call);
    }
  }

  private boolean lacksConfirmingSites(WriteRequest write) {
    return write.siteCount() > 1
        && selectSites(/* canConfirm= */ true).size() < write.siteCount() - 1;
  }

  private void admitWrite(
      Call call, WriteRequest write, byte[] previous, WriteEffect effect, boolean lacksValues) {
    if (!refuseWrite(call, write, /* usesKeyRate= */ !call.hasUsedKeyRate)) {
      call.hasUsedKeyRate = true;
      orderWrite(call, write, previous, effect, lacksValues);
    }
  }

  /**
   * Fails {@code call}, and returns true, if {@code write} cannot be ordered now.
   *
   * @param usesKeyRate true if the write counts towards the limit of a hot key
   */
  private boolean refuseWrite(Call call, WriteRequest write, boolean usesKeyRate) {
    boolean movesExplicitly = movesExplicitly(write);
    if (runtime.isExpired(write.deadlineNanos())) {
      // Test the deadline again: during a pause since the router's test, the ID of an earlier
      // attempt may have expired, and the write would be applied twice (T1).
      calls.failExpired(call);
    } else if (!replication.getMembership().getPending().getMember(runtime.getSite()).isServing()) {
      // The site's retirement is pending, although it has not committed yet (F10).
      calls.fail(call, Status.NOT_LEADER);
    } else if (!call.isInternal && write.isRestore() != isRestoring()) {
      // W7: the write was forwarded, or arrived before the restore's start or end was logged.
      calls.fail(call, write.isRestore() ? Status.INVALID : Status.RESTORING);
    } else if (overlay.getWriteCount(write.key()) >= MAX_PENDING_WRITES_PER_KEY
        || (usesKeyRate && !movesExplicitly && !hotKeyLimiter.tryAdmitWrite(write.key()))) {
      calls.fail(call, Status.OVERLOADED);
    } else if (replication.isLogFull()) {
      calls.fail(call, Status.QUEUE_FULL);
    } else if (lacksConfirmingSites(write)) {
      calls.failUnreachable(call, selectSites(/* canConfirm= */ false));
    } else if (movesExplicitly && !canMoveTo(write.masterSite())) {
      calls.failUnreachable(call, SiteSet.EMPTY.with(write.masterSite()));
    } else {
      return false;
    }
    return true;
  }

  private boolean isRestoring() {
    return replication.getMembership().getPending().getRestorePhase().isClosed();
  }

  private boolean canMoveTo(int site) {
    return replication.getSite(site).isReachable() && replication.acceptsRecords(site);
  }

  /** Returns the other sites that can confirm a write now, or those that cannot. */
  private SiteSet selectSites(boolean canConfirm) {
    return SiteSet.of(
        replication.getSites().stream()
            .filter(site -> canConfirm == (site.isReachable() && !site.getMember().isLeaving()))
            .map(RemoteSite::getSite)
            .toList());
  }

  private void orderWrite(
      Call call, WriteRequest write, byte[] previous, WriteEffect effect, boolean lacksValues) {
    Key key = write.key();
    boolean automatic = write.masterSite() == WriteRequest.AUTOMATIC_MASTER;
    int nextMaster = automatic ? movePolicy.selectMaster(call, previous) : write.masterSite();
    List<RecentWrite> carried =
        nextMaster == runtime.getSite() ? List.of() : collectRecentWrites(key);
    if (carried == null) {
      movePolicy.recordMove(key, Change.MAX_RECENT_WRITE_COUNT);
      if (!automatic) {
        hotKeyLimiter.limitKey(key);
        calls.fail(call, Status.OVERLOADED);
        return;
      }
      nextMaster = runtime.getSite();
      carried = List.of();
    }
    boolean isDelta =
        isDelta(write, previous, effect, nextMaster)
            && !(call.repairsReplicas && write.operation() == Operation.INCREMENT);
    boolean needsCheck = spreadsContent(call, write, previous, isDelta);
    // Other writes must commit without another site, so only a standby checks their record.
    boolean mayAskOtherSite =
        call.deletesExpired || write.siteCount() > 1 || movesExplicitly(write);
    if (needsCheck && !checker.admitOrCheck(call, mayAskOtherSite)) {
      return;
    }
    // A checked call runs this method twice, and its first run must not bar its own move.
    movePolicy.recordMove(key, carried.size());
    byte[] record = effect.record();
    long version = computeNextVersion(previous);
    RecordFormat.setState(record, version, nextMaster, effect.isPresent());
    if (call.deletesExpired) {
      // An expiry is not a client's change, so a later import may still replace the record.
      RecordFormat.setImported(record, RecordFormat.isImported(previous));
    }
    RecordFormat.setLastMutation(
        record, runtime.getSite(), commitLog.getAppended().get(runtime.getSite()) + 1);
    RecordFormat.setWriter(
        record,
        call.clientSite,
        automatic ? MovePolicy.countConsecutiveWrites(previous, call.clientSite) : 0);

    calls.suspend(call, WaitCause.QUEUE_COMMIT);
    call.unresolvedAttempts++;
    Derivation derivation =
        needsCheck && !call.repairsReplicas ? createDerivation(write, previous, effect) : null;
    Change mutation = encodeMutation(write, previous, effect, carried, isDelta, derivation);
    // O1: the overlay holds the whole record, and an entry can have two encodings.
    long heldBytes = record.length + 2L * mutation.getLength();
    overlay.add(
        key,
        record,
        lacksValues,
        new RecentWrite(
            write.writeId(), version, nextMaster, effect.result(), RecentWrites.RETENTION_MILLIS),
        heldBytes);
    if (needsCheck || !isDelta) {
      overlay.markChecked(key);
    }
    orderedBytes += heldBytes;
    logSpace.countBytes(mutation.getLength());
    LocalCommit result = LocalCommit.create(write, record, effect.result());
    commitLog.addOwnMutation(mutation, () -> handleCommit(call, write, result, heldBytes));
    changeReporter.recordMutation(key);
  }

  /**
   * Returns the version after {@code previous}. An insert, and the first write to an inherited
   * record, skip every version that a lost site may have used (C5, K7).
   */
  private long computeNextVersion(byte[] previous) {
    Membership membership = replication.getMembership().getPending();
    if (isInsert(previous)) {
      return runtime.settings().versionBase() + membership.getInsertVersion();
    }
    int namedSite = RecordFormat.getMasterSite(previous, 0);
    long increase =
        namedSite == runtime.getSite()
            ? 0
            : membership.getSuccession().getVersionIncrease(namedSite);
    return RecordFormat.getVersion(previous, 0) + 1 + increase;
  }

  private static boolean isInsert(byte[] previous) {
    return RecordFormat.getVersion(previous, 0) == 0;
  }

  private @Nullable List<RecentWrite> collectRecentWrites(Key key) {
    List<RecentWrite> committed = replica.state().getRecentWrites().collect(key);
    if (committed == null) {
      return null;
    }
    List<RecentWrite> writes = new ArrayList<>(committed);
    writes.addAll(overlay.getWrites(key));
    return writes;
  }

  /**
   * A move or a multi-site write has the whole record, because a site that logs it in full must be
   * able to apply it without the earlier mutations (B3, T5). So has one that a rebuild may have to
   * merge (F8).
   */
  private boolean isDelta(WriteRequest write, byte[] previous, WriteEffect effect, int nextMaster) {
    return write.operation().isPartial()
        && RecordFormat.isPresent(previous, 0)
        && effect.isPresent()
        && effect.changes().length > 0
        && nextMaster == runtime.getSite()
        && RecordFormat.getMasterSite(previous, 0) == runtime.getSite()
        && allowsDeltaForExpiry(previous, effect.record())
        && write.siteCount() <= 1
        && replication.isOwnBaseCheckpointed();
  }

  /**
   * E1: a write that changes the expiry time has the whole record, because a feed's consumer or a
   * restore may have dropped the record at the earlier time.
   */
  private boolean allowsDeltaForExpiry(byte[] previous, byte[] record) {
    long expiryMillis = RecordFormat.getExpiryMillis(previous, 0);
    return expiryMillis == RecordFormat.getExpiryMillis(record, 0)
        && (expiryMillis == RecordFormat.NO_EXPIRY
            || replica.state().getFormatLevel() == FormatLevel.CURRENT);
  }

  /** C9: returns true if the mutation depends on a value or the expiry time of {@code previous}. */
  private static boolean spreadsContent(
      Call call, WriteRequest write, byte[] previous, boolean isDelta) {
    return RecordFormat.isPresent(previous, 0)
        && switch (write.operation()) {
          case INCREMENT, MOVE -> true;
          case UPDATE, UPDATE_OR_DELETE, SET_IF_ABSENT -> !isDelta;
          case REPLACE ->
              RecordFormat.hasExpiry(previous, 0) && !RecordExpirer.discardsRecord(call);
          case DELETE -> call.deletesExpired;
        };
  }

  /** C10: returns null if the resulting record has nothing of {@code previous}. */
  private static @Nullable Derivation createDerivation(
      WriteRequest write, byte[] previous, WriteEffect effect) {
    if (!effect.isPresent()) {
      return null;
    }
    boolean keepsExpiry =
        RecordFormat.getExpiryMillis(effect.record(), 0)
            == RecordFormat.getExpiryMillis(previous, 0);
    return switch (write.operation()) {
      case INCREMENT -> Derivation.ofIncrement(write.fields(), keepsExpiry);
      case MOVE, UPDATE, UPDATE_OR_DELETE, SET_IF_ABSENT ->
          Derivation.ofUpdate(effect.changes(), keepsExpiry);
      case REPLACE, DELETE -> keepsExpiry ? Derivation.ofReplacement() : null;
    };
  }

  private Change encodeMutation(
      WriteRequest write,
      byte[] previous,
      WriteEffect effect,
      List<RecentWrite> carried,
      boolean isDelta,
      @Nullable Derivation derivation) {
    byte[] record = effect.record();
    Change.Metadata metadata =
        new Change.Metadata(
            RecordFormat.getOrigin(previous, 0),
            isInsert(previous) ? 0 : RecordFormat.getSequence(previous, 0),
            write.writeId(),
            effect.result(),
            runtime.scheduler().getWallMillis(),
            /* multiSite= */ write.siteCount() > 1,
            derivation);
    return isDelta
        ? Change.createDelta(write.key(), record, effect.changes(), metadata)
        : Change.createImage(write.key(), record, metadata, carried);
  }

  private void handleCommit(Call call, WriteRequest write, LocalCommit result, long heldBytes) {
    overlay.removeOldest(write.key(), heldBytes);
    orderedBytes -= heldBytes;
    calls.getTimer().readClockOncePerEntry();
    calls.endSuspension(call);
    runtime.metrics().commits++;
    if (RecordFormat.getMasterSite(result.record(), 0) != runtime.getSite()) {
      runtime.metrics().moves++;
    }
    if (write.siteCount() > 1) {
      call.setLocalCommit(result);
      calls.route(call);
    } else {
      calls.acknowledge(call, result.affectedCount(), result.record());
    }
  }

  /**
   * Answers a retry with the result of {@code original} (T1). That write's sequence is not
   * remembered, so the site count is tested on the record's last mutation, which is that write or
   * follows it.
   */
  private void acknowledgeDuplicate(
      Call call, WriteRequest write, RecentWrite original, byte[] current) {
    byte[] header = current.clone();
    int masterSite =
        original.masterSite() == RecentWrite.UNKNOWN_SITE
            ? runtime.getSite()
            : original.masterSite();
    RecordFormat.setState(
        header, original.version(), masterSite, write.operation() != Operation.DELETE);
    call.unresolvedAttempts++;
    LocalCommit committed = LocalCommit.create(write, header, original.result());
    call.setLocalCommit(committed);
    acknowledgeIfReplicated(call, write, committed);
  }

  /** T5: acknowledges a committed write once enough sites have committed it. */
  void acknowledgeIfReplicated(Call call, WriteRequest write, LocalCommit committed) {
    if (isReplicated(write, committed.record())) {
      calls.acknowledge(call, committed.affectedCount(), committed.record());
    } else {
      calls.watchSites(call);
    }
  }

  /** Returns true if the site count of {@code write} has the last mutation of {@code header}. */
  private boolean isReplicated(WriteRequest write, byte[] header) {
    int origin = RecordFormat.getOrigin(header, 0);
    long sequence = RecordFormat.getSequence(header, 0);
    long siteCount =
        1
            + replication.getSites().stream()
                .filter(site -> site.confirmsWrites() && site.hasApplied(origin, sequence))
                .count();
    return siteCount >= write.siteCount();
  }
}

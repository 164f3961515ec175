package io.lineal.core.partition;

import io.lineal.core.format.CarriedWrites;
import io.lineal.core.format.Change;
import io.lineal.core.format.KeyedWrites;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.PurgeState;
import io.lineal.core.format.RecentWrite;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a partition. It applies each committed change to the records, as the {@link
 * VersionRules} decide, and tracks the cursor (B4) and the write IDs (B3).
 */
public final class PartitionState {
  private final ReplicaRuntime runtime;
  private final Records records;
  private final LostRecordFilter lostRecords;
  private final RecentWrites recentWrites;
  private final KeyedResults keyedResults;
  private final WriteExpiry writeExpiry;
  private final FenceTimer fenceTimer;
  private final CursorHistory cursorHistory;
  private final HotKeyLimiter hotKeyLimiter;
  private final History history;
  private final SequenceVector cursor;
  private final VersionRules versionRules;
  private final LoadState load = new LoadState(this);
  private SequenceVector predecessors;
  private final AppliedCopies copies;
  private final long[] lastCommitTimeMillis;
  private Progress progress;
  private SiteSet masteredSites = SiteSet.EMPTY;
  private int incarnation;
  private boolean complete;
  private boolean serving;
  private boolean servingAllKeys;
  private boolean restoring;
  private long appliedBytes;

  private long multiSiteCount;
  private long localCopyPosition;

  private long exportedSequence = LogEntry.UNKNOWN_EXPORT;

  private Consumer<FormatLevel> formatLevelListener = _ -> {};

  PartitionState(
      ReplicaRuntime runtime, Records records, LostRecordFilter lostRecords, Progress checkpoint) {

    this.runtime = runtime;
    this.records = records;
    this.lostRecords = lostRecords;
    this.recentWrites = new RecentWrites(runtime::getNanos);
    this.keyedResults =
        new KeyedResults(
            runtime.settings().memoryLimits().getKeyedResultBytes(),
            runtime.expiryClock()::getEarliestMillis,
            runtime.expiryClock()::getLatestMillis);
    this.writeExpiry = new WriteExpiry(runtime, recentWrites);
    this.fenceTimer = new FenceTimer(runtime);
    this.cursorHistory = new CursorHistory(runtime);
    this.hotKeyLimiter = new HotKeyLimiter(runtime::getNanos);
    this.history =
        new History(
            runtime.scheduler().getShared(ChunkPool.class, ChunkPool::new),
            runtime.settings().historyBytes());
    this.cursor = checkpoint.cursor().copy();
    this.versionRules = new VersionRules(runtime, records, this, cursor);
    this.predecessors = checkpoint.predecessors();
    this.lastCommitTimeMillis = new long[Limits.MAX_SITE_COUNT];
    this.copies = new AppliedCopies(checkpoint.copied());
    this.progress = checkpoint;
    deriveFromProgress();
  }

  /** Returns the progress at the last entry boundary. The records may be ahead of it. */
  public Progress getProgress() {
    return progress;
  }

  public long getPosition() {
    return progress.position();
  }

  /** Returns the position to which this process last skipped by a copy from its leader, or 0. */
  public long getLocalCopyPosition() {
    return localCopyPosition;
  }

  /** Returns {@link LogEntry#exportedSequence} of the last applied entry. */
  public long getExportedSequence() {
    return exportedSequence;
  }

  void restoreExportedSequence(long sequence) {
    exportedSequence = sequence;
  }

  public boolean isComplete() {
    return complete;
  }

  public Membership getMembership() {
    return progress.membership();
  }

  /** U1: returns what this replica may store and send. It reads both levels at any time. */
  public FormatLevel getFormatLevel() {
    return getMembership().formatLevel();
  }

  /** Passes the level to {@code listener} now, and a raised one before anything can store it. */
  public void setFormatLevelListener(Consumer<FormatLevel> listener) {
    formatLevelListener = listener;
    listener.accept(getFormatLevel());
  }

  public PurgeState getPurge() {
    return getMembership().purge();
  }

  /** G3: returns true if the key of {@code header} counts as absent at this replica. */
  public boolean isPurged(byte[] header) {
    return getPurge().isPurged(header, progress.cursor());
  }

  /**
   * G7: returns the highest version of {@code key} that the record at {@code handle} is known to
   * include. A key that is absent after a purge includes the versions that it had before.
   */
  public long findCoveredVersion(Key key, long handle) {
    if (!Records.isAbsent(handle) || !getPurge().hasStarted()) {
      return records.getVersion(handle);
    }
    PurgeRound round = getPurge().completed();
    return Math.max(
        records.findStoredVersion(key),
        progress.cursor().covers(round.end()) ? round.versionFloor() : 0);
  }

  /** F8: returns false while the site may answer no request. */
  public boolean isServing() {
    return serving;
  }

  /** B5, F8: returns true if the replica's version of any key may be read. */
  public boolean isServingAllKeys() {
    return servingAllKeys;
  }

  /** W7: returns true while the cluster has only a part of a backup. */
  public boolean isRestoring() {
    return restoring;
  }

  /** M2, B6: returns true if this site masters {@code key}, whose committed header is given. */
  public boolean isMaster(Key key, byte[] header) {
    return isMasterOfRecord(header) && hasEarlierInserts(key, header);
  }

  /** Like {@link #isMaster}, for a key that has a record or a tombstone. */
  public boolean isMasterOfRecord(byte[] header) {
    return serving
        && masteredSites.contains(RecordFormat.getMasterSite(header, 0))
        && keepsNamedMaster(header);
  }

  /** Returns false if a purge, a takeover or a missing insert overrides the header's master. */
  public boolean isWritableByNamedSite(Key key, byte[] header) {
    return keepsNamedMaster(header) && hasEarlierInserts(key, header);
  }

  private boolean hasEarlierInserts(Key key, byte[] header) {
    return RecordFormat.getVersion(header, 0) > 0
        || progress.cursor().covers(getMembership().insertTable().findRecord(key).after());
  }

  private boolean keepsNamedMaster(byte[] header) {
    return !getPurge().isReleased(header)
        && (getMembership().lostRanges().isEmpty()
            || !getMembership().isLostByEarlierTakeover(header));
  }

  /** Returns true for this site, and for the lost sites whose records it has inherited. */
  boolean mastersSite(int namedSite) {
    return masteredSites.contains(namedSite);
  }

  /** K6: returns the site that masters a record whose header names {@code namedSite}. */
  public int resolveMaster(int namedSite) {
    return getMembership().lostRanges().isEmpty()
        ? namedSite
        : getMembership().getSuccession().resolveMaster(namedSite);
  }

  /** W1: returns false if the cursor covers a mutation, but not its record's previous one. */
  public boolean hasAllPredecessors() {
    return complete && progress.cursor().covers(predecessors);
  }

  /** Returns the size of the changes that this process has applied, imports included. */
  public long getAppliedBytes() {
    return appliedBytes;
  }

  public AppliedCopies getCopies() {
    return copies;
  }

  /** F8: returns the incarnation of this site. */
  public int getIncarnation() {
    return incarnation;
  }

  /** Returns when {@code origin} committed the last of its mutations that was applied, or 0. */
  public long getLastCommitTimeMillis(int origin) {
    return lastCommitTimeMillis[origin];
  }

  /**
   * T5: returns how many mutations this process has applied whose master awaits acknowledgement.
   */
  public long getMultiSiteCount() {
    return multiSiteCount;
  }

  public LoadState getLoad() {
    return load;
  }

  public RecentWrites getRecentWrites() {
    return recentWrites;
  }

  public KeyedResults getKeyedResults() {
    return keyedResults;
  }

  /** B3: returns the results of the writes to {@code key}, or null if there are too many. */
  public @Nullable CarriedWrites collectWrites(Key key) {
    List<RecentWrite> recent = recentWrites.collect(key);
    if (recent == null) {
      return null;
    }
    KeyedWrites keyed =
        keyedResults.collect(key, Change.MAX_RECENT_WRITE_COUNT / CarriedWrites.KEYED_WEIGHT);
    CarriedWrites carried = new CarriedWrites(recent, keyed);
    return carried.getWeight() <= Change.MAX_RECENT_WRITE_COUNT ? carried : null;
  }

  public WriteExpiry getWriteExpiry() {
    return writeExpiry;
  }

  public FenceTimer getFenceTimer() {
    return fenceTimer;
  }

  public CursorHistory getCursorHistory() {
    return cursorHistory;
  }

  public HotKeyLimiter getHotKeyLimiter() {
    return hotKeyLimiter;
  }

  public History getHistory() {
    return history;
  }

  /** Applies a mutation or a record copy, and returns true if the record changed. */
  boolean applyChange(Change change, Key key, long handle) {
    appliedBytes += change.getLength();
    boolean inSequence = change.isMutation() && cursor.isReadyFor(change);
    if (change.isMutation() && change.getOrigin() == runtime.getSite()) {
      // Apply this site's own mutation even if the cursor lacks its predecessor. The move here was
      // logged in full, so an incomplete replica has the record that it changes (B3).
      checkOwnSequence(change);
      if (!inSequence && !predecessors.covers(change.getAfterOrigin(), change.getAfterSequence())) {
        predecessors = predecessors.copy(); // Earlier progress shares it.
        predecessors.set(change.getAfterOrigin(), change.getAfterSequence());
      }
      inSequence = true;
    }
    if (!inSequence && change.getKind() == Change.Kind.DELTA) {
      return false; // A duplicate, or beyond a missing payload; the stream delivers it again.
    }
    if (!inSequence && versionRules.isPurgedCopy(change, handle)) {
      return false;
    }
    VersionRules.Decision decision = versionRules.decideLogged(change, key, handle, inSequence);
    if (inSequence) {
      advanceCursor(change);
    } else {
      copies.countCopy(change);
    }
    if (getPosition() >= writeExpiry.getExpiredPosition()) {
      recentWrites.addWritesOf(change, key, runtime.getSite());
    }
    keyedResults.addWritesOf(change, key, runtime.getSite());
    return applyDecision(decision, change, key, handle);
  }

  /** B7, C4: puts a record ahead of the progress, and returns true if it changed. */
  boolean applyAhead(Change change, Key key, long handle) {
    appliedBytes += change.getLength();
    recentWrites.addWritesOf(change, key, runtime.getSite());
    keyedResults.addWritesOf(change, key, runtime.getSite());
    writeExpiry.handleWriteAhead();
    return applyDecision(versionRules.decideAhead(change, key, handle), change, key, handle);
  }

  private boolean applyDecision(
      VersionRules.Decision decision, Change change, Key key, long handle) {
    switch (decision) {
      case APPLY -> records.apply(key, handle, change);
      case MARK_DAMAGED -> records.replaceByPlaceholder(key, change);
      case SKIP -> {}
    }
    return decision != VersionRules.Decision.SKIP;
  }

  private void checkOwnSequence(Change mutation) {
    long expected = cursor.get(runtime.getSite()) + 1;
    if (mutation.getSequence() != expected) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "entry %d has this site's sequence %d; expected %d",
              getPosition() + 1,
              mutation.getSequence(),
              expected));
    }
  }

  private void advanceCursor(Change mutation) {
    int origin = mutation.getOrigin();
    cursor.set(origin, mutation.getSequence());
    lastCommitTimeMillis[origin] = mutation.getCommitTimeMillis();
    if (mutation.isMultiSite() && origin != runtime.getSite()) {
      multiSiteCount++;
    }
    history.addMutation(mutation);
    runtime.metrics().appliedMutations++;
  }

  /**
   * Raises the cursor to the copy's target (S3). The copy omitted the records that its base covers,
   * so an incomplete replica whose cursor is below that base keeps its cursor (B4).
   */
  void applyCopyEnd(Change copyEnd) {
    List<SequenceVector> vectors = copyEnd.getCopyVectors();
    copies.finishSiteCopy(vectors.getFirst());
    if (cursor.covers(vectors.getFirst())) {
      cursor.raiseTo(vectors.get(1));
      predecessors = predecessors.copy();
      predecessors.raiseTo(vectors.getLast());
    }
  }

  void finishEntry(LogEntry entry) {
    keyedResults.getFloor().handleEntry(getMembership(), entry.membership(), entry.createdMillis());
    // E4: the clock of a replica that has just started may be ahead.
    if (!runtime.expiryClock().isAwaitingPeers() || !keyedResults.hasRoom()) {
      keyedResults.removeExpired();
    }
    advanceTo(getPosition() + 1, entry.loggedBytes(), entry.required(), entry.membership());
    exportedSequence = entry.exportedSequence();
    history.addEntry(getPosition(), entry.bytes());
    runtime.expiryClock().addStoredLimit(entry.deletionLimitMillis());
    writeExpiry.handleCommit(getPosition());
    writeExpiry.advanceLogTime(entry.createdMillis());
  }

  /** B7: adopts the progress of the local replica whose records have been copied. */
  void finishLocalCopy(Progress source) {
    keyedResults
        .getFloor()
        .handleEntry(getMembership(), source.membership(), runtime.expiryClock().getEntryMillis());
    copies.finishLocalCopy(cursor.copy(), source);
    cursor.raiseTo(source.cursor());
    predecessors = predecessors.copy();
    predecessors.raiseTo(source.predecessors());

    advanceTo(source.position(), source.loggedBytes(), source.required(), source.membership());
    history.clear();
    load.handleLocalCopyEnd();
    exportedSequence = LogEntry.UNKNOWN_EXPORT;
    localCopyPosition = source.position();
  }

  private void advanceTo(
      long position, long loggedBytes, SequenceVector newlyRequired, Membership membership) {
    if (getFormatLevel().isBelow(membership.formatLevel())) {
      formatLevelListener.accept(membership.formatLevel());
    }
    SequenceVector required = progress.required().copy();
    required.raiseTo(newlyRequired);
    progress =
        new Progress(
            position,
            loggedBytes,
            cursor.copy(),
            required,
            predecessors,
            membership,
            copies.getSequences());
    deriveFromProgress();
  }

  private void deriveFromProgress() {
    complete = progress.isComplete();
    incarnation = getMembership().getMember(runtime.getSite()).incarnation();
    serving = getMembership().getMember(runtime.getSite()).isServing();
    masteredSites = findInheritedSites().with(runtime.getSite());
    servingAllKeys = serving && complete;
    restoring = getMembership().getRestorePhase().isClosed();
    records.setInsertTable(getMembership().insertTable());
    fenceTimer.update(getMembership());
    lostRecords.update(progress);
  }

  /**
   * Returns the lost sites whose records this site masters. There are none until the cursor has
   * passed the lost ranges, and so has the last versions that those sites wrote (K6).
   */
  private SiteSet findInheritedSites() {
    Membership membership = getMembership();
    return !membership.lostRanges().isEmpty() && membership.hasPassedLostRanges(progress.cursor())
        ? membership.getSuccession().getInheritedSites(runtime.getSite())
        : SiteSet.EMPTY;
  }
}

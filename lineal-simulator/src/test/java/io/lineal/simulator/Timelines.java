package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.Violation.require;
import static java.util.Objects.requireNonNull;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.Succession;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Each key's committed writes in version order, taken from the logs as their entries commit. */
final class Timelines {
  final MembershipChecker membershipChecker = new MembershipChecker(this);

  final TakeoverChecker takeoverChecker;
  final ExpiryChecker expiryChecker;
  final PurgeChecker purgeChecker;
  final KeyChecker keyChecker;

  private final Environment environment;
  private final InsertChecker insertChecker;
  private final CommitChecker commitChecker;
  private final int siteCount;
  private final Map<Long, Write> writesById = new HashMap<>();
  private final Map<Key, Timeline> timelines = new TreeMap<>();
  private final List<Membership> memberships;
  private final Set<Integer> forciblyRecoveredSites = new HashSet<>();
  private final Set<Long> versionOffsets = new HashSet<>();
  private boolean loadPending;
  private BiConsumer<Key, Commit> commitListener = (_, _) -> {};

  Timelines(Environment environment, int siteCount) {
    this.environment = environment;
    this.insertChecker = new InsertChecker(environment);
    this.commitChecker = new CommitChecker(environment, this, insertChecker);
    this.takeoverChecker = new TakeoverChecker(environment, this);
    this.expiryChecker = new ExpiryChecker(environment);
    this.purgeChecker = new PurgeChecker(environment, this);
    this.keyChecker = new KeyChecker(environment, this);
    this.siteCount = siteCount;
    this.memberships =
        new ArrayList<>(
            Collections.nCopies(
                Limits.MAX_SITE_COUNT, Membership.createInitial(0, SiteSet.ofFirst(siteCount))));
  }

  void setCommitListener(BiConsumer<Key, Commit> listener) {
    commitListener = listener;
  }

  Write registerWrite(WriteRequest request) {
    Write write = new Write(request);
    write.earlierVariant = writesById.put(request.writeId(), write);
    return write;
  }

  /** L2: makes a row of a bulk load its key's first version. */
  void registerRow(Key key, Version version, int origin, long sequence) {
    long nanos = environment.loop.getNanos();
    long millis = Configuration.getWallOriginMillis(origin) + nanos / MILLISECOND;
    Commit commit =
        new Commit(version, Commit.NEVER_EXISTED, origin, sequence, millis, nanos, null);
    commit.ids.add(new Commit.MutationId(origin, sequence, origin));
    getTimeline(key).extend(commit);
    loadPending = true;
    IntStream.range(0, siteCount).forEach(site -> getTimeline(key).recordLoaded(site));
  }

  /** L4: returns true if rows are registered, which no log has committed the end of yet. */
  boolean isLoadPending() {
    return loadPending;
  }

  Write getWrite(long writeId) {
    return requireNonNull(writesById.get(writeId), "no client sent this write ID");
  }

  long countUnacknowledgedCommits() {
    return writesById.values().stream()
        .filter(write -> write.isCommitted() && !write.acknowledged)
        .count();
  }

  Collection<Key> getKeys() {
    return List.copyOf(timelines.keySet());
  }

  Version getLatest(Key key) {
    return getTimeline(key).getLatest().version;
  }

  Version getVersion(Key key, long number) {
    return getTimeline(key).getCommit(number).version;
  }

  /** Returns the membership in the last entry of the log of {@code site}. */
  Membership getMembership(int site) {
    return memberships.get(site);
  }

  Member getOwnMember(int site) {
    return getMembership(site).getMember(site);
  }

  /** Returns the site that masters {@code key}, or will once a move has reached it. */
  int getMasterSite(Key key) {
    return isAbsent(key) ? getInsertRecord(key).masterSite() : getLatest(key).masterSite();
  }

  /** Returns true if {@code key} never existed, or its tombstone is released. */
  boolean isAbsent(Key key) {
    Commit latest = getTimeline(key).getLatest();
    return latest == Commit.NEVER_EXISTED || latest.released;
  }

  InsertRecord getInsertRecord(Key key) {
    return SiteSet.select(site -> !takeoverChecker.isTakenOver(site)).stream()
        .mapToObj(memberships::get)
        .map(membership -> InsertChecker.findRecord(membership.insertTable(), key.toString()))
        .max(Comparator.comparingLong(InsertRecord::version))
        .orElseThrow();
  }

  void replaceLog(int site) {
    memberships.set(site, Membership.createInitial(0, SiteSet.ofFirst(siteCount)));
    forciblyRecoveredSites.remove(site);
    keyChecker.recordLoss(site);
    membershipChecker.replaceLog(site);
  }

  /** Checks that {@code header} is that of a committed version, and returns that version. */
  Version checkHeader(Key key, byte[] header) {
    Version version = getVersion(key, RecordFormat.getVersion(header, 0));
    require(
        version.number() == 0 || RecordFormat.getMasterSite(header, 0) == version.masterSite(),
        "wrong master",
        "%s names site %d; expected %s",
        key,
        RecordFormat.getMasterSite(header, 0),
        version);
    return version;
  }

  /** Checks that a stored or returned record equals the fold of its timeline. */
  Version checkRecord(Key key, byte[] record) {
    Version version = checkHeader(key, record);
    byte[] expected = getTimeline(key).getCommit(version.number()).encodedFields;
    require(
        RecordFormat.isPresent(record, 0) == version.isPresent()
            && Arrays.equals(
                record, RecordFormat.HEADER_BYTES, record.length, expected, 0, expected.length),
        "wrong value",
        "%s differs from %s",
        key,
        version);
    return version;
  }

  void recordEntry(int site, byte[] bytes) {
    LogEntry entry = LogEntry.parse(bytes);
    Member member = entry.membership().getMember(site);
    versionOffsets.add(entry.membership().purge().latest().versionOffset());
    insertChecker.checkSuccessor(site, getMembership(site), entry.membership());
    Member previous = memberships.set(site, entry.membership()).getMember(site);
    if (member.incarnation() > previous.incarnation()) {
      timelines.values().forEach(timeline -> timeline.startRebuild(site));
      keyChecker.recordLoss(site);
    }
    for (ChangeReader changes = entry.readChanges(); changes.hasNext(); ) {
      // An entry can have mutations that were ordered just before the site retired.
      recordChange(
          site, member.phase() == Member.Phase.RETIRED ? previous : member, changes.next());
    }
    purgeChecker.recordEntry(site, entry.membership().purge());
    membershipChecker.recordEntry(site, previous, entry);
    takeoverChecker.recordEntry(site, entry.membership());
    if (!member.equals(previous)) {
      environment.trace("site %d commits %s", site, member);
    }
    if (member.phase() == Member.Phase.EXPORTING) {
      forciblyRecoveredSites.add(site);
    } else if (member.isServing()
        && previous.phase() == Member.Phase.REBUILDING
        && !takeoverChecker.isTakenOver(site)) {
      LostRange range =
          requireNonNull(entry.membership().findLostRange(site, member.incarnation()));
      // A site that rejoins reports no range, and so must lose nothing.
      finishRebuild(
          range.kind() == LostRange.Kind.EMPTY_REJOIN
              ? new LostRange(site, 0, 0, 0, range.kind())
              : range,
          listEndedSiteRanges(entry.membership(), range));
    }
  }

  /** B11: a former site's loss counts only with a {@code range} that reports no time. */
  private static List<LostRange> listEndedSiteRanges(Membership membership, LostRange range) {
    return membership.lostRanges().stream()
        .filter(other -> isForcedRecoverySequence(membership, other.site(), other.endSequence()))
        .filter(_ -> range.lastCommitMillis() == 0)
        .toList();
  }

  private static boolean isForcedRecoverySequence(
      Membership membership, int origin, long sequence) {
    return membership.getEndedSites().contains(origin)
        && sequence >= membership.getMember(origin).getForcedRecoverySequence();
  }

  private boolean isForciblyRecovered(int site, Change copy) {
    return getOwnMember(site).phase() == Member.Phase.REBUILDING
        && isForcedRecoverySequence(getMembership(site), copy.getOrigin(), copy.getSequence());
  }

  private void recordChange(int site, Member member, Change change) {
    keyChecker.recordChange(site, change);
    if (change.raisesCursor()) {
      loadPending &= change.getKind() != Change.Kind.LOAD_END;
      environment.trace("site %d commits the end of a copy %s", site, change.getCopyVectors());
      environment.count(Coverage.CHECKPOINT_COPY);
      return;
    }
    if (!change.hasRecord()) {
      return;
    }
    Key key = change.getKey();
    environment.trace(
        "site %d commits %s of %s version %d (%d:%d), next master %d",
        site,
        change.getKind(),
        key,
        change.getVersion(),
        change.getOrigin(),
        change.getSequence(),
        change.getNextMasterSite());
    if (change.getOrigin() == site && change.isMutation()) {
      require(member.isServing(), "commit before the rebuild", "site %d is %s", site, member);
      if (takeoverChecker.isTakenOver(site)) {
        addLostCommit(key, change);
      } else {
        extendTimeline(key, change);
      }
      recordId(site, change);
    } else if (isReissue(site, change)) {
      recordReissue(site, getTimeline(key), change);
      recordId(site, change);
    }
    getTimeline(key).recordLogged(site, change);
  }

  private void recordId(int site, Change change) {
    getTimeline(change.getKey())
        .getCommit(change.getVersion())
        .ids
        .add(new Commit.MutationId(change.getOrigin(), change.getSequence(), site));
  }

  private boolean isReissue(int site, Change change) {
    Member origin = getMembership(site).getMember(change.getOrigin());
    if (isForciblyRecovered(site, change)) {
      return true;
    }
    return change.getOrigin() == site
        ? change.getSequence() == origin.getBaseSequence()
        : origin.isDeclaredLost() && change.getSequence() >= origin.getBaseSequence();
  }

  private void recordReissue(int site, Timeline timeline, Change copy) {
    long number = copy.getVersion();
    if (timeline.hasVersion(number)) {
      environment.count(Coverage.REISSUE_OF_MOVED_RECORD);
    } else {
      Commit base =
          findCommit(
              copy,
              commit ->
                  commit.version.number() + computeReissueIncrease(site, copy, commit.version)
                          == number
                      || isRaiseOfLostWrite(site, copy, commit));
      require(
          !base.released || takeoverChecker.isTakenOver(site),
          "released tombstone reissued",
          "site %d raised %s of %s",
          site,
          base,
          copy.getKey());
      timeline.addCommit(
          new Commit(
              base.version.moveTo(copy.getNextMasterSite()).withNumber(number),
              base,
              copy.getOrigin(),
              copy.getSequence(),
              Long.MAX_VALUE,
              environment.loop.getNanos(),
              null));
      environment.count(Coverage.RAISE_ABOVE_LOST_IMPORTS, copy.getOrigin() == site ? 0 : 1);
    }
    if ((copy.getOrigin() == site || isForciblyRecovered(site, copy))
        && !takeoverChecker.isTakenOver(site)) {
      timeline.recordReissue(number);
    }
  }

  /** K4: a write that n takeovers have lost is raised by all but 1 / 2^(n + 1) of a step. */
  private boolean isRaiseOfLostWrite(int site, Change copy, Commit base) {
    Membership membership = getMembership(site);
    long lossCount =
        membership.lostRanges().stream()
            .filter(range -> range.isTakeover() && range.contains(base.origin, base.sequence))
            .count();
    return lossCount > 0
        && copy.getVersion() - base.version.number()
            == membership.getSuccession().getVersionIncrease(base.origin)
                - membership.getSuccession().getVersionIncrease(copy.getOrigin())
                + Membership.VERSION_STEP
                - Membership.VERSION_STEP / (2L << lossCount);
  }

  private long computeReissueIncrease(int site, Change copy, Version base) {
    Succession succession = getMembership(site).getSuccession();
    int master = succession.resolveMaster(base.masterSite());
    if (master == site
        || (getMembership(site).getEndedSites().contains(base.masterSite())
            && copy.getOrigin() == site)) {
      return base.masterSite() == master
          ? getOwnMember(site).incarnation() * Membership.VERSION_STEP
          : succession.getVersionIncrease(base.masterSite());
    }
    return succession.getLostSites().contains(base.masterSite())
        ? succession.getVersionIncrease(base.masterSite())
            - succession.getVersionIncrease(copy.getOrigin())
            + Membership.VERSION_STEP / 2
        : 0;
  }

  private Commit findCommit(Change change, Predicate<Commit> isBase) {
    return getTimeline(change.getKey()).getCommits().stream()
        .filter(commit -> commit.previous != null && isBase.test(commit))
        .max(Comparator.comparingLong(commit -> commit.version.number()))
        .orElseThrow(
            () ->
                new Violation(
                    "no previous version",
                    "%s has version %d",
                    change.getKey(),
                    change.getVersion()));
  }

  /** A site that was taken over while it was cut off still writes, but must reuse no version. */
  private void addLostCommit(Key key, Change mutation) {
    Commit previous =
        mutation.getAfterSequence() == 0
            ? Commit.NEVER_EXISTED
            : findCommit(
                mutation,
                commit ->
                    commit.hasId(mutation.getAfterOrigin(), mutation.getAfterSequence())
                        && (mutation.getVersion() - commit.version.number())
                                % Membership.VERSION_STEP
                            == 1);
    Write write = findWrite(mutation, previous);
    if (write != null) {
      write.lostVersions.add(mutation.getVersion());
    }
    getTimeline(key).addCommit(createCommit(mutation, previous, write));
    environment.count(Coverage.WRITE_AFTER_TAKEOVER);
  }

  private @Nullable Write findWrite(Change mutation, Commit previous) {
    Write write = writesById.get(mutation.getWriteId());
    return write == null
        ? null
        : write.selectVariant(
            previous.released ? Version.NEVER_EXISTED : previous.version, mutation);
  }

  private Commit createCommit(Change mutation, Commit previous, @Nullable Write write) {
    Version version;
    if (write != null) {
      version =
          previous
              .version
              .apply(write.request, mutation.getNextMasterSite())
              .withExpiry(expiryChecker.checkWrite(write.request, mutation, previous.version));
    } else if (ExpiryChecker.isDelete(mutation, previous.version)) {
      expiryChecker.checkDelete(mutation, previous.version);
      version = previous.version.deleteAt(mutation.getOrigin());
    } else {
      version = previous.version.moveTo(mutation.getNextMasterSite());
    }
    return new Commit(
        version.withNumber(mutation.getVersion()),
        previous,
        mutation.getOrigin(),
        mutation.getSequence(),
        mutation.getCommitTimeMillis(),
        environment.loop.getNanos(),
        write);
  }

  private void finishRebuild(LostRange range, List<LostRange> endedSiteRanges) {
    boolean hadLog = forciblyRecoveredSites.remove(range.site());
    environment.count(hadLog ? Coverage.REBUILD_WITH_LOG : Coverage.REBUILD);
    environment.count(Coverage.LOSS_OF_ENDED_STREAM, endedSiteRanges.size());
    for (Timeline timeline : timelines.values()) {
      // Like that of a removed site, the queue of a site that was taken over is gone.
      getMembership(range.site()).getEndedSites().stream().forEach(timeline::forgetSite);
      int lostCount = timeline.finishRebuild(range, endedSiteRanges);
      require(!hadLog || lostCount == 0, "logged write lost", "%s lost %d", range, lostCount);
      environment.count(Coverage.LOST_WRITE, lostCount);
      environment.count(
          Coverage.LOST_INSERT, timeline.getLatest() == Commit.NEVER_EXISTED ? lostCount : 0);
    }
  }

  private void extendTimeline(Key key, Change mutation) {
    Timeline timeline = getTimeline(key);
    Commit previous = timeline.getLatest();
    if (mutation.getOrigin() == previous.version.masterSite()
        && mutation.getAfterSequence() > 0
        && mutation.getSequence() <= previous.lastWritableSequence) {
      // G8: a fenced site that is cut off does not know the release that was logged for it.
      previous.released = false;
    }
    boolean isInherited =
        previous.previous != null
            && !previous.released
            && previous.version.masterSite() != mutation.getOrigin();
    if (isInherited) {
      takeoverChecker.checkFirstWrite(mutation, previous);
    } else if (previous.released) {
      purgeChecker.checkInsert(mutation, previous);
      commitChecker.checkInsert(mutation);
    } else {
      commitChecker.checkOrder(mutation, previous.version);
    }
    Write write = findWrite(mutation, previous);
    if (write == null) {
      if (!isInherited && !ExpiryChecker.isDelete(mutation, previous.version)) {
        commitChecker.checkDrainMove(mutation, previous.version);
      }
    } else {
      environment.count(Coverage.WRITE_TO_INHERITED_RECORD, isInherited ? 1 : 0);
      require(write.request.key().equals(key), "wrong key", "%s changed %s", write, key);
      commitChecker.checkCommit(
          write, mutation, previous.released ? Version.NEVER_EXISTED : previous.version);
      require(
          !write.request.hasPredecessor() || getWrite(write.request.predecessorId()).isCommitted(),
          "write passed its predecessor",
          "%s committed first",
          write);
      write.version = mutation.getVersion();
    }
    timeline.extend(createCommit(mutation, previous, write));
    commitListener.accept(key, timeline.getLatest());
    environment.count(Coverage.MOVE, mutation.getNextMasterSite() == mutation.getOrigin() ? 0 : 1);
  }

  /**
   * C5, G1: returns true if {@code version} is a first version plus an offset that a log has had.
   */
  boolean isFirstVersion(long version) {
    return versionOffsets.stream()
        .anyMatch(offset -> (version - offset) % Membership.VERSION_STEP == 1);
  }

  Timeline getTimeline(Key key) {
    return timelines.computeIfAbsent(key, _ -> new Timeline(key, Limits.MAX_SITE_COUNT));
  }
}

package io.lineal.core.format;

import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Generations;
import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a partition knows about its sites. Every log entry has it, so it survives trimming, and
 * leaders exchange the committed one in their statuses. Each part has one writer and only grows, so
 * two values merge in any order.
 *
 * @param clusterId F9: a random number that names the cluster for its lifetime, or 0 until known
 * @param members indexed by site ID. Sites beyond its end are unknown
 * @param leaseNanos how long a new leader of release 0.2.1 waits. This release only carries it
 * @param formatLevel U1: what the replicas may store and send
 * @param keyFloorMillis T9: a key floor for every site, or 0
 */
public record Membership(
    long clusterId,
    List<Member> members,
    InsertTable insertTable,
    List<LostRange> lostRanges,
    long leaseNanos,
    PurgeState purge,
    FormatLevel formatLevel,
    long keyFloorMillis) {

  /**
   * F8: a rebuild raises versions by a multiple of this. It exceeds the number of writes to one
   * record that a site can lose, which its log must have held (S4).
   */
  public static final long VERSION_STEP = 1_000_000_000;

  /** C5: rebuilds may use half of a generation's versions. The rest is for each record's writes. */
  private static final long MAX_FIRST_VERSION = Generations.VERSIONS_PER_GENERATION / 2;

  /** G8: purges run unattended, so they must leave versions for takeovers and rebuilds. */
  private static final long MAX_PURGE_OFFSET = MAX_FIRST_VERSION / 2;

  /**
   * C5: how far a record's version may exceed the first version, which losses raise as much as any
   * record. The last tenth of the generation is for takeovers' half steps (K4), moves and a delete.
   */
  private static final long MAX_WRITE_COUNT = Generations.VERSIONS_PER_GENERATION * 2 / 5;

  /** Is set in the member count if a {@link PurgeState} follows the lease. */
  private static final int PURGE_FLAG = 1 << 6;

  /** Is set in the member count at {@link FormatLevel#CURRENT}. */
  private static final int CURRENT_LEVEL_FLAG = 1 << 5;

  /** Is set in the member count if the key floor follows everything else. */
  private static final int KEY_FLOOR_FLAG = 1 << 7;

  public static Membership createInitial(int partition, SiteSet sites) {
    int siteCount = sites.toList().getLast() + 1;
    return new Membership(
        /* clusterId= */ 0,
        Collections.nCopies(siteCount, Member.UNKNOWN),
        InsertTable.createInitial(sites.selectInsertSite(partition), new SequenceVector(siteCount)),
        List.of(),
        /* leaseNanos= */ 0,
        PurgeState.NONE,
        FormatLevel.PREVIOUS,
        /* keyFloorMillis= */ 0);
  }

  public static Membership read(ByteBuffer input) {
    long clusterId = input.getLong();
    int countAndFlags = Byte.toUnsignedInt(input.get());
    Member[] members =
        new Member[countAndFlags & ~(PURGE_FLAG | CURRENT_LEVEL_FLAG | KEY_FLOOR_FLAG)];
    for (int site = 0; site < members.length; site++) {
      members[site] = Member.read(input);
    }
    InsertTable insertTable = InsertTable.read(input);
    LostRange[] lostRanges = new LostRange[Formats.readCount(input)];
    for (int index = 0; index < lostRanges.length; index++) {
      lostRanges[index] = LostRange.read(input);
    }
    return new Membership(
        clusterId,
        List.of(members),
        insertTable,
        List.of(lostRanges),
        input.getLong(),
        (countAndFlags & PURGE_FLAG) == 0 ? PurgeState.NONE : PurgeState.read(input),
        (countAndFlags & CURRENT_LEVEL_FLAG) == 0 ? FormatLevel.PREVIOUS : FormatLevel.CURRENT,
        (countAndFlags & KEY_FLOOR_FLAG) == 0 ? 0 : input.getLong());
  }

  public void write(ByteSink output) {
    int flags =
        (purge.hasStarted() ? PURGE_FLAG : 0)
            | formatLevel.select(0, CURRENT_LEVEL_FLAG)
            | (keyFloorMillis == 0 ? 0 : KEY_FLOOR_FLAG);
    output.putLong(clusterId).putByte(members.size() | flags);
    for (Member member : members) {
      member.write(output);
    }
    insertTable.write(output);
    output.putInt(lostRanges.size());
    for (LostRange range : lostRanges) {
      range.write(output);
    }
    output.putLong(leaseNanos);
    if (purge.hasStarted()) {
      purge.write(output);
    }
    if (keyFloorMillis != 0) {
      output.putLong(keyFloorMillis);
    }
  }

  public Member getMember(int site) {
    return site < members.size() ? members.get(site) : Member.UNKNOWN;
  }

  /**
   * Returns the sites that take part in the cluster. {@code configured} counts only until the
   * cluster's ID is known, because a membership with that ID has all of the first sites.
   */
  public SiteSet getActiveSites(SiteSet configured) {
    return SiteSet.select(
        site ->
            getMember(site).isKnown()
                ? getMember(site).isActive()
                : clusterId == 0 && configured.contains(site));
  }

  /** H6: returns false while a procedure needs the sites to exchange their statuses quickly. */
  public boolean isSettled() {
    for (Member member : members) {
      if (member.isKnown() && !member.isSettled()) {
        return false;
      }
    }
    return clusterId != 0 && !purge.isRoundOpen() && getRestorePhase() != RestorePhase.LOADING;
  }

  public boolean isRemovedSite(int site) {
    return site >= 0 && getMember(site).phase() == Member.Phase.REMOVED;
  }

  /** B11: returns the removed and the taken-over sites, whose streams have ended. */
  public SiteSet getEndedSites() {
    return SiteSet.select(
        site -> isRemovedSite(site) || getMember(site).phase() == Member.Phase.TAKEN_OVER);
  }

  /** Returns the former sites. They remain the origins of their mutations. */
  public SiteSet getInactiveSites() {
    return SiteSet.select(site -> !getMember(site).isActive());
  }

  /** W7: returns the latest phase that any site has logged. */
  public RestorePhase getRestorePhase() {
    RestorePhase latest = RestorePhase.NONE;
    for (Member member : members) {
      if (member.restorePhase().compareTo(latest) > 0) {
        latest = member.restorePhase();
      }
    }
    return latest;
  }

  /** F9: returns false if both know their cluster's ID, and the IDs differ. */
  public boolean isSameCluster(Membership other) {
    return clusterId == 0 || other.clusterId == 0 || clusterId == other.clusterId;
  }

  /** Returns true if {@code sequence} is one of a replaced incarnation of {@code origin}. */
  public boolean isRetired(int origin, long sequence) {
    return sequence < getMember(origin).getBaseSequence();
  }

  /**
   * Returns the version of a key's first write. It exceeds every version of a lost insert, because
   * it rises as much as a version that every rebuild has raised.
   */
  public long getFirstVersion() {
    long stepCount = 0;
    for (Member member : members) {
      stepCount += member.incarnation() * (member.incarnation() + 1L) / 2;
    }
    return stepCount * VERSION_STEP + 1;
  }

  /** C5: returns false if the losses of sites could raise a version into the next generation. */
  public boolean hasVersionsLeft() {
    return getInsertVersion() <= MAX_FIRST_VERSION;
  }

  /** C5: {@code versionOffset} is a record's version minus the base of the generation. */
  public boolean hasVersionsLeftForWrite(long versionOffset) {
    return versionOffset - getFirstVersion() < MAX_WRITE_COUNT;
  }

  /** G8: returns false if purges have taken more than their share of the versions. */
  public boolean hasVersionsLeftForPurge() {
    return hasVersionsLeft() && purge.latest().versionOffset() <= MAX_PURGE_OFFSET;
  }

  /** G1: returns the first version, raised above every purged one. */
  public long getInsertVersion() {
    return getFirstVersion() + purge.latest().versionOffset();
  }

  public Succession getSuccession() {
    return new Succession(this);
  }

  /** Returns true if both know of the same fences and rebuilds, and of the same ends of those. */
  public boolean hasSameLosses(Membership other) {
    return getFirstVersion() == other.getFirstVersion()
        && lostRanges.size() == other.lostRanges.size()
        && lostRanges.containsAll(other.lostRanges);
  }

  /** Returns the range that ends at the base sequence of {@code incarnation}, if it is known. */
  public @Nullable LostRange findLostRange(int site, int incarnation) {
    return lostRanges.stream()
        .filter(
            range ->
                range.site() == site && range.endSequence() == Member.getBaseSequence(incarnation))
        .findFirst()
        .orElse(null);
  }

  /** Returns true if {@code cursor} covers every surviving write of the lost incarnations. */
  public boolean hasPassedLostRanges(SequenceVector cursor) {
    return lostRanges.stream().allMatch(range -> cursor.covers(range.site(), range.endSequence()));
  }

  /**
   * Returns true if the record's last mutation was lost in an earlier takeover of a site that is
   * fenced again. The merge after that fence can bring such a move before the version that replaced
   * it, and it must not make its target the master (K4).
   */
  public boolean isLostByEarlierTakeover(byte[] header) {
    int origin = RecordFormat.getOrigin(header, 0);
    return getMember(origin).phase() == Member.Phase.FENCED
        && lostRanges.stream()
            .anyMatch(range -> range.contains(origin, RecordFormat.getSequence(header, 0)));
  }

  /** W5: returns true if {@code cursor} ends at a mutation that a rebuild has given up. */
  public boolean endsInLostRange(SequenceVector cursor) {
    return lostRanges.stream()
        .anyMatch(range -> range.contains(range.site(), cursor.get(range.site())));
  }

  /** Returns true if {@code other} has anything newer, apart from the entry of {@code ownSite}. */
  public boolean isBehind(Membership other, int ownSite) {
    for (int site = 0; site < other.members.size(); site++) {
      if (adoptsMember(other, site, ownSite)) {
        return true;
      }
    }
    return learnsClusterId(other)
        || insertTable.isBehind(other.insertTable)
        || purge.isBehind(other.purge)
        || formatLevel.isBelow(other.formatLevel)
        || keyFloorMillis < other.keyFloorMillis
        || !lostRanges.containsAll(other.lostRanges);
  }

  /**
   * Returns the newer of each part, and keeps the entry of {@code ownSite}. With the cluster's ID,
   * a new log also adopts what it had derived from a configuration that may list other sites.
   */
  public Membership merge(Membership other, int ownSite) {
    List<Member> merged = new ArrayList<>();
    for (int site = 0; site < Math.max(members.size(), other.members.size()); site++) {
      merged.add((adoptsMember(other, site, ownSite) ? other : this).getMember(site));
    }
    while (!merged.isEmpty() && !merged.getLast().isKnown()) {
      merged.removeLast();
    }
    return new Membership(
        clusterId == 0 ? other.clusterId : clusterId,
        List.copyOf(merged),
        learnsClusterId(other) ? other.insertTable : insertTable.merge(other.insertTable),
        Stream.concat(lostRanges.stream(), other.lostRanges.stream()).distinct().toList(),
        leaseNanos,
        purge.merge(other.purge),
        formatLevel.max(other.formatLevel),
        Math.max(keyFloorMillis, other.keyFloorMillis));
  }

  private boolean adoptsMember(Membership other, int site, int ownSite) {
    return site != ownSite
        && (other.getMember(site).supersedes(getMember(site))
            || (learnsClusterId(other) && getMember(site).isNew()));
  }

  private boolean learnsClusterId(Membership other) {
    return clusterId == 0 && other.clusterId != 0;
  }

  public Membership withClusterId(long newClusterId) {
    return copyWith(copy -> copy.clusterId = newClusterId);
  }

  public Membership withMember(int site, Member member) {
    List<Member> changed = new ArrayList<>(members);
    changed.addAll(Collections.nCopies(Math.max(site + 1 - members.size(), 0), Member.UNKNOWN));
    changed.set(site, member);
    return copyWith(copy -> copy.members = List.copyOf(changed));
  }

  public Membership withInsertTable(InsertTable moved) {
    return copyWith(copy -> copy.insertTable = moved);
  }

  /** Replaces the parts that belong to no single member. */
  public Membership withSharedStateOf(Membership other) {
    return new Membership(
        clusterId,
        members,
        other.insertTable,
        other.lostRanges,
        leaseNanos,
        other.purge,
        formatLevel,
        Math.max(keyFloorMillis, other.keyFloorMillis));
  }

  public Membership withLostRange(LostRange range) {
    return copyWith(
        copy -> copy.lostRanges = Stream.concat(lostRanges.stream(), Stream.of(range)).toList());
  }

  public Membership withLeaseNanos(long newLeaseNanos) {
    return copyWith(copy -> copy.leaseNanos = newLeaseNanos);
  }

  public Membership withPurge(PurgeState newPurge) {
    return copyWith(copy -> copy.purge = newPurge);
  }

  public Membership raiseKeyFloor(long millis) {
    return millis <= keyFloorMillis ? this : copyWith(copy -> copy.keyFloorMillis = millis);
  }

  /** Never lowers the level. */
  public Membership raiseFormatLevel(FormatLevel level) {
    return copyWith(copy -> copy.formatLevel = formatLevel.max(level));
  }

  /**
   * G8: logs the release of the replaced incarnation of {@code lostSite}, if it could have made one
   * that no other site has seen. All other sites must be sealed.
   */
  public Membership releaseForLostSite(int lostSite) {
    SiteSet survivors =
        getActiveSites(SiteSet.EMPTY).without(lostSite).filter(site -> !getMember(site).isNew());
    return purge.isRoundOpen()
            && !purge.released().contains(lostSite)
            && purge.prepared().containsAll(survivors)
        ? withPurge(purge.withRelease(lostSite, getMember(lostSite).getBaseSequence()))
        : this;
  }

  private Membership copyWith(Consumer<Builder> change) {
    Builder copy = new Builder();
    change.accept(copy);
    return new Membership(
        copy.clusterId,
        copy.members,
        copy.insertTable,
        copy.lostRanges,
        copy.leaseNanos,
        copy.purge,
        copy.formatLevel,
        copy.keyFloorMillis);
  }

  /** The mutable components of a copy. */
  private final class Builder {
    long clusterId = clusterId();
    List<Member> members = members();
    InsertTable insertTable = insertTable();
    List<LostRange> lostRanges = lostRanges();
    long leaseNanos = leaseNanos();
    PurgeState purge = purge();
    FormatLevel formatLevel = formatLevel();
    long keyFloorMillis = keyFloorMillis();
  }
}

package io.lineal.core.format;

import io.lineal.protocol.Generations;
import io.lineal.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a partition knows about its sites. Every log entry has it, so it survives trimming, and
 * leaders exchange the committed one in their statuses. Each part has one writer and only grows, so
 * two values merge in any order.
 *
 * @param clusterId F9: a random number that names the cluster for its lifetime, or 0 until known
 * @param members indexed by site
 * @param leaseNanos F3: no leader of this log holds a longer lease. It is never merged
 */
public record Membership(
    long clusterId,
    List<Member> members,
    InsertRecord insertRecord,
    List<LostRange> lostRanges,
    long leaseNanos) {

  /**
   * F8: a rebuild raises versions by a multiple of this. It exceeds the number of writes to one
   * record that a site can lose, which its log must have held (S4).
   */
  public static final long VERSION_STEP = 1_000_000_000;

  /** C5: rebuilds may use half of a generation's versions. The rest is for each record's writes. */
  private static final long MAX_FIRST_VERSION = Generations.VERSIONS_PER_GENERATION / 2;

  public static Membership createInitial(int partition, int siteCount) {
    return new Membership(
        /* clusterId= */ 0,
        Collections.nCopies(siteCount, Member.UNKNOWN),
        new InsertRecord(
            0, Slots.getDefaultInsertSite(partition, siteCount), new SequenceVector(siteCount)),
        List.of(),
        /* leaseNanos= */ 0);
  }

  public static Membership read(ByteBuffer input) {
    long clusterId = input.getLong();
    Member[] members = new Member[input.get()];
    for (int site = 0; site < members.length; site++) {
      members[site] = Member.read(input);
    }
    InsertRecord insertRecord = InsertRecord.read(input);
    LostRange[] lostRanges = new LostRange[Formats.readCount(input)];
    for (int index = 0; index < lostRanges.length; index++) {
      lostRanges[index] = LostRange.read(input);
    }
    return new Membership(
        clusterId, List.of(members), insertRecord, List.of(lostRanges), input.getLong());
  }

  public void write(ByteSink output) {
    output.putLong(clusterId).putByte(members.size());
    members.forEach(member -> member.write(output));
    insertRecord.write(output);
    output.putInt(lostRanges.size());
    lostRanges.forEach(range -> range.write(output));
    output.putLong(leaseNanos);
  }

  public Member getMember(int site) {
    return members.get(site);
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

  /** C5: returns false if {@code rebuilt} could raise a version into the next generation. */
  public boolean hasVersionsFor(int site, Member rebuilt) {
    return withMember(site, rebuilt).getFirstVersion() <= MAX_FIRST_VERSION;
  }

  /** W5: returns true if {@code cursor} ends at a mutation that a rebuild has given up. */
  public boolean endsInLostRange(SequenceVector cursor) {
    return lostRanges.stream()
        .anyMatch(range -> range.contains(range.site(), cursor.get(range.site())));
  }

  /** Returns true if {@code other} has anything newer, apart from the entry of {@code ownSite}. */
  public boolean isBehind(Membership other, int ownSite) {
    for (int site = 0; site < members.size(); site++) {
      if (adoptsMember(other, site, ownSite)) {
        return true;
      }
    }
    return (clusterId == 0 && other.clusterId != 0)
        || other.insertRecord.version() > insertRecord.version()
        || !lostRanges.containsAll(other.lostRanges);
  }

  /** Returns the newer of each part, and keeps the entry of {@code ownSite}. */
  public Membership merge(Membership other, int ownSite) {
    return new Membership(
        clusterId == 0 ? other.clusterId : clusterId,
        IntStream.range(0, members.size())
            .mapToObj(site -> (adoptsMember(other, site, ownSite) ? other : this).getMember(site))
            .toList(),
        other.insertRecord.version() > insertRecord.version() ? other.insertRecord : insertRecord,
        Stream.concat(lostRanges.stream(), other.lostRanges.stream()).distinct().toList(),
        leaseNanos);
  }

  private boolean adoptsMember(Membership other, int site, int ownSite) {
    return site != ownSite && other.getMember(site).supersedes(getMember(site));
  }

  public Membership withClusterId(long newClusterId) {
    return new Membership(newClusterId, members, insertRecord, lostRanges, leaseNanos);
  }

  public Membership withMember(int site, Member member) {
    List<Member> changed = new ArrayList<>(members);
    changed.set(site, member);
    return new Membership(clusterId, List.copyOf(changed), insertRecord, lostRanges, leaseNanos);
  }

  public Membership withInsertRecord(InsertRecord moved) {
    return new Membership(clusterId, members, moved, lostRanges, leaseNanos);
  }

  public Membership withLostRange(LostRange range) {
    return new Membership(
        clusterId,
        members,
        insertRecord,
        Stream.concat(lostRanges.stream(), Stream.of(range)).toList(),
        leaseNanos);
  }

  public Membership withLeaseNanos(long newLeaseNanos) {
    return new Membership(clusterId, members, insertRecord, lostRanges, newLeaseNanos);
  }
}

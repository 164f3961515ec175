package io.lineal.core.membership;

import io.lineal.core.TakeoverCondition.Reason;
import io.lineal.core.TakeoverCondition.Refusal;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the sites that an operator declares lost, in two phases (K1, K2). A fence is irrevocable,
 * so every survivor first logs a proposal, which can be withdrawn. Two conflicting proposals cannot
 * both succeed: their majorities share a site, whose status shows the first proposal to the second
 * proposer.
 */
final class FenceProposer {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceProposer.class);

  private static final long MAX_RELAY_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final MembershipController membership;
  private final Replication replication;
  private long relayDeadlineNanos;
  private Refusal refusal = Refusal.NONE;

  FenceProposer(ReplicaView replica, MembershipController membership, Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.membership = membership;
    this.replication = replication;
    this.relayDeadlineNanos = runtime.getNanos();
  }

  Refusal getRefusal() {
    return refusal;
  }

  /** Proposes to fence {@code namedSites}, and the lost sites that need another fence. */
  void proposeFence(SiteSet namedSites) {
    SiteSet sites = checkFence(namedSites);
    if (!sites.isEmpty()) {
      relayDeadlineNanos = runtime.getNanos() + MAX_RELAY_WAIT_NANOS;
      setProposal(sites);
    }
  }

  /** Updates {@link #getRefusal}, and returns the sites that may be proposed now, if any. */
  SiteSet checkFence(SiteSet namedSites) {
    Membership pending = membership.getPending();
    SiteSet activeSites = pending.getActiveSites(SiteSet.EMPTY).filter(namedSites::contains);
    SiteSet sites = activeSites.union(findUnreachedSites(listSurvivors(activeSites)));
    if (sites.isEmpty() || sites.contains(runtime.getSite()) || !getProposal().isEmpty()) {
      return SiteSet.EMPTY;
    }
    for (Member member : pending.members()) {
      // Include the lost sites that another site proposes to fence again. The operator cannot know
      // of that proposal, and so cannot name them.
      sites = sites.union(member.takeover().proposedSites().filter(this::isDeclaredLost));
    }
    refusal = findRefusal(sites);
    return refusal.equals(Refusal.NONE) ? sites : SiteSet.EMPTY;
  }

  void tick() {
    SiteSet sites = getProposal();
    if (sites.isEmpty()) {
      return;
    }
    refusal = findRefusal(sites);
    if (!refusal.equals(Refusal.NONE)) {
      setProposal(SiteSet.EMPTY);
    } else if (listSurvivors(sites).stream().allMatch(this::hasLoggedProposal)
        && (areCursorsEqual(sites) || runtime.hasReached(relayDeadlineNanos))) {
      LOGGER.warn("Partition {} fences the sites {}", runtime.settings().partition(), sites);
      // Both changes are in one entry, so no site sees the end of the proposal without the fence.
      membership.update(pending -> addFences(pending, sites));
      setProposal(SiteSet.EMPTY);
    }
  }

  /**
   * K4: returns the taken-over sites whose agreed end neither this site nor any of {@code
   * survivors} can reach, because every replica that had it was lost.
   */
  SiteSet findUnreachedSites(List<RemoteSite> survivors) {
    Membership committed = membership.getCommitted();
    SequenceVector reached =
        committed.getSuccession().skipEmptyRanges(replica.state().getProgress().cursor());
    for (RemoteSite survivor : survivors) {
      reached.raiseTo(committed.getSuccession().skipEmptyRanges(survivor.getStatus().cursor()));
    }
    return SiteSet.select(
        site -> {
          Member member = committed.getMember(site);
          return member.phase() == Member.Phase.TAKEN_OVER
              && !reached.covers(site, member.getBaseSequence())
              && member.equals(membership.getPending().getMember(site))
              && survivors.stream()
                  .allMatch(survivor -> survivor.getMembership().getMember(site).equals(member));
        });
  }

  private Refusal findRefusal(SiteSet sites) {
    Membership pending = membership.getPending();
    SiteSet activeSites = pending.getActiveSites(SiteSet.EMPTY).with(runtime.getSite());
    SiteSet survivors = activeSites.filter(site -> !sites.contains(site));
    SiteSet voters = survivors.filter(site -> !pending.getMember(site).isNew());
    boolean isMajority = isQuorum(voters, activeSites.filter(sites::contains));
    boolean areAllDrained =
        voters.stream().allMatch(site -> pending.getMember(site).isDrainOrdered());
    return Stream.of(
            createRefusal(Reason.NO_MAJORITY, survivors, _ -> !isMajority),
            createRefusal(Reason.SURVIVOR_UNAVAILABLE, survivors, site -> !isAvailable(site)),
            createRefusal(Reason.STILL_HEARD, sites, site -> isHeard(site, sites)),
            createRefusal(
                Reason.OTHER_PROPOSAL, collectOtherProposals(), site -> !sites.contains(site)),
            createRefusal(Reason.ALL_DRAINED, survivors, _ -> areAllDrained),
            createRefusal(
                Reason.VERSIONS_EXHAUSTED,
                sites,
                _ -> !addFences(pending, sites).hasVersionsLeft()))
        .filter(candidate -> !candidate.sites().isEmpty())
        .findFirst()
        .orElse(Refusal.NONE);
  }

  /**
   * Returns true if {@code voters} outnumber {@code lostSites}, or win a tie against sites that are
   * still being added. Those may have begun to serve since their last status, so a tie goes to the
   * side with the lowest site ID, which only one side has.
   */
  private boolean isQuorum(SiteSet voters, SiteSet lostSites) {
    return voters.size() > lostSites.size()
        || (voters.size() == lostSites.size()
            && voters.stream().anyMatch(voter -> lostSites.stream().allMatch(site -> voter < site))
            && lostSites.stream()
                .allMatch(site -> membership.getPending().getMember(site).isNew()));
  }

  private static Refusal createRefusal(Reason reason, SiteSet sites, IntPredicate applies) {
    return new Refusal(reason, sites.filter(applies).toList());
  }

  private boolean isAvailable(int site) {
    Member member = membership.getPending().getMember(site);
    if (site == runtime.getSite()) {
      return member.isServing();
    }
    RemoteSite remote = replication.getSite(site);
    return (member.isServing() || member.isNew()) && remote.getEpoch() > 0 && remote.isReachable();
  }

  private boolean isHeard(int site, SiteSet lostSites) {
    return replication.getHeardSites().contains(site)
        || listSurvivors(lostSites).stream()
            .anyMatch(survivor -> survivor.getStatus().recovery().heardSites().contains(site));
  }

  /** Returns each other proposer, and the sites that it may have fenced by now. */
  private SiteSet collectOtherProposals() {
    Membership pending = membership.getPending();
    SiteSet proposers = pending.getSuccession().getProposers().without(runtime.getSite());
    return proposers.stream()
        .mapToObj(site -> pending.getMember(site).takeover().proposedSites())
        .reduce(proposers, SiteSet::union);
  }

  private boolean hasLoggedProposal(RemoteSite survivor) {
    return survivor.getMembership().getMember(runtime.getSite()).equals(membership.getOwnMember());
  }

  /**
   * Returns true if all survivors have the same mutations of {@code sites}. That is worth a short
   * wait: a fence ends the relays (X4), and a survivor that is behind then needs a copy, which
   * scans the partition.
   */
  private boolean areCursorsEqual(SiteSet sites) {
    SequenceVector cursor = replica.state().getProgress().cursor();
    return listSurvivors(sites).stream()
        .map(survivor -> survivor.getStatus().cursor())
        .allMatch(other -> sites.stream().allMatch(site -> other.get(site) == cursor.get(site)));
  }

  private static Membership addFences(Membership pending, SiteSet sites) {
    Membership fenced = pending;
    for (int site : sites.toList()) {
      Member member = pending.getMember(site);
      if (member.phase() != Member.Phase.FENCED) {
        fenced = fenced.withMember(site, member.createFence(pending.getFirstVersion()));
      }
    }
    return fenced;
  }

  private List<RemoteSite> listSurvivors(SiteSet lostSites) {
    return replication.getSites().stream()
        .filter(site -> !lostSites.contains(site.getSite()))
        .toList();
  }

  private boolean isDeclaredLost(int site) {
    return membership.getPending().getMember(site).isDeclaredLost();
  }

  private SiteSet getProposal() {
    return membership.getOwnMember().takeover().proposedSites();
  }

  private void setProposal(SiteSet sites) {
    Member own = membership.getOwnMember();
    membership.setOwnMember(own.withTakeover(own.takeover().withProposedSites(sites)));
  }
}

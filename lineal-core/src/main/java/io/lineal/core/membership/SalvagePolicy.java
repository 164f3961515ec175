package io.lineal.core.membership;

import io.lineal.core.format.LostRange;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import java.time.Duration;
import java.util.List;

/**
 * B11: decides when a rebuild stops waiting for a complete source, and which mutations of removed
 * sites it then gives up. Only imports by reference can leave every site incomplete.
 */
final class SalvagePolicy {
  /** Lets a standby that has the missing imports become its site's leader first (B7). */
  private static final long DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final ReplicaView replica;
  private final MembershipController membership;
  private final List<RemoteSite> sites;
  private long absenceNanos;

  SalvagePolicy(ReplicaView replica, MembershipController membership, List<RemoteSite> sites) {
    this.replica = replica;
    this.membership = membership;
    this.sites = sites;
    restartDelay();
  }

  void restartDelay() {
    absenceNanos = replica.runtime().getNanos();
  }

  /** Returns true if no replica has the missing imports. Runs in each tick that has no source. */
  boolean isSalvageDue() {
    if (!listAwaitedSites().isEmpty()) {
      restartDelay();
    }
    return replica.runtime().hasReached(absenceNanos + DELAY_NANOS) && !mayHavePurgedRecords();
  }

  /** Returns the sites with a silent replica, which may have the missing imports. */
  List<Integer> listAwaitedSites() {
    return sites.stream()
        .filter(site -> !site.isReachable() || !site.getStatus().recovery().standbysLive())
        .map(RemoteSite::getSite)
        .toList();
  }

  /** Returns true for an old disk that has skipped its trimmed log, and so needs sweeps (G6). */
  private boolean mayHavePurgedRecords() {
    SequenceVector cursor = replica.state().getProgress().cursor();
    return !new SequenceVector().covers(cursor)
        && membership.getPending().purge().needsSweep(cursor);
  }

  /** Returns the sequences that any other site's log refers to. */
  SequenceVector computeRequired() {
    SequenceVector required = new SequenceVector();
    sites.forEach(site -> required.raiseTo(site.getStatus().recovery().required()));
    return required;
  }

  /** Returns a range for each removed site of which {@code merged} lacks a logged mutation. */
  List<LostRange> createLostRanges(SequenceVector merged) {
    Membership pending = membership.getPending();
    SequenceVector required = computeRequired();
    required.raiseTo(pending.purge().completed().end());
    return SiteSet.select(
            origin ->
                pending.isRemovedSite(origin)
                    && (!merged.covers(origin, required.get(origin))
                        || isUnfinished(origin, merged)))
        .stream()
        .mapToObj(
            origin ->
                new LostRange(
                        origin,
                        merged.get(origin),
                        pending.getMember(origin).getNextBaseSequence(),
                        /* lastCommitMillis= */ 0,
                        LostRange.Kind.REBUILD)
                    .includeUnreached(pending.lostRanges()))
        .toList();
  }

  /**
   * Returns true if an earlier attempt has reissued a record of {@code origin}, or logged its
   * range, and no other site has passed that range.
   */
  private boolean isUnfinished(int origin, SequenceVector merged) {
    Membership pending = membership.getPending();
    long endSequence = pending.getMember(origin).getNextBaseSequence();
    return !merged.covers(origin, endSequence)
        && (replica.state().getProgress().copied().get(origin) == endSequence
            || pending.findLostRange(origin, pending.getMember(origin).incarnation() + 1) != null);
  }
}

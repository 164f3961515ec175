package io.lineal.core.membership;

import io.lineal.core.format.LostRange;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import java.time.Duration;
import java.util.List;

/**
 * B11: decides when a rebuild or a takeover stops waiting for a complete source, and which
 * mutations of removed or taken-over sites a rebuild then gives up.
 */
final class ForcedRecoveryPolicy {
  /** Lets a standby that has the missing imports become its site's leader first (B7). */
  private static final long DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final ReplicaView replica;
  private final MembershipController membership;
  private final List<RemoteSite> sites;
  private long absenceNanos;

  ForcedRecoveryPolicy(
      ReplicaView replica, MembershipController membership, List<RemoteSite> sites) {
    this.replica = replica;
    this.membership = membership;
    this.sites = sites;
    restartDelay();
  }

  void restartDelay() {
    absenceNanos = replica.runtime().getNanos();
  }

  /** Returns true if no replica has the missing imports. Runs in each tick that has no source. */
  boolean isForcedRecoveryDue() {
    return hasDelayEnded() && !mayHavePurgedRecords();
  }

  /** Like {@link #isForcedRecoveryDue}, for a site that has replayed its whole log. */
  boolean hasDelayEnded() {
    if (!listAwaitedSites().isEmpty()) {
      restartDelay();
    }
    return replica.runtime().hasReached(absenceNanos + DELAY_NANOS);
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

  /** Returns a range for each ended stream of which {@code merged} lacks a logged mutation. */
  List<LostRange> createLostRanges(SequenceVector merged) {
    Membership pending = membership.getPending();
    SequenceVector required = computeRequired();
    required.raiseTo(pending.purge().completed().end());
    return pending.getEndedSites().stream()
        .mapToObj(
            origin ->
                new LostRange(
                    origin,
                    merged.get(origin),
                    Math.max(
                        pending.getMember(origin).getForcedRecoverySequence(),
                        findLastEnd(origin) + 1),
                    /* lastCommitMillis= */ 0,
                    LostRange.Kind.REBUILD))
        .filter(
            range ->
                range.lastSequence()
                        < Math.max(required.get(range.site()), findLastEnd(range.site()))
                    || hasReissuedRecord(range))
        .map(range -> range.includeUnreached(pending.lostRanges()))
        .toList();
  }

  /** A new range contains this sequence, so that a feed that has reached it is refused (W5). */
  private long findLastEnd(int origin) {
    return membership.getPending().lostRanges().stream()
        .filter(range -> range.site() == origin)
        .mapToLong(LostRange::endSequence)
        .max()
        .orElse(0);
  }

  /**
   * Returns true if an earlier attempt has used the end of {@code range}, which must be reached.
   */
  boolean hasReissuedRecord(LostRange range) {
    return replica.state().getProgress().copied().get(range.site()) == range.endSequence();
  }
}

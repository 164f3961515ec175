package io.lineal.core.membership;

import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A4: removes a drained site, once no other site depends on its disks. */
final class SiteRemoval {
  private final ReplicaView replica;
  private final int ownSite;
  private final MembershipController membership;
  private final List<RemoteSite> sites;
  private @Nullable Departure departure;

  /**
   * One command to leave, and a vector that covers every multi-site write that this site has
   * acknowledged (T5).
   */
  private record Departure(Membership membership, SequenceVector acknowledged) {}

  SiteRemoval(ReplicaView replica, MembershipController membership, List<RemoteSite> sites) {
    this.replica = replica;
    this.ownSite = replica.runtime().getSite();
    this.membership = membership;
    this.sites = sites;
  }

  /**
   * Starts the removal of a drained site. A site that has never served is removed at once, unless
   * it masters an insert record, as the first sites of a cluster do.
   */
  void handleCommand() {
    Member own = membership.getOwnMember();
    Membership pending = membership.getPending();
    if (own.isDrained() && !own.isLeaving()) {
      membership.setOwnMember(own.withDrain(Member.Drain.LEAVING));
    } else if (own.isNew()
        && sites.stream().anyMatch(site -> hasAccepted(site, own))
        && !pending.insertTable().hasMaster(ownSite)) {
      membership.setOwnMember(own.withPhase(Member.Phase.REMOVED));
    }
  }

  void tick() {
    Member own = membership.getOwnMember();
    Membership committed = membership.getCommitted();
    // Wait until LEAVING has committed. Until then, the other sites count this site's
    // acknowledgements
    // of multi-site writes.
    if (!own.isLeaving()
        || !committed.equals(membership.getPending())
        || committed.getSuccession().isTakeoverPending()) {
      departure = null;
    } else if (departure == null
        || !departure.membership().getMember(ownSite).equals(own)
        || !departure.membership().hasSameLosses(committed)) {
      departure = new Departure(committed, replica.state().getProgress().required());
    } else if (listAwaitedSites().isEmpty()) {
      membership.setOwnMember(own.withPhase(Member.Phase.REMOVED));
    }
  }

  List<Integer> listAwaitedSites() {
    return sites.stream().filter(site -> !isIndependent(site)).map(RemoteSite::getSite).toList();
  }

  /**
   * Returns true if {@code site} has logged this log of this site. That tells a new site from one
   * that has lost its disks, whose log looks new too.
   */
  private boolean hasAccepted(RemoteSite site, Member own) {
    return site.getMember().isServing()
        && site.getMembership().getMember(ownSite).isSameIncarnation(own);
  }

  /**
   * Returns true if {@code site} no longer needs this site's disks. It must be serving, because one
   * that is rebuilding merges this site's records.
   */
  private boolean isIndependent(RemoteSite site) {
    return departure != null
        && site.isReachable()
        && membership.getPending().getMember(site.getSite()).isServing()
        && site.getStatus().cursor().covers(departure.acknowledged())
        && site.getStatus().durableSequence() >= departure.acknowledged().get(ownSite);
  }
}

package io.lineal.core.membership;

import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.Leadership;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * K8: rewrites the records that this site inherits, so that the lost sites can rejoin. They are
 * writable meanwhile, so the scan takes only one page per tick.
 */
final class RecordAdopter implements MastershipScan.Policy {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final Leadership leadership;
  private final MembershipController membership;
  private final Replication replication;
  private final SiteSet inheritedSites;
  private final MastershipScan scan;
  private boolean isPageDue;

  /** This site's sequence when the scan had finished. */
  private @Nullable Long lastSequence;

  RecordAdopter(
      ReplicaView replica,
      Leadership leadership,
      MembershipController membership,
      Replication replication,
      MoveSubmitter moveSubmitter) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.leadership = leadership;
    this.membership = membership;
    this.replication = replication;
    this.inheritedSites =
        membership.getPending().getSuccession().getInheritedSites(runtime.getSite());
    this.scan = new MastershipScan(replica, replication, moveSubmitter, this);
  }

  /** Returns true if {@code site} may still master a record that names a lost site. */
  static boolean isNeeded(Membership membership, int site) {
    return membership.getSuccession().getInheritedSites(site).stream()
        .anyMatch(lostSite -> !membership.getSuccession().canRejoin(lostSite));
  }

  boolean isCurrent() {
    return scan.isCurrent();
  }

  void tick() {
    isPageDue = true;
    scan.step();
    if (!scan.isFinished()) {
      return;
    }
    if (lastSequence == null) {
      lastSequence = replica.state().getProgress().cursor().get(runtime.getSite());
    }
    // Log the end only once every site has the rewritten records. If this site were lost before
    // that, records could again name a site that has meanwhile rejoined.
    long sequence = lastSequence;
    if (replication.getSites().stream()
        .allMatch(site -> site.hasApplied(runtime.getSite(), sequence))) {
      Member own = membership.getOwnMember();
      long firstVersion = membership.getPending().getFirstVersion();
      membership.setOwnMember(
          own.withTakeover(own.takeover().withAdoptedFirstVersion(firstVersion)));
    }
  }

  @Override
  public boolean isSourceSite(int site) {
    return inheritedSites.contains(site);
  }

  @Override
  public List<Integer> listTargetSites() {
    return List.of(runtime.getSite());
  }

  @Override
  public boolean stopsMoves(Membership remote) {
    return remote.hasSameLosses(membership.getPending());
  }

  @Override
  public boolean canContinue() {
    return leadership.isActive();
  }

  @Override
  public boolean isPageDue() {
    return isPageDue;
  }

  @Override
  public void onPageScanned() {
    isPageDue = false;
  }
}

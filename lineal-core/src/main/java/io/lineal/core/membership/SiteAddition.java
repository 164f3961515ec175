package io.lineal.core.membership;

import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A2: lets a new site serve once it has caught up. The records arrive as they do after an outage,
 * by replay or by a copy that a later leader resumes.
 */
final class SiteAddition {
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(2).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final MembershipController membership;
  private final List<RemoteSite> sites;
  private @Nullable Target target;

  /**
   * A cursor that the serving sites had reached. It is too old to count after {@code expiryNanos}.
   */
  private record Target(SequenceVector cursor, long expiryNanos) {}

  SiteAddition(ReplicaView replica, MembershipController membership, List<RemoteSite> sites) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.membership = membership;
    this.sites = sites;
  }

  void tick() {
    Member own = membership.getOwnMember();
    if (own.phase() != Member.Phase.COPYING || !listAwaitedSites().isEmpty()) {
      return;
    }
    if (target == null || runtime.hasReached(target.expiryNanos())) {
      SequenceVector cursor = new SequenceVector();
      sites.stream()
          .filter(this::isSource)
          .forEach(site -> cursor.raiseTo(site.getStatus().cursor()));
      target = new Target(cursor, runtime.getNanos() + MAX_LAG_NANOS);
    }
    if (getCursor().covers(target.cursor())) {
      membership.setOwnMember(own.withPhase(Member.Phase.SERVING));
    }
  }

  /**
   * Returns nothing if a current site is reachable, against whose cursor this one can be measured.
   * Otherwise returns all sites that have served.
   */
  List<Integer> listAwaitedSites() {
    if (sites.stream().anyMatch(this::isSource)) {
      return List.of();
    }
    Membership pending = membership.getPending();
    return sites.stream()
        .map(RemoteSite::getSite)
        .filter(site -> !pending.getMember(site).isNew())
        .toList();
  }

  private boolean isSource(RemoteSite site) {
    return site.isReachable() && site.getMember().isServing() && !site.getStatus().catchingUp();
  }

  private SequenceVector getCursor() {
    return replica.state().getProgress().cursor();
  }
}

package io.lineal.core.membership;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.Member;
import io.lineal.core.format.Member.Phase;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.Host;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import java.util.List;
import java.util.function.Predicate;

/**
 * F8: logs what the other sites say of themselves, and changes this site's own {@link Member}.
 *
 * <pre>
 * JOINING    --all have logged this log's ID; F9-->           SERVING
 * JOINING    --one has another ID; the operator's order-->    REBUILDING
 * SERVING    --no replica can replay; the operator's order--> EXPORTING  (LogSalvage)
 * EXPORTING  --another site has checkpointed the whole log--> REBUILDING
 * REBUILDING --the records are merged and reissued-->         SERVING    (Rebuilder)
 * SERVING    --one has a later incarnation; F10-->            RETIRED
 * </pre>
 */
final class MembershipExchange {
  private final ReplicaView replica;
  private final Host host;
  private final MembershipController membership;
  private final List<RemoteSite> sites;

  MembershipExchange(ReplicaView replica, MembershipController membership, List<RemoteSite> sites) {
    this.replica = replica;
    this.host = replica.host();
    this.membership = membership;
    this.sites = sites;
  }

  /** Returns false if {@code status} is from another log than its site's current one. */
  boolean acceptStatus(SiteStatus status) {
    Membership pending = membership.getPending();
    Member sender = status.membership().getMember(status.site());
    Member known = pending.getMember(status.site());
    if (!pending.isSameCluster(status.membership())
        || !sender.isKnown()
        || !(sender.isSameIncarnation(known) || sender.supersedes(known))) {
      return false;
    }
    if (pending.isBehind(status.membership(), host.getSite())) {
      membership.update(current -> current.merge(status.membership(), host.getSite()));
    }
    return true;
  }

  void tick() {
    Member own = membership.getOwnMember();
    if (!own.isKnown()) {
      membership.setOwnMember(own.withLogId(host.settings().incarnation() | 1));
      own = membership.getOwnMember();
    }
    switch (own.phase()) {
      case JOINING -> {
        if (own.incarnation() == 0 && listUninformedSites().isEmpty()) {
          joinNewCluster(own);
        }
      }

      case EXPORTING -> {
        if (isLogExported()) {
          startRebuild();
        }
      }
      case REBUILDING -> {
        if (isReplaced()) {
          // An earlier attempt took this incarnation number. Two logs must not outbid each other
          // without end, so the next number takes another order.
          membership.setOwnMember(own.withPhase(Phase.JOINING));
        }
      }
      case SERVING, RETIRED -> {}
    }
  }

  /** F9: site 0 names the cluster. It does so once, because only its first log gets here. */
  private void joinNewCluster(Member own) {
    if (host.getSite() == 0) {
      membership.update(pending -> pending.withClusterId(host.settings().queueId()));
    }
    if (membership.getPending().clusterId() != 0) {
      membership.setOwnMember(own.withPhase(Phase.SERVING));
    }
  }

  void handleCommand(SiteCommand command) {
    Member own = membership.getOwnMember();
    switch (command) {
      case DRAIN, UNDRAIN -> {
        boolean isDrain = command == SiteCommand.DRAIN;
        if (own.isServing() && own.isDrainOrdered() != isDrain && !sites.isEmpty()) {
          membership.setOwnMember(
              own.withDrain(isDrain ? Member.Drain.STARTED : Member.Drain.NONE));
        }
      }
      case START_RESTORE -> advanceRestore(RestorePhase.NONE, RestorePhase.STARTED);
      case FINISH_RESTORE -> advanceRestore(RestorePhase.STARTED, RestorePhase.FINISHED);
      case REBUILD -> {
        if (isLost()) {
          startRebuild();
        }
      }
    }
  }

  private void advanceRestore(RestorePhase expected, RestorePhase next) {
    if (membership.getOwnMember().isServing()
        && membership.getPending().getRestorePhase() == expected) {
      membership.setOwnMember(membership.getOwnMember().withRestorePhase(next));
    }
  }

  SiteCondition getCondition() {
    SiteCondition condition = SiteCondition.describe(membership.getCommitted(), host.getSite());
    if ((isLost() || condition.state() == SiteCondition.State.EXPORTING) && !hasVersionsLeft()) {
      return condition.withState(SiteCondition.State.EXHAUSTED);
    }
    return switch (condition.state()) {
      case JOINING ->
          isLost()
              ? condition
                  .withState(SiteCondition.State.LOST)
                  .withProgress(0, listUnavailableSites())
              : condition.withProgress(0, listUninformedSites());
      case EXPORTING -> condition.withProgress(0, listUnavailableSites());
      case RESTORING ->
          condition.withProgress(
              0, listSites(site -> site.getMembership().getRestorePhase() == RestorePhase.NONE));
      case SERVING ->
          condition.withProgress(
              0, listSites(site -> site.getMembership().getRestorePhase() == RestorePhase.STARTED));
      default -> condition;
    };
  }

  /** Returns the sites that have not reported a commit of this site's current incarnation. */
  List<Integer> listUninformedSites() {
    return listSites(site -> !getViewAt(site).isSameIncarnation(membership.getOwnMember()));
  }

  /** Returns the sites that are silent, or have no complete records of their own. */
  List<Integer> listUnavailableSites() {
    return listSites(site -> !site.isReceiving() || !site.getMember().isServing());
  }

  private List<Integer> listSites(Predicate<RemoteSite> filter) {
    return sites.stream().filter(filter).map(RemoteSite::getSite).toList();
  }

  private Member getViewAt(RemoteSite site) {
    return site.getStatus().membership().getMember(host.getSite());
  }

  private boolean isLost() {
    Member own = membership.getOwnMember();
    return own.isKnown() && own.phase() == Phase.JOINING && (own.incarnation() > 0 || isReplaced());
  }

  /** Returns true if a site has logged an incarnation that keeps it from accepting this one. */
  private boolean isReplaced() {
    Member own = membership.getOwnMember();
    return sites.stream()
        .map(this::getViewAt)
        .anyMatch(
            view ->
                view.isKnown()
                    && !view.isSameIncarnation(own)
                    && view.incarnation() >= own.incarnation());
  }

  void retireIfBefore(int incarnation) {
    Member own = membership.getOwnMember();
    if ((own.isServing() || own.phase() == Phase.EXPORTING) && own.incarnation() < incarnation) {
      membership.setOwnMember(own.withPhase(Phase.RETIRED));
    }
  }

  /** The log cannot be exported if no site has taken the copy that ended the last rebuild. */
  private boolean isLogExported() {
    int origin = host.getSite();
    long lastSequence = replica.state().getProgress().required().get(origin);
    long baseSequence = membership.getOwnMember().getBaseSequence();
    return sites.stream()
            .anyMatch(site -> site.getStatus().checkpointed().covers(origin, lastSequence))
        || sites.stream().noneMatch(site -> site.hasApplied(origin, baseSequence));
  }

  /** The other sites take no copies during a rebuild, so one that cannot end does not start. */
  private void startRebuild() {
    if (listUnavailableSites().isEmpty() && hasVersionsLeft()) {
      membership.setOwnMember(createNextIncarnation());
    }
  }

  private boolean hasVersionsLeft() {
    return membership.getPending().hasVersionsFor(host.getSite(), createNextIncarnation());
  }

  private Member createNextIncarnation() {
    Member own = membership.getOwnMember();
    int lastIncarnation =
        sites.stream()
            .mapToInt(site -> getViewAt(site).incarnation())
            .reduce(own.incarnation(), Math::max);
    return own.startRebuild(lastIncarnation + 1);
  }
}

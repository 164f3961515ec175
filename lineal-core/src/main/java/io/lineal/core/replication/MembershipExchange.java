package io.lineal.core.replication;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.Member;
import io.lineal.core.format.Member.Phase;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.log.Appender;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.Host;
import io.lineal.core.partition.Partition;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipExchange.class);

  private final Partition partition;
  private final Host host;
  private final Appender appender;
  private final List<RemoteSite> sites;

  MembershipExchange(Partition partition, Appender appender, List<RemoteSite> sites) {
    this.partition = partition;
    this.host = partition.host();
    this.appender = appender;
    this.sites = sites;
  }

  /** Returns false if {@code status} is from another log than its site's current one. */
  boolean acceptStatus(SiteStatus status) {
    Membership membership = appender.getMembership();
    Member sender = status.membership().getMember(status.site());
    Member known = membership.getMember(status.site());
    if (!membership.isSameCluster(status.membership())
        || !sender.isKnown()
        || !(sender.isSameIncarnation(known) || sender.supersedes(known))) {
      return false;
    }
    if (membership.isBehind(status.membership(), host.getSite())) {
      appender.setMembership(membership.merge(status.membership(), host.getSite()));
    }
    return true;
  }

  void tick() {
    Member own = getOwnMember();
    if (!own.isKnown()) {
      setOwnMember(own.withLogId(host.settings().incarnation() | 1));
      own = getOwnMember();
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
          setOwnMember(own.withPhase(Phase.JOINING));
        }
      }
      case SERVING, RETIRED -> {}
    }
  }

  /** F9: site 0 names the cluster. It does so once, because only its first log gets here. */
  private void joinNewCluster(Member own) {
    if (host.getSite() == 0) {
      appender.setMembership(appender.getMembership().withClusterId(host.settings().queueId()));
    }
    if (appender.getMembership().clusterId() != 0) {
      setOwnMember(own.withPhase(Phase.SERVING));
    }
  }

  void handleCommand(SiteCommand command) {
    Member own = getOwnMember();
    switch (command) {
      case DRAIN, UNDRAIN -> {
        boolean isDrain = command == SiteCommand.DRAIN;
        if (own.isServing() && own.isDrainOrdered() != isDrain && !sites.isEmpty()) {
          setOwnMember(own.withDrain(isDrain ? Member.Drain.STARTED : Member.Drain.NONE));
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
    if (getOwnMember().isServing() && appender.getMembership().getRestorePhase() == expected) {
      setOwnMember(getOwnMember().withRestorePhase(next));
    }
  }

  SiteCondition getCondition() {
    SiteCondition condition =
        SiteCondition.describe(partition.state().getMembership(), host.getSite());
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

  Member getOwnMember() {
    return appender.getMembership().getMember(host.getSite());
  }

  /** Returns the sites that have not reported a commit of this site's current incarnation. */
  List<Integer> listUninformedSites() {
    return listSites(site -> !getViewAt(site).isSameIncarnation(getOwnMember()));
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
    Member own = getOwnMember();
    return own.isKnown() && own.phase() == Phase.JOINING && (own.incarnation() > 0 || isReplaced());
  }

  /** Returns true if a site has logged an incarnation that keeps it from accepting this one. */
  private boolean isReplaced() {
    Member own = getOwnMember();
    return sites.stream()
        .map(this::getViewAt)
        .anyMatch(
            view ->
                view.isKnown()
                    && !view.isSameIncarnation(own)
                    && view.incarnation() >= own.incarnation());
  }

  void retireIfBefore(int incarnation) {
    Member own = getOwnMember();
    if ((own.isServing() || own.phase() == Phase.EXPORTING) && own.incarnation() < incarnation) {
      setOwnMember(own.withPhase(Phase.RETIRED));
    }
  }

  /** The log cannot be exported if no site has taken the copy that ended the last rebuild. */
  private boolean isLogExported() {
    int origin = host.getSite();
    long lastSequence = partition.state().getProgress().required().get(origin);
    long baseSequence = getOwnMember().getBaseSequence();
    return sites.stream()
            .anyMatch(site -> site.getStatus().checkpointed().covers(origin, lastSequence))
        || sites.stream().noneMatch(site -> site.hasApplied(origin, baseSequence));
  }

  /** The other sites take no copies during a rebuild, so one that cannot end does not start. */
  private void startRebuild() {
    if (listUnavailableSites().isEmpty() && hasVersionsLeft()) {
      setOwnMember(createNextIncarnation());
    }
  }

  private boolean hasVersionsLeft() {
    return appender.getMembership().hasVersionsFor(host.getSite(), createNextIncarnation());
  }

  private Member createNextIncarnation() {
    Member own = getOwnMember();
    int lastIncarnation =
        sites.stream()
            .mapToInt(site -> getViewAt(site).incarnation())
            .reduce(own.incarnation(), Math::max);
    return own.startRebuild(lastIncarnation + 1);
  }

  private void setOwnMember(Member member) {
    LOGGER.info(
        "Partition {} changes its site's state: phase {}, incarnation {}, drain {}, restore {}",
        host.settings().partition(),
        member.phase(),
        member.incarnation(),
        member.drain(),
        member.restorePhase());
    appender.setMembership(appender.getMembership().withMember(host.getSite(), member));
  }
}

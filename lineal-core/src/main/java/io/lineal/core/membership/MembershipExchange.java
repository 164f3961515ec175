package io.lineal.core.membership;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.Member;
import io.lineal.core.format.Member.Phase;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.Succession;
import io.lineal.core.log.CommitLog;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.LoadState;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.protocol.FormatLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the memberships in the other sites' statuses into this log, and changes the phase of this
 * site's own {@link Member} (F8).
 *
 * <pre>
 * JOINING    --all have logged this log's ID; F9-->           COPYING
 * COPYING    --it has caught up; A2-->                        SERVING    (SiteAddition)
 * SERVING    --drained and checkpointed elsewhere; A4-->      REMOVED    (SiteRemoval)
 * JOINING    --one has another log ID; site rebuild-->        REBUILDING
 * SERVING    --no replica can replay; site rebuild-->         EXPORTING  (TrimmedLogRecovery)
 * EXPORTING  --another site has checkpointed the whole log--> REBUILDING
 * REBUILDING --the records are merged and reissued-->         SERVING    (Rebuilder)
 * any        --one has more of this log; F12-->               JOINING, with a new log ID
 * SERVING    --one has a later incarnation; F10-->            RETIRED
 * </pre>
 */
final class MembershipExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipExchange.class);

  private final CommitLog commitLog;
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final MembershipController membership;
  private final List<RemoteSite> sites;

  /** By site, when its last {@link SiteCommand.Add} expires. */
  private final Map<Integer, Long> admissionExpiryNanos = new HashMap<>();

  private final LogMerger logMerger;
  private final long recoveredSequence;
  private boolean hasAcceptedStatus;

  /** The site whose status has shown a rollback that is not reported yet. */
  private @Nullable Integer rollbackWitnessSite;

  MembershipExchange(
      ReplicaView replica,
      CommitLog commitLog,
      MembershipController membership,
      List<RemoteSite> sites,
      LogMerger logMerger) {
    this.replica = replica;
    this.commitLog = commitLog;
    this.runtime = replica.runtime();
    this.membership = membership;
    this.sites = sites;
    this.logMerger = logMerger;
    this.recoveredSequence = getLastOwnSequence();
  }

  /** Returns false unless {@code status} is from the current log of one of the cluster's sites. */
  boolean acceptStatus(SiteStatus status) {
    Membership pending = membership.getPending();
    Member sender = status.membership().getMember(status.site());
    Member known = pending.getMember(status.site());
    if (!pending.isSameCluster(status.membership())
        || !sender.isKnown()
        || !(sender.supersedes(known)
            || (sender.isSameIncarnation(known) && known.phase() != Phase.REMOVED))
        || !(known.isKnown() || mayJoin(status))
        || (known.isDeclaredLost() && !pending.getSuccession().canRejoin(status.site()))
        || isRetiredBy(status.membership().getMember(runtime.getSite()).incarnation())) {
      return false;
    }
    if (abandonIfRolledBack(status)) {
      return false;
    }
    if (sender.phase() == Phase.JOINING) {
      // Take only a joining sender's own entry. Its view of other sites may come from logs that
      // they have since replaced (A1).
      if (sender.supersedes(known)) {
        membership.update(current -> current.withMember(status.site(), sender));
      }
    } else if (pending.isBehind(status.membership(), runtime.getSite())) {
      membership.update(current -> current.merge(status.membership(), runtime.getSite()));
      adoptRestorePhase();
    }
    return true;
  }

  /**
   * F12: gives this log a new ID if it has lost entries that the sender has seen, so that the site
   * is {@code LOST} and the other sites ignore it. Returns true until that has committed, because
   * the sender's cursor would seem to acknowledge multi-site writes (T5). A leader that is only
   * outdated has been fenced, and cannot commit.
   */
  private boolean abandonIfRolledBack(SiteStatus status) {
    int origin = runtime.getSite();
    Member own = membership.getOwnMember();
    // Before the first status nobody has subscribed, so no site has a mutation of this epoch.
    long lastSequence = hasAcceptedStatus ? commitLog.getAppended().get(origin) : recoveredSequence;
    hasAcceptedStatus = true;
    if (own.isRolledBack(
        Math.max(lastSequence, recoveredSequence),
        status.membership().getMember(origin),
        status.cursor().get(origin))) {
      rollbackWitnessSite = status.site();
      membership.setOwnMember(own.withLogId(createOtherLogId(own)).withPhase(Phase.JOINING));
    }
    Member committed = membership.getCommitted().getMember(origin);
    return committed.isKnown() && committed.logId() != membership.getOwnMember().logId();
  }

  /**
   * Returns true if an unknown sender may join. Once the cluster has an ID, that needs {@code site
   * add}, either here or at a site from which the sender has learned the ID (A1).
   */
  private boolean mayJoin(SiteStatus status) {
    Long expiryNanos = admissionExpiryNanos.get(status.site());
    if (membership.getPending().clusterId() == 0) {
      // The membership of a removed site lacks the sites that were added later.
      return status.membership().getMember(status.site()).isActive();
    }
    return (expiryNanos != null && !runtime.hasReached(expiryNanos) && hasRoomForNewSite())
        || status.membership().clusterId() != 0;
  }

  /**
   * A3: returns false if the sites that are being added would outnumber those that have served. No
   * takeover could drop them if they were then lost (K1).
   */
  private boolean hasRoomForNewSite() {
    Membership pending = membership.getPending();
    SiteSet activeSites = pending.getActiveSites(SiteSet.EMPTY);
    return 2 * activeSites.filter(site -> pending.getMember(site).isNew()).size()
        < activeSites.size();
  }

  /** Log IDs are odd, and this process may have drawn the current one. */
  private long createOtherLogId(Member own) {
    return own.logId() + 2 * (runtime.settings().startId() | 1);
  }

  /** Only the commit of the new log ID tells a rollback from a leader that was replaced (F12). */
  private void reportCommittedRollback() {
    if (rollbackWitnessSite != null
        && membership.getCommitted().getMember(runtime.getSite()).logId()
            == membership.getOwnMember().logId()) {
      LOGGER.error(
          "Partition {} has lost log entries that site {} has seen; start the site on its current disks, or rebuild it",
          runtime.settings().partition(),
          rollbackWitnessSite);
      runtime.metrics().reportedRollbacks++;
      rollbackWitnessSite = null;
    }
  }

  void tick() {
    reportCommittedRollback();
    adoptRestorePhase();
    coverKeysOfLostSites();
    Member own = membership.getOwnMember();
    if (!own.isKnown()) {
      membership.setOwnMember(own.withLogId(runtime.settings().startId() | 1));
      own = membership.getOwnMember();
    }
    switch (own.phase()) {
      case JOINING -> {
        if (own.incarnation() == 0 && listUninformedSites().isEmpty()) {
          joinCluster(own);
        }
      }

      case EXPORTING -> {
        if (isLogExported() || mergeUnexportableLog()) {
          startRebuild();
        }
      }
      case REBUILDING -> {
        if (isReplaced()) {
          // Another log of this site already has this incarnation. Return to JOINING until the
          // operator repeats the command: if both logs took the next incarnation by themselves,
          // they would replace each other without end.
          membership.setOwnMember(own.withPhase(Phase.JOINING));
        }
      }
      case COPYING, SERVING, RETIRED, REMOVED, FENCED, TAKEN_OVER -> {}
    }
  }

  /** T9: no master has the results of the keyed writes that a lost site has ordered. */
  private void coverKeysOfLostSites() {
    long floorMillis =
        replica.state().getKeyedResults().getFloor().computeForLostSites(membership.getPending());
    if (floorMillis > membership.getPending().keyFloorMillis()) {
      membership.update(pending -> pending.raiseKeyFloor(floorMillis));
    }
  }

  /**
   * Ends the phase {@code JOINING} once the cluster has an ID. The site with the lowest ID chooses
   * that (F9). Only its first log can do so, because a later one learns the ID from the other
   * sites.
   */
  private void joinCluster(Member own) {
    if (membership.getPending().clusterId() != 0) {
      if (sites.stream().allMatch(site -> site.getMember().phase() == Phase.JOINING)) {
        return; // No site can verify that this log is the first of its site.
      }
      adoptAgreedState();
    } else if (sites.stream().allMatch(site -> site.getSite() > runtime.getSite())) {
      membership.update(
          pending ->
              pending
                  .withClusterId(runtime.settings().queueId())
                  .raiseFormatLevel(runtime.settings().initialFormatLevel()));
    } else {
      return;
    }
    membership.setOwnMember(own.withPhase(Phase.COPYING));
  }

  /**
   * Replaces this new log's insert table and lost ranges by those of the sites that have joined.
   * What it has learned so far may come from logs that are no longer current (A1).
   */
  private void adoptAgreedState() {
    sites.stream()
        .filter(site -> site.getMember().phase() != Phase.JOINING)
        .map(RemoteSite::getMembership)
        .reduce((first, second) -> first.merge(second, runtime.getSite()))
        .ifPresent(agreed -> membership.update(pending -> pending.withSharedStateOf(agreed)));
  }

  void handleCommand(SiteCommand command) {
    switch (command) {
      case SiteCommand.Drain _ -> setDrain(Member.Drain.STARTED);
      case SiteCommand.Undrain _ -> setDrain(Member.Drain.NONE);
      case SiteCommand.CloseForRestore _ -> advanceRestore(RestorePhase.CLOSING);
      case SiteCommand.StartLoad _ when mayStartLoad() -> advanceRestore(RestorePhase.LOADING);
      case SiteCommand.StartRestore _ -> advanceRestore(RestorePhase.STARTED);
      case SiteCommand.FinishRestore _ when membership.getPending().getRestorePhase().isClosed() ->
          advanceRestore(RestorePhase.FINISHED);
      case SiteCommand.Rebuild _ when isLost() -> startRebuild();
      case SiteCommand.RaiseFormatLevel _ ->
          membership.update(pending -> pending.raiseFormatLevel(FormatLevel.CURRENT));
      // A1: the other sites merge no other entry than its own from a joining site.
      case SiteCommand.Add(int site) when membership.getOwnMember().phase() != Phase.JOINING ->
          admissionExpiryNanos.put(site, runtime.getNanos() + SiteCommand.Add.VALIDITY.toNanos());
      default -> {}
    }
  }

  private void setDrain(Member.Drain drain) {
    Member own = membership.getOwnMember();
    boolean applies =
        drain == Member.Drain.NONE
            ? own.isDrainOrdered()
            : !own.isDrainOrdered() && !sites.isEmpty() && !isLoading();
    if (own.isServing() && applies) {
      membership.setOwnMember(own.withDrain(drain));
    }
  }

  private void advanceRestore(RestorePhase next) {
    if (membership.getOwnMember().isServing()
        && membership.getPending().getRestorePhase().compareTo(next) < 0
        && (!isLoading() || hasLoadEnded())) {
      membership.setOwnMember(membership.getOwnMember().withRestorePhase(next));
    }
  }

  private boolean mayStartLoad() {
    Membership pending = membership.getPending();
    return pending.getRestorePhase() == RestorePhase.CLOSING
        && pending.formatLevel() == FormatLevel.CURRENT
        && LoadState.allowsLoad(pending)
        && new SequenceVector().covers(commitLog.getAppended());
  }

  private boolean isLoading() {
    return membership.getPending().getRestorePhase() == RestorePhase.LOADING;
  }

  /** L4, L6: returns true once the log of every site has passed the rows, and none was lost. */
  private boolean hasLoadEnded() {
    Membership pending = membership.getPending();
    return LoadState.allowsLoad(pending)
        && replica.state().getLoad().hasPassedEnd()
        && sites.stream()
            .allMatch(site -> LoadState.coversRows(site.getStatus().cursor(), pending));
  }

  /** W7: every site keeps the phase in its own entry, because a rebuild replaces a site's entry. */
  private void adoptRestorePhase() {
    Member own = membership.getOwnMember();
    RestorePhase latest = membership.getPending().getRestorePhase();
    if (own.restorePhase() != latest && (own.isAdmitted() || own.isRecovering())) {
      membership.setOwnMember(own.withRestorePhase(latest));
    }
  }

  /**
   * W7: returns true if {@code site} is in an earlier phase, or lacks a mutation that this site
   * has.
   */
  private boolean delaysRestore(RemoteSite site) {
    return site.getMember().restorePhase().compareTo(membership.getCommitted().getRestorePhase())
            < 0
        || !site.getStatus().cursor().covers(replica.state().getProgress().cursor());
  }

  SiteCondition getCondition() {
    SiteCondition condition = SiteCondition.describe(membership.getCommitted(), runtime.getSite());
    if ((isLost() || condition.state() == SiteCondition.State.EXPORTING) && !hasVersionsLeft()) {
      return condition.withState(SiteCondition.State.EXHAUSTED);
    }
    if (isLost() && isSourceless()) {
      return condition.withState(SiteCondition.State.SOURCELESS);
    }
    return switch (condition.state()) {
      case JOINING ->
          isLost()
              ? condition.withState(SiteCondition.State.LOST).withProgress(0, listRebuildBlockers())
              : condition.withProgress(0, listUninformedSites());
      case EXPORTING -> condition.withProgress(0, listRebuildBlockers());
      case RESTORING -> condition.withProgress(0, listSites(this::delaysRestore));
      case SERVING ->
          condition.withProgress(
              0, listSites(site -> site.getMembership().getRestorePhase().isClosed()));
      default -> condition;
    };
  }

  /** Returns the sites that have not reported a commit of this site's current incarnation. */
  List<Integer> listUninformedSites() {
    return listSites(
        site -> !isCurrent(site) || !getViewAt(site).isSameIncarnation(membership.getOwnMember()));
  }

  /** Returns false if the site's last status is of a replaced log, or precedes the cluster's ID. */
  private boolean isCurrent(RemoteSite site) {
    Membership pending = membership.getPending();
    return site.getMember().isSameIncarnation(pending.getMember(site.getSite()))
        && site.getMembership().clusterId() == pending.clusterId();
  }

  /** Returns true if no other site has served. A silent site that may have served counts as one. */
  private boolean isSourceless() {
    if (membership.getPending().clusterId() != 0) {
      return listEstablishedSites().isEmpty();
    }
    // A1: this log learns no cluster ID from joining sites, so their memberships list the sites.
    SiteSet listedSites = SiteSet.of(listSites(_ -> true));
    SiteSet newSites =
        SiteSet.of(listSites(site -> site.getMember().isKnown() && site.getMember().isNew()));
    return !newSites.isEmpty()
        && sites.stream()
            .filter(site -> site.getMember().isKnown())
            .map(site -> site.getMembership().getActiveSites(listedSites))
            .allMatch(newSites.with(runtime.getSite())::containsAll);
  }

  /** Returns the sites that have served. */
  private List<RemoteSite> listEstablishedSites() {
    return sites.stream().filter(site -> !isNew(site)).toList();
  }

  private boolean isNew(RemoteSite site) {
    return membership.getPending().getMember(site.getSite()).isNew();
  }

  /** Returns the sites that are silent, or have no complete records of their own. */
  List<Integer> listUnavailableSites() {
    boolean hasSource = !listEstablishedSites().isEmpty();
    return listSites(
        site ->
            !site.isReceiving()
                || !isCurrent(site)
                || !(site.getMember().isServing() || (isNew(site) && hasSource)));
  }

  /** K9: returns the unavailable sites, or else those at which a takeover has not finished. */
  private List<Integer> listRebuildBlockers() {
    List<Integer> unavailableSites = listUnavailableSites();
    return unavailableSites.isEmpty() ? listSites(this::isTakingOver) : unavailableSites;
  }

  private boolean isTakingOver(RemoteSite site) {
    Succession succession = site.getMembership().getSuccession();
    // Ignore a proposal of this site's lost log, which only the rebuild itself can withdraw.
    return !succession.getProposers().without(runtime.getSite()).isEmpty()
        || !succession.getFencedSites().isEmpty()
        || (getViewAt(site).isDeclaredLost() && !succession.canRejoin(runtime.getSite()));
  }

  private List<Integer> listSites(Predicate<RemoteSite> filter) {
    return sites.stream().filter(filter).map(RemoteSite::getSite).toList();
  }

  private Member getViewAt(RemoteSite site) {
    return site.getStatus().membership().getMember(runtime.getSite());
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
    if (isRetiredBy(incarnation) && own.phase() != Phase.RETIRED) {
      membership.setOwnMember(own.withPhase(Phase.RETIRED));
    }
  }

  /**
   * Returns true if {@code incarnation} replaces this site's own. The statuses of a site that knows
   * of it must be ignored: its cursor for this origin is at the new base, and so would seem to
   * acknowledge every multi-site write (T5).
   */
  private boolean isRetiredBy(int incarnation) {
    Member own = membership.getOwnMember();
    return (own.isAdmitted() || own.phase() == Phase.EXPORTING || own.phase() == Phase.RETIRED)
        && own.incarnation() < incarnation;
  }

  /** Returns true once another site has checkpointed all of this site's mutations. */
  private boolean isLogExported() {
    return listEstablishedSites().stream()
        .anyMatch(site -> site.getStatus().durableSequence() >= getLastOwnSequence());
  }

  /**
   * Merges this log into the rebuild if no site has reached the base of the current incarnation,
   * since none can then import it. Returns true once that is done.
   */
  private boolean mergeUnexportableLog() {
    long baseSequence = membership.getOwnMember().getBaseSequence();
    return listRebuildBlockers().isEmpty()
        && listEstablishedSites().stream()
            .noneMatch(site -> site.hasApplied(runtime.getSite(), baseSequence))
        && logMerger.mergeMutations(baseSequence, getLastOwnSequence());
  }

  private long getLastOwnSequence() {
    return replica.state().getProgress().required().get(runtime.getSite());
  }

  /**
   * Starts the next incarnation, but only if the rebuild can finish: the other sites take no copies
   * until it has.
   */
  private void startRebuild() {
    if (!sites.isEmpty() && listRebuildBlockers().isEmpty() && hasVersionsLeft()) {
      if (membership.getOwnMember().isNew()) {
        adoptAgreedState();
      }
      membership.setOwnMember(createNextIncarnation());
    }
  }

  private boolean hasVersionsLeft() {
    return membership
        .getPending()
        .withMember(runtime.getSite(), createNextIncarnation())
        .hasVersionsLeft();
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

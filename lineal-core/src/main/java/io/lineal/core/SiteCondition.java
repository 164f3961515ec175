package io.lineal.core;

import io.lineal.core.format.LostRange;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.SiteSet;
import java.util.List;

/**
 * The state of a site in one partition, which the node status reports as {@code site_condition}.
 * Only a leader knows that a drain has ended, that the site has lost its log, and the progress.
 *
 * @param insertSite M4: the site that masters the keys that never existed, under no prefix
 * @param progress the completed fraction of a drain or a rebuild
 * @param awaitedSites the other sites without which the state does not advance
 * @param lostRanges the writes that this site's rebuilds may have lost
 * @param drainOrdered true if the site is drained or draining, which {@code RESTORING} hides
 * @param drainedSites the active sites for which that holds, which take no records
 * @param activeSites the sites that have joined and take part, this one included
 * @param inactiveSites the former sites
 */
public record SiteCondition(
    State state,
    int insertSite,
    double progress,
    List<Integer> awaitedSites,
    List<LostRange> lostRanges,
    RestorePhase restorePhase,
    boolean drainOrdered,
    List<Integer> drainedSites,
    List<Integer> activeSites,
    List<Integer> inactiveSites,
    TakeoverCondition takeover) {

  /** The condition of a replica that is not running. */
  public static final SiteCondition UNKNOWN =
      new SiteCondition(
          State.JOINING,
          -1,
          0,
          List.of(),
          List.of(),
          RestorePhase.NONE,
          false,
          List.of(),
          List.of(),
          List.of(),
          TakeoverCondition.UNKNOWN);

  /** The phases of a {@link Member}, and those that a replica derives from them. */
  public enum State {
    JOINING,
    COPYING,
    SERVING,
    DRAINING,
    DRAINED,
    LEAVING,
    REMOVED,
    /** F11: the replica cannot tell yet whether its site was replaced while it did not run. */
    UNCONFIRMED,
    /** W7: the cluster has only a part of a backup. */
    RESTORING,
    /** The log or the records are gone, and only {@link SiteCommand.Rebuild} helps. */
    LOST,
    /** C5: like {@link #LOST}, but the cluster's generation has no versions left for a rebuild. */
    EXHAUSTED,
    /** A3: like {@link #LOST}, but all other sites are still being added, so none is a source. */
    SOURCELESS,
    EXPORTING,
    REBUILDING,
    RETIRED
  }

  /** Returns the condition of {@code site} as far as its log tells. */
  public static SiteCondition describe(Membership membership, int site) {
    Member member = membership.getMember(site);
    State state =
        switch (member.phase()) {
          case JOINING -> State.JOINING;
          case COPYING -> State.COPYING;
          case REMOVED -> State.REMOVED;
          case SERVING -> getServingState(membership, member);
          case EXPORTING -> State.EXPORTING;
          case REBUILDING -> State.REBUILDING;
          case RETIRED, FENCED, TAKEN_OVER -> State.RETIRED;
        };
    return new SiteCondition(
        state,
        membership.insertTable().getDefaultRecord().masterSite(),
        0,
        List.of(),
        membership.lostRanges().stream()
            .filter(range -> range.site() == site && range.kind() != LostRange.Kind.EMPTY_REJOIN)
            .toList(),
        membership.getRestorePhase(),
        member.isDrainOrdered(),
        membership
            .getActiveSites(SiteSet.EMPTY)
            .filter(each -> membership.getMember(each).isDrainOrdered())
            .toList(),
        membership.getActiveSites(SiteSet.EMPTY).toList(),
        membership.getInactiveSites().toList(),
        TakeoverCondition.UNKNOWN);
  }

  private static State getServingState(Membership membership, Member member) {
    if (membership.getRestorePhase().isClosed()) {
      return State.RESTORING;
    }
    if (member.isLeaving()) {
      return State.LEAVING;
    }
    return member.isDrainOrdered() ? State.DRAINING : State.SERVING;
  }

  public SiteCondition withState(State newState) {
    return new SiteCondition(
        newState,
        insertSite,
        progress,
        awaitedSites,
        lostRanges,
        restorePhase,
        drainOrdered,
        drainedSites,
        activeSites,
        inactiveSites,
        takeover);
  }

  public SiteCondition withProgress(double newProgress, List<Integer> newAwaitedSites) {
    return new SiteCondition(
        state,
        insertSite,
        newProgress,
        newAwaitedSites,
        lostRanges,
        restorePhase,
        drainOrdered,
        drainedSites,
        activeSites,
        inactiveSites,
        takeover);
  }

  public SiteCondition withTakeover(TakeoverCondition newTakeover) {
    return new SiteCondition(
        state,
        insertSite,
        progress,
        awaitedSites,
        lostRanges,
        restorePhase,
        drainOrdered,
        drainedSites,
        activeSites,
        inactiveSites,
        newTakeover);
  }

  /** Returns why the partition answers no request at this site, or an empty string. */
  public String describeProblem() {
    return switch (state) {
      case SERVING, DRAINING, DRAINED, LEAVING -> "";
      case UNCONFIRMED ->
          "asking the other sites whether this site was rebuilt or taken over; if they are down,"
              + " see `site confirm`";
      case COPYING -> "copying the records of the other sites";
      case REMOVED -> "this site was removed";
      case RESTORING ->
          "a restore has not finished, or a bulk load; if it was interrupted, run `restore --resume`, or `import --bulk` again";
      case JOINING -> "waiting for the first contact with every other site, or for `site add`";
      case LOST -> "this site has lost the partition's data; restore it, or run `site rebuild`";
      case EXHAUSTED ->
          "this site has lost the partition's data, and no versions are left for a rebuild";
      case SOURCELESS -> "this site has lost the partition's data, and no other site has all of it";
      case EXPORTING -> "sending the log to the other sites before the rebuild";
      case REBUILDING -> "rebuilding from the other sites";
      case RETIRED -> "these disks are from before a rebuild or takeover of this site";
    };
  }
}

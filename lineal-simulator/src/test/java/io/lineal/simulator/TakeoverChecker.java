package io.lineal.simulator;

import static io.lineal.simulator.Violation.require;

import io.lineal.core.format.Change;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** K1 to K7: checks the entries that fence sites, and applies those that end their streams. */
final class TakeoverChecker {
  private final Environment environment;
  private final Timelines timelines;
  private final int[] fencedIncarnations = new int[Limits.MAX_SITE_COUNT];
  private final int[] finalizedIncarnations = new int[Limits.MAX_SITE_COUNT];
  private final Set<Map.Entry<Integer, Member>> seenMembers = new HashSet<>();

  /** The last site that has finalized each fence. The reissues of any other one are lost. */
  private final Map<Fence, Integer> coordinators = new HashMap<>();

  private record Fence(int site, long baseSequence) {}

  TakeoverChecker(Environment environment, Timelines timelines) {
    this.environment = environment;
    this.timelines = timelines;
  }

  /** Returns true if whatever the current log of {@code site} commits from now on is lost. */
  boolean isTakenOver(int site) {
    return timelines.getOwnMember(site).incarnation() <= finalizedIncarnations[site]
        && finalizedIncarnations[site] > 0;
  }

  int countTakenOverSites() {
    return SiteSet.select(this::isTakenOver).size();
  }

  void recordEntry(int site, Membership membership) {
    SiteSet changedSites =
        membership
            .getSuccession()
            .getLostSites()
            .filter(
                lostSite -> seenMembers.add(Map.entry(lostSite, membership.getMember(lostSite))));
    SiteSet fencedSites = membership.getSuccession().getFencedSites();
    changedSites.filter(fencedSites::contains).stream()
        .forEach(lostSite -> checkFence(site, lostSite, membership));
    SiteSet finalizedSites = changedSites.filter(lostSite -> !fencedSites.contains(lostSite));
    if (!finalizedSites.isEmpty() && !isTakenOver(site)) {
      finishTakeover(site, finalizedSites, membership);
    }
  }

  /** K6, K7: checks a mutation of a record that names another master than its origin. */
  void checkFirstWrite(Change mutation, Commit previous) {
    int namedSite = previous.version.masterSite();
    long version = mutation.getVersion();
    require(
        (isTakenOver(namedSite)
                || (finalizedIncarnations[namedSite] > 0
                    && !timelines.getOwnMember(namedSite).isServing()))
            && previous.hasId(mutation.getAfterOrigin(), mutation.getAfterSequence())
            && (version - previous.version.number()) % Membership.VERSION_STEP == 1,
        "one write per version",
        "site %d committed version %d of %s after %s",
        mutation.getOrigin(),
        version,
        mutation.getKey(),
        previous);
    timelines.getTimeline(mutation.getKey()).checkAboveAllWrites(version);
  }

  private void checkFence(int site, int lostSite, Membership membership) {
    int incarnation = membership.getMember(lostSite).incarnation();
    environment.trace("site %d fences site %d as incarnation %d", site, lostSite, incarnation);
    if (incarnation > fencedIncarnations[lostSite]) {
      require(
          fencedIncarnations[site] <= membership.getMember(site).incarnation(),
          "both sides took over",
          "site %d is fenced, and has fenced site %d",
          site,
          lostSite);
      environment.count(Coverage.REPEATED_FENCE, isTakenOver(lostSite) ? 1 : 0);
      fencedIncarnations[lostSite] = incarnation;
    }
  }

  private void finishTakeover(int site, SiteSet lostSites, Membership membership) {
    environment.trace("site %d finalizes the sites %s: %s", site, lostSites, membership);
    for (int lostSite : lostSites.toList()) {
      Member member = membership.getMember(lostSite);
      finalizedIncarnations[lostSite] = member.incarnation();
      coordinators.put(new Fence(lostSite, member.getBaseSequence()), site);
    }
    List<LostRange> ranges = membership.lostRanges();
    environment.count(
        ranges.getLast().kind() == LostRange.Kind.EMPTY_TAKEOVER
            ? Coverage.TAKEOVER_WITHOUT_SCAN
            : Coverage.TAKEOVER_WITH_REISSUE);
    environment.count(Coverage.TAKEOVER_OF_TWO_SITES, lostSites.size() > 1 ? 1 : 0);
    SiteSet survivors = membership.getActiveSites(SiteSet.EMPTY);
    for (Key key : timelines.getKeys()) {
      int lostCount =
          timelines.getTimeline(key).finishTakeover(id -> survives(id, ranges), ranges, survivors);
      environment.count(Coverage.WRITE_LOST_IN_TAKEOVER, lostCount);
    }
  }

  private boolean survives(Commit.MutationId id, List<LostRange> ranges) {
    // A takeover reissues with the base sequence, which is even, or with the next one.
    Fence fence = new Fence(id.origin(), id.sequence() & ~1L);
    return ranges.stream().noneMatch(range -> range.contains(id.origin(), id.sequence()))
        && (id.author() == id.origin()
            || coordinators.getOrDefault(fence, -1) == id.author()
            || ranges.stream().anyMatch(range -> isForciblyRecoveredBy(range, id)));
  }

  /** B11: a rebuild reissues a former site's records with the end of that site's range. */
  private static boolean isForciblyRecoveredBy(LostRange range, Commit.MutationId id) {
    return range.kind() == LostRange.Kind.REBUILD
        && range.site() == id.origin()
        && range.endSequence() == id.sequence();
  }
}

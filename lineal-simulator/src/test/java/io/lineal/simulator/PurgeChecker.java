package io.lineal.simulator;

import io.lineal.core.format.Change;
import io.lineal.core.format.Membership;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.PurgeState;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * G1 to G4: derives from the logs which tombstones are released, and checks the writes after them.
 */
final class PurgeChecker {
  /** The retention on a clock that drifts by 1%. */
  private static final long MIN_AGE_NANOS =
      Configuration.SHORT_TOMBSTONE_RETENTION.toNanos() * 99 / 100;

  private final Environment environment;
  private final Timelines timelines;
  private final Set<Release> releases = new HashSet<>();

  private Runnable onPrepared = () -> {};
  private final Set<Map.Entry<Long, Integer>> preparations = new HashSet<>();

  private long completedRound;

  private record Release(long round, int site, long sequence) {}

  PurgeChecker(Environment environment, Timelines timelines) {
    this.environment = environment;
    this.timelines = timelines;
  }

  /** Runs {@code listener} when a site prepares for a round. The releases follow the last one. */
  void setPreparationListener(Runnable listener) {
    onPrepared = listener;
  }

  void recordEntry(int site, PurgeState purge) {
    if (purge.prepared().contains(site)
        && preparations.add(Map.entry(purge.latest().number(), site))) {
      onPrepared.run();
    }
    for (int master : purge.released().toList()) {
      if (releases.add(
          new Release(purge.latest().number(), master, purge.releaseSequences().get(master)))) {
        environment.trace("site %d commits the release of site %d: %s", site, master, purge);
        boolean isLost =
            site != master
                || !timelines.getOwnMember(site).isServing()
                || timelines.takeoverChecker.isTakenOver(site);
        environment.count(Coverage.RELEASE_FOR_LOST_SITE, isLost ? 1 : 0);
        for (Key key : timelines.getKeys()) {
          // Which of a lost site's versions will be the latest is not known yet.
          Timeline timeline = timelines.getTimeline(key);
          for (Commit commit : timeline.getCommits()) {
            if (site == master) {
              checkPrecedesRelease(commit, master, purge);
            }
            // A horizon beyond a lost range does not cover the writes that were lost in it.
            if (isCovered(commit, master, purge.latest())
                && !timeline.isLost(commit.version.number())) {
              releaseTombstone(commit, isLost || commit == timeline.getLatest());
              long lastSequence = site == master ? 0 : purge.releaseSequences().get(master);
              commit.lastWritableSequence = Math.min(commit.lastWritableSequence, lastSequence);
            }
          }
        }
      }
    }
  }

  /** G3: the entry of a release can have mutations that were ordered after it. */
  private static void checkPrecedesRelease(Commit commit, int master, PurgeState purge) {
    Commit previous = commit.previous;
    Violation.require(
        previous == null
            || previous.released
            || commit.origin != master
            || purge.releaseSequences().covers(master, commit.sequence)
            || !isCovered(previous, master, purge.latest()),
        "write in the entry of the release",
        "%s follows the release in %s",
        commit,
        purge);
  }

  /** G4: checks a round when the first site logs its completion. */
  void checkCompletion(Cluster cluster, int site) {
    Membership membership = timelines.getMembership(site);
    PurgeRound round = membership.purge().completed();
    if (round.number() <= completedRound) {
      return;
    }
    completedRound = round.number();
    environment.count(Coverage.PURGE_COMPLETED);
    // The same entry can learn of a site that joins, and so takes a copy.
    for (int member : SiteSet.select(id -> membership.getMember(id).isServing()).toList()) {
      Violation.require(
          cluster.getNodes(member).stream()
              .anyMatch(node -> hasEverCheckpointed(node, round.end())),
          "round completed too early",
          "site %d has not checkpointed the end of %s",
          member,
          round);
    }
    timelines.getKeys().forEach(key -> checkEnd(key, round));
  }

  private static boolean hasEverCheckpointed(Node node, SequenceVector sequences) {
    return SiteSet.select(origin -> sequences.get(origin) > 0).stream()
        .allMatch(origin -> node.hasEverCheckpointed(origin, sequences.get(origin)));
  }

  /**
   * The end covers each write that follows an absent key, or a covered tombstone, up to the floor.
   */
  private void checkEnd(Key key, PurgeRound round) {
    for (Commit commit = timelines.getTimeline(key).getLatest();
        commit.previous != null;
        commit = commit.previous) {
      boolean isInsert = commit.previous == Commit.NEVER_EXISTED || commit.previous.released;
      boolean precedesRelease =
          isInsert
              ? commit.version.number() <= round.versionFloor()
              : isCovered(commit.previous, commit.origin, round);
      Violation.require(
          !precedesRelease || round.end().covers(commit.origin, commit.sequence),
          "end too early",
          "%s has %s, beyond %s",
          key,
          commit,
          round);
    }
  }

  private static boolean isCovered(Commit commit, int master, PurgeRound round) {
    return !commit.version.isPresent()
        && commit.version.masterSite() == master
        && commit.version.number() <= round.versionFloor()
        && commit.ids.stream().anyMatch(id -> round.horizon().covers(id.origin(), id.sequence()));
  }

  private void releaseTombstone(Commit commit, boolean mayBeLatest) {
    long ageNanos = environment.loop.getNanos() - commit.commitNanos;
    Violation.require(
        ageNanos >= MIN_AGE_NANOS, "released too early", "%s is %d ns old", commit, ageNanos);
    commit.coveredByRelease = true;
    commit.released |= mayBeLatest;
  }

  /** Checks the mutation that follows the released tombstone {@code previous}. */
  void checkInsert(Change mutation, Commit previous) {
    Violation.require(
        mutation.getAfterSequence() == 0,
        "write after the release",
        "site %d continued %s from %s",
        mutation.getOrigin(),
        mutation.getKey(),
        previous);
    timelines.getTimeline(mutation.getKey()).checkAboveAllWrites(mutation.getVersion());
    Violation.require(
        mutation.getVersion() > previous.version.number(),
        "version reused",
        "%s has version %d after %s",
        mutation.getKey(),
        mutation.getVersion(),
        previous);
    environment.count(Coverage.INSERT_AFTER_PURGE);
    environment.count(
        Coverage.INSERT_DURING_PURGE,
        timelines
                .getMembership(mutation.getOrigin())
                .purge()
                .completed()
                .horizon()
                .covers(previous.origin, previous.sequence)
            ? 0
            : 1);
  }
}

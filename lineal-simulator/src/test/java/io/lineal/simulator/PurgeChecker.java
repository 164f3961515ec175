package io.lineal.simulator;

import io.lineal.core.format.Change;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.PurgeState;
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
    environment.count(Coverage.PURGE_COMPLETED, purge.completed().number());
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
            if (isCovered(commit, master, purge.latest())) {
              releaseTombstone(commit, isLost || commit == timeline.getLatest());
            }
          }
        }
      }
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

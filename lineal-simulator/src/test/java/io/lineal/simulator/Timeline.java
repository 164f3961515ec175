package io.lineal.simulator;

import static io.lineal.simulator.Violation.require;
import static java.util.Objects.requireNonNull;

import io.lineal.core.format.Change;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One key's versions, and the sites whose queues have them. */
final class Timeline {
  private final Key key;
  private final Map<Long, Commit> commits = new HashMap<>(Map.of(0L, Commit.NEVER_EXISTED));

  /** For each site, the highest version that its queue alone can reproduce. */
  private final long[] loggedVersions;

  /** The same, counting queues that were lost later. */
  private final long[] everLoggedVersions;

  private Commit latest = Commit.NEVER_EXISTED;

  /** What the rebuild in progress has kept of this key, if it has reissued it. */
  private Commit reissued = Commit.NEVER_EXISTED;

  Timeline(Key key, int siteCount) {
    this.key = key;
    this.loggedVersions = new long[siteCount];
    this.everLoggedVersions = new long[siteCount];
  }

  Commit getLatest() {
    return latest;
  }

  boolean hasVersion(long number) {
    return commits.containsKey(number);
  }

  Commit getCommit(long number) {
    require(
        hasVersion(number),
        "uncommitted version",
        "%s has version %d; the latest committed is %s",
        key,
        number,
        latest);
    return requireNonNull(commits.get(number));
  }

  /** F8: returns true if a rebuild has given up the version. */
  boolean isLost(long number) {
    return hasVersion(number) && !latest.descendsFrom(getCommit(number));
  }

  void checkAboveAllWrites(long version) {
    for (Commit commit : getCommits()) {
      require(
          commit.isReissue() || commit.version.number() < version,
          "version reused",
          "version %d of %s does not exceed %s",
          version,
          key,
          commit);
    }
  }

  /** G7: returns the lowest released tombstone at or above {@code minVersion}, or else 0. */
  long findReleasedVersion(long minVersion) {
    return commits.values().stream()
        .filter(commit -> commit.released)
        .mapToLong(commit -> commit.version.number())
        .filter(number -> number >= minVersion)
        .min()
        .orElse(0);
  }

  void extend(Commit commit) {
    addCommit(commit);
    latest = commit;
  }

  /** Adds a version that becomes the latest only if its rebuild ends. */
  void addCommit(Commit commit) {
    Commit holder = commits.put(commit.version.number(), commit);
    require(holder == null, "version reused", "%s has both %s and %s", key, holder, commit);
  }

  boolean isLogged(int site, long number) {
    return loggedVersions[site] >= number;
  }

  long countSitesThatLogged(long number) {
    return IntStream.range(0, loggedVersions.length)
        .filter(site -> everLoggedVersions[site] >= number)
        .count();
  }

  void recordLogged(int site, Change change) {
    long number = getCommit(change.getVersion()).version.number();
    if (change.getKind() != Change.Kind.DELTA || loggedVersions[site] == number - 1) {
      loggedVersions[site] = Math.max(loggedVersions[site], number);
      everLoggedVersions[site] = Math.max(everLoggedVersions[site], number);
    }
  }

  /** L4: a row counts as logged, because a site's log passes it only once its disks have it. */
  void recordLoaded(int site) {
    loggedVersions[site] = 1;
    everLoggedVersions[site] = 1;
  }

  void startRebuild(int site) {
    loggedVersions[site] = 0;
    reissued = Commit.NEVER_EXISTED;
  }

  void forgetSite(int site) {
    loggedVersions[site] = 0;
  }

  void recordReissue(long number) {
    if (number > reissued.version.number()) {
      reissued = getCommit(number);
    }
  }

  /** Continues from what the rebuild has kept, and returns how many versions that gives up. */
  int finishRebuild(LostRange range, List<LostRange> endedSiteRanges) {
    List<LostRange> ranges = Stream.concat(Stream.of(range), endedSiteRanges.stream()).toList();
    boolean isKept =
        reissued == Commit.NEVER_EXISTED
            ? ranges.stream().noneMatch(lost -> lost.contains(latest.origin, latest.sequence))
            : latest.descendsFrom(reissued);
    if (isKept) {
      return 0;
    }
    int lostCount = 0;
    for (Commit lost = latest; !reissued.descendsFrom(lost); lost = requireNonNull(lost.previous)) {
      if (lost.coveredByRelease && reissued == Commit.NEVER_EXISTED) {
        lost.released = true;
        latest = lost;
        return lostCount;
      }
      checkReported(lost, ranges);
      checkLoss(lost, range);
      lostCount++;
    }
    latest = reissued;
    return lostCount;
  }

  Collection<Commit> getCommits() {
    return commits.values();
  }

  /** Continues from the highest version that survives, and returns how many that gives up. */
  int finishTakeover(
      Predicate<Commit.MutationId> survives, List<LostRange> ranges, SiteSet survivors) {
    Commit kept =
        commits.values().stream()
            // G8: a released tombstone is not reissued, and its key must stay absent.
            .filter(commit -> commit.coveredByRelease || commit.ids.stream().anyMatch(survives))
            .max(Comparator.comparingLong(commit -> commit.version.number()))
            .orElse(Commit.NEVER_EXISTED);
    int lostCount = 0;
    for (Commit lost = latest; !kept.descendsFrom(lost); lost = requireNonNull(lost.previous)) {
      // The reissues of a coordinator that was lost too are no writes, so no range reports them.
      if (!lost.isReissue() || lost.ids.stream().anyMatch(survives)) {
        checkReported(lost, ranges);
      }
      lostCount++;
    }
    for (int site : survivors.toList()) {
      require(
          kept.descendsFrom(getCommit(loggedVersions[site])) || isLost(loggedVersions[site]),
          "shipped write lost",
          "%s continues from %s, but site %d has logged version %d",
          key,
          kept,
          site,
          loggedVersions[site]);
    }
    latest = kept;
    kept.released |= kept.coveredByRelease;
    commits.values().forEach(this::updateWrite);
    return lostCount;
  }

  /** A client may repeat a lost write at a surviving site. */
  private void updateWrite(Commit commit) {
    Write write = commit.write;
    if (write != null && latest.descendsFrom(commit)) {
      write.version = commit.version.number();
    } else if (write != null && write.version == commit.version.number()) {
      write.lostVersions.add(write.version);
      write.version = 0;
    }
  }

  private void checkReported(Commit lost, List<LostRange> ranges) {
    require(
        ranges.stream()
            .anyMatch(
                range ->
                    range.contains(lost.origin, lost.sequence)
                        && lost.commitMillis >= range.lastCommitMillis()),
        "loss not reported",
        "%s lost %s, which is outside %s",
        key,
        lost,
        ranges);
  }

  private void checkLoss(Commit lost, LostRange range) {
    require(
        lost.write == null || !lost.write.acknowledged || lost.write.request.siteCount() < 2,
        "multi-site write lost",
        "%s lost %s",
        key,
        lost);
    for (int site = 0; site < loggedVersions.length; site++) {
      require(
          site == range.site() || !isLogged(site, lost.version.number()),
          "shipped write lost",
          "%s lost %s, which site %d has logged",
          key,
          lost,
          site);
    }
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static io.lineal.simulator.Violation.require;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Key;
import io.lineal.protocol.PullRequest.Start;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** W1 to W6: follows the feed with pauses and changes of site, and checks every entry. */
final class FeedConsumer {
  private static final long PULL_TIMEOUT = 5 * SECOND;
  private static final long CATCH_UP_TIMEOUT = 120 * SECOND;
  private static final int END_REQUEST_PERIOD = 16;

  private final Cluster cluster;
  private final Environment environment;
  private final Map<Key, byte[]> records = new HashMap<>();

  /** W4: the first cursor with which each watermark was reached. */
  private final NavigableMap<Long, SequenceVector> cursorsByWatermark = new TreeMap<>();

  /**
   * W4: by site, the last watermark before its first drain or takeover. Later ones may leave it
   * out.
   */
  private final Map<Integer, Long> watermarksBeforeDrain = new TreeMap<>();

  private @Nullable FeedCursor position;
  private int site;
  private long attempt;
  private long watermarkMillis;
  private boolean current;

  FeedConsumer(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
  }

  void schedulePull() {
    long maxDelay = environment.drawFault(0.1) ? 60 * SECOND : 300 * MILLISECOND;
    schedulePull(environment.drawDuration(MILLISECOND, maxDelay));
  }

  /**
   * The replicas must have converged. The first site has the earliest clock, and so the watermark.
   */
  void checkContents() {
    Map<Key, Long> expectedVersions = new TreeMap<>();
    for (Key key : cluster.timelines.getKeys()) {
      expectedVersions.put(key, cluster.timelines.getLatest(key).number());
    }
    current = false;
    schedulePull(0);
    long nowMillis =
        Configuration.getWallOriginMillis(cluster.getActiveSites().toList().getFirst())
            + environment.loop.getNanos() / MILLISECOND;
    require(
        environment.loop.runUntil(() -> current && watermarkMillis >= nowMillis, CATCH_UP_TIMEOUT),
        "feed stalled",
        "its position is %s",
        String.valueOf(position));
    expectedVersions.forEach(
        (key, expected) ->
            require(
                (getVersion(key) >= expected || isPurged(key, expected))
                    && !cluster.timelines.getTimeline(key).isLost(getVersion(key)),
                "feed incomplete",
                "%s has version %d; expected %d",
                key,
                getVersion(key),
                expected));
    expectedVersions.keySet().forEach(this::checkWatermarks);
  }

  /** W4: no watermark has passed a write that the feed had not delivered, unless it was lost. */
  private void checkWatermarks(Key key) {
    for (Commit commit = cluster.timelines.getTimeline(key).getLatest();
        commit.previous != null;
        commit = commit.previous) {
      // A reissued version has the highest time, to which nothing can be added.
      Map.Entry<Long, SequenceVector> passed =
          cursorsByWatermark.ceilingEntry(
              Math.max(commit.commitMillis, commit.commitMillis + getToleratedSkewMillis(commit)));
      require(
          passed == null || passed.getValue().covers(commit.origin, commit.sequence),
          "watermark overstated",
          "%s has %s at %d ms, but the feed had reported %s",
          key,
          commit,
          commit.commitMillis,
          String.valueOf(passed));
    }
  }

  /** While a drained site is off, the watermark follows the clocks of the others. */
  private long getToleratedSkewMillis(Commit commit) {
    return commit.commitMillis > watermarksBeforeDrain.getOrDefault(commit.origin, Long.MAX_VALUE)
        ? Configuration.getWallOriginMillis(cluster.getSiteCount() - 1)
            - Configuration.getWallOriginMillis(commit.origin)
        : 0;
  }

  /** W6: an end that is known covers every write that had been committed when it was requested. */
  private void requestEnd(Node node) {
    List<Commit> commits =
        cluster.timelines.getKeys().stream()
            .map(key -> cluster.timelines.getTimeline(key).getLatest())
            .filter(commit -> commit.previous != null && !cluster.timelines.isLoadPending())
            .toList();
    FeedSource.Pull pull =
        new FeedSource.Pull(
            null,
            Start.END,
            page -> {
              // A site that was declared lost cannot know later origins, and must report that.
              if (!page.current() && isDeclaredLost(node.site)) {
                return;
              }
              SequenceVector end = FeedCursor.parse(page.position(), 0, 1).cursor();
              for (Commit commit : commits) {
                require(
                    end.covers(commit.origin, commit.sequence),
                    "feed end too early",
                    "%s does not cover %s",
                    end,
                    commit);
              }
            },
            _ -> {});
    node.run(replica -> replica.handlePull(pull));
  }

  private boolean isDeclaredLost(int lostSite) {
    return cluster.getActiveSites().stream()
        .anyMatch(
            other -> cluster.timelines.getMembership(other).getMember(lostSite).isDeclaredLost());
  }

  /** Cancels the previous schedule, and abandons any pull in progress. */
  private void schedulePull(long delayNanos) {
    long scheduledAttempt = ++attempt;
    environment.loop.schedule(
        delayNanos,
        () -> {
          if (attempt == scheduledAttempt) {
            sendPull();
          }
        });
  }

  private void sendPull() {
    if (environment.drawBoolean(0.2)) {
      site = cluster.drawSite();
    }
    schedulePull(PULL_TIMEOUT);
    long sentAttempt = attempt;
    Node node = cluster.selectLeader(site);
    if (attempt % END_REQUEST_PERIOD < 2) {
      requestEnd(node);
    }
    FeedSource.Pull pull =
        new FeedSource.Pull(
            position,
            Start.SNAPSHOT,
            page -> {
              if (attempt == sentAttempt) {
                applyPage(node, page);
              }
            },
            status -> {
              if (attempt == sentAttempt) {
                handleRefusal(status);
              }
            });
    node.run(replica -> replica.handlePull(pull));
  }

  private void handleRefusal(Status status) {
    require(
        status != Status.INVALID, "feed refused", "its position is %s", String.valueOf(position));
    if (status == Status.VERSION_NOT_FOUND) {
      environment.count(Coverage.FEED_RESTART);
      records.clear();
      cursorsByWatermark.clear();
      position = null;
      watermarkMillis = 0;
    }
    schedulePull();
  }

  private void applyPage(Node node, ChangePage page) {
    boolean inSnapshot = position != null && position.snapshot() != null;
    position = FeedCursor.parse(page.position(), 0, 1);
    environment.trace("%s moves the feed to %s", node, position);
    environment.count(Coverage.FEED_SKIP, page.skipped() ? 1 : 0);
    FeedCursor.Snapshot snapshot = position.snapshot();
    if (page.skipped() && snapshot != null && snapshot.fullScanSlot() < Slots.COUNT) {
      environment.count(Coverage.FEED_SKIP_IN_FIRST_SNAPSHOT);
    }
    current = page.current() && cluster.getActiveSites().contains(node.site);
    for (int origin = 0; origin < cluster.getSiteCount(); origin++) {
      if (cluster.timelines.getMembership(node.site).getMember(origin).isDrained()
          || cluster.timelines.getMembership(origin).getMember(origin).isDrained()
          || cluster.timelines.getMembership(node.site).getMember(origin).isDeclaredLost()) {
        watermarksBeforeDrain.putIfAbsent(origin, watermarkMillis);
      }
    }
    if (page.watermarkMillis() > watermarkMillis) {
      watermarkMillis = page.watermarkMillis();
      cursorsByWatermark.put(watermarkMillis, position.cursor());
    }
    for (ChangePage.Entry entry : page.entries()) {
      long version = RecordFormat.getVersion(entry.record(), 0);
      long previous = getVersion(entry.key());
      boolean isSnapshot = entry.kind() == ChangePage.Kind.SNAPSHOT;
      require(
          isSnapshot
              ? inSnapshot && version >= previous
              : isSuccessor(entry.key(), version, previous)
                  || followsInherited(entry.key(), version, previous),
          "feed order",
          "%s of %s has version %d after %d",
          entry.kind(),
          entry.key(),
          version,
          previous);
      environment.count(Coverage.FEED_MUTATION_IN_SNAPSHOT, inSnapshot && !isSnapshot ? 1 : 0);
      byte[] record = entry.kind() == ChangePage.Kind.DELTA ? applyDelta(entry) : entry.record();
      cluster.timelines.checkRecord(entry.key(), record);
      records.put(entry.key(), record);
    }
    schedulePull();
  }

  /** A consumer that has started over need not get a tombstone that is released. */
  private boolean isPurged(Key key, long version) {
    return getVersion(key) == 0 && cluster.timelines.getTimeline(key).getCommit(version).released;
  }

  private boolean isSuccessor(Key key, long version, long previous) {
    Commit base = cluster.timelines.getTimeline(key).getCommit(version).previous;
    if (base != null && base.released) {
      return previous == 0 || previous == base.version.number();
    }
    return previous == 0 ? cluster.timelines.isFirstVersion(version) : version == previous + 1;
  }

  /** K7: returns true if {@code version} is the first write to the inherited {@code previous}. */
  private boolean followsInherited(Key key, long version, long previous) {
    Commit commit = cluster.timelines.getTimeline(key).getCommit(version);
    return commit.previous != null
        && commit.previous.version.number() == previous
        && commit.previous.version.masterSite() != commit.origin;
  }

  private byte[] applyDelta(ChangePage.Entry delta) {
    return FieldMerger.applyDelta(getRecord(delta.key()), delta.record(), 0);
  }

  private long getVersion(Key key) {
    return RecordFormat.getVersion(getRecord(key), 0);
  }

  private byte[] getRecord(Key key) {
    return records.getOrDefault(key, RecordFormat.createHeader(0, 0));
  }
}

package io.lineal.core.feed;

import io.lineal.core.feed.FeedCursor.Snapshot;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeState;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.message.Message.EndReply;
import io.lineal.core.message.Message.EndRequest;
import io.lineal.core.message.Message.MutationPage;
import io.lineal.core.message.Message.MutationRequest;
import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.spi.PartitionLog;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.PullRequest.Start;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers one leader's pulls. */
public final class FeedSource {
  private static final int MAX_CONCURRENT_PULLS = 8;
  private static final int SCAN_BYTES = 512 << 10;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final PartitionState state;
  private final CommitLog commitLog;
  private final Replication replication;
  private final MutationFetcher fetcher;
  private final EndFinder endFinder;
  private final Set<PendingPull> pendingPulls = new LinkedHashSet<>();

  /**
   * A pull, exactly one of whose callbacks runs.
   *
   * @param position null to start a feed
   * @param start applies if {@code position} is null
   * @param onRefusal receives {@link Status#INVALID} if another cluster issued {@code position},
   *     and {@link Status#VERSION_NOT_FOUND} if it covers a write that a rebuild has lost
   */
  public record Pull(
      @Nullable FeedCursor position,
      Start start,
      Consumer<ChangePage> onPage,
      Consumer<Status> onRefusal) {}

  public FeedSource(
      ReplicaView replica,
      PartitionLog.Writer log,
      CommitLog commitLog,
      Leadership leadership,
      Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.state = replica.state();
    this.commitLog = commitLog;
    this.replication = replication;
    this.fetcher = new MutationFetcher(replica, log, replication);
    this.endFinder = new EndFinder(replica, log.getEpoch(), commitLog, leadership, replication);
  }

  public void handlePull(Pull pull) {
    FeedCursor position = pull.position();
    replication.getWatermarkClock().requestReadings();
    if (state.getMembership().endsInLostRange(state.getProgress().cursor())) {
      // W5: until its next copy, this replica has lost writes itself.
      pull.onRefusal().accept(Status.NOT_LEADER);
    } else if (position == null) {
      startFeed(pull);
    } else if (position.clusterId() != state.getMembership().clusterId()) {
      pull.onRefusal().accept(Status.INVALID);
    } else {
      admitPull(pull, skipEmptyRanges(position));
    }
  }

  public void handleMutationRequest(int node, MutationRequest request) {
    fetcher.handleRequest(node, request);
  }

  public void handleMutationPage(MutationPage page) {
    fetcher.handlePage(page);
  }

  public void handleEndRequest(int node, EndRequest request) {
    endFinder.handleRequest(node, request);
  }

  public void handleEndReply(EndReply reply) {
    endFinder.handleReply(reply);
  }

  public void close() {
    endFinder.close();
    pendingPulls.forEach(pending -> pending.pull.onRefusal().accept(Status.NOT_LEADER));
    pendingPulls.clear();
  }

  private void startFeed(Pull pull) {
    SequenceVector empty = new SequenceVector();
    switch (pull.start()) {
      case CURRENT -> startAtCursor(pull, empty, /* snapshot= */ null, /* skipped= */ false);
      case SNAPSHOT ->
          startAtCursor(pull, empty, new Snapshot(empty, getFirstPosition()), /* skipped= */ false);
      case END -> endFinder.findEnd(pull);
    }
  }

  private ScanPosition getFirstPosition() {
    return ScanPosition.atSlot(runtime.getSlots().firstSlot());
  }

  /** Moves a consumer to this replica's cursor. {@code snapshot} brings the records before that. */
  private void startAtCursor(
      Pull pull, SequenceVector reached, @Nullable Snapshot snapshot, boolean skipped) {
    if (!state.hasAllPredecessors()) {
      pull.onRefusal().accept(Status.NOT_LEADER);
      return;
    }
    SequenceVector cursor = reached.copy();
    cursor.raiseTo(state.getProgress().cursor());
    sendPage(
        pull,
        List.of(),
        new FeedCursor(state.getMembership().clusterId(), cursor, snapshot),
        skipped,
        getWatermarkedCursor());
  }

  /** The replica's cursor at one moment, and the time up to which that covers every commit. */
  private record WatermarkedCursor(SequenceVector cursor, long watermarkMillis) {}

  private WatermarkedCursor getWatermarkedCursor() {
    long watermarkMillis =
        computeWatermarkMillis(
            runtime.getSite(),
            commitLog.getAppended(),
            replication.getWatermarkClock().getConfirmedMillis());
    for (RemoteSite site : replication.getSites()) {
      if (!isSwitchedOff(site)) {
        watermarkMillis =
            Math.min(
                watermarkMillis,
                computeWatermarkMillis(
                    site.getSite(), site.getAppended(), site.getConfirmedMillis()));
      }
    }
    for (int origin : findUnfinishedLostSites().toList()) {
      watermarkMillis = Math.min(watermarkMillis, state.getLastCommitTimeMillis(origin) - 1);
    }
    return new WatermarkedCursor(state.getProgress().cursor(), Math.max(watermarkMillis, 0));
  }

  /** Returns the lost sites of which other survivors may have writes that this replica lacks. */
  private SiteSet findUnfinishedLostSites() {
    Membership pending = replication.getMembership().getPending();
    return pending
        .getSuccession()
        .getLostSites()
        .filter(origin -> pending.isRetired(origin, state.getProgress().cursor().get(origin)));
  }

  /**
   * Returns true if {@code position} is ahead of this replica in the stream of a lost site whose
   * lost range is not known here yet. The pull must wait, because the successor's first mutations
   * can arrive before the status that has that range (W5).
   */
  private boolean mayCoverLostWrites(SequenceVector position) {
    return findUnfinishedLostSites().stream()
        .anyMatch(origin -> !state.getProgress().cursor().covers(origin, position.get(origin)));
  }

  /** K5: a consumer that has every surviving mutation of a lost site needs no snapshot. */
  private FeedCursor skipEmptyRanges(FeedCursor position) {
    Membership membership = state.getMembership();
    return membership.hasPassedLostRanges(state.getProgress().cursor())
        ? new FeedCursor(
            position.clusterId(),
            membership.getSuccession().skipEmptyRanges(position.cursor()),
            position.snapshot())
        : position;
  }

  /** W4: returns true for a drained site that is silent, and whose mutations are all applied. */
  private boolean isSwitchedOff(RemoteSite site) {
    int origin = site.getSite();
    return replication.getMembership().getPending().getMember(origin).isDrained()
        && !site.isReachable()
        && state.getProgress().cursor().covers(origin, state.getProgress().required().get(origin));
  }

  /**
   * Returns the time up to which this replica has every mutation of {@code origin}, which had
   * ordered nothing beyond {@code appended} at {@code wallMillis} (W4).
   */
  private long computeWatermarkMillis(int origin, SequenceVector appended, long wallMillis) {
    boolean hasAll = state.getProgress().cursor().covers(origin, appended.get(origin));
    // Another mutation may follow within the same millisecond.
    return (hasAll ? wallMillis : state.getLastCommitTimeMillis(origin)) - 1;
  }

  private void sendPage(
      Pull pull,
      List<ChangePage.Entry> entries,
      FeedCursor position,
      boolean skipped,
      WatermarkedCursor applied) {
    boolean current = position.snapshot() == null && position.cursor().covers(applied.cursor());
    pull.onPage()
        .accept(
            new ChangePage(
                entries,
                position.encode(),
                skipped,
                current,
                runtime.scheduler().getWallMillis(),
                current ? applied.watermarkMillis() : 0));
  }

  /**
   * Returns true if the page starts with a record that a copy has put ahead of the cursor (S2, S6).
   * The snapshot waits there until this site has that record's mutations.
   */
  private static boolean isFirstRecordAhead(ScanPage page, WatermarkedCursor applied) {
    return !page.entries().isEmpty()
        && !applied.cursor().coversRecord(page.entries().getFirst().record());
  }

  /**
   * G9: the store keeps a round's tombstones for copies, but no admitted consumer needs them. One
   * that was released during the scan stays, because a write may have followed it before that.
   */
  private static ScanPage excludePurged(ScanPage page, Progress beforeScan) {
    PurgeState purge = beforeScan.membership().purge();
    return new ScanPage(
        page.entries().stream()
            .filter(entry -> !purge.isPurged(entry.record(), beforeScan.cursor()))
            .toList(),
        page.next());
  }

  /** Returns true if a pull from {@code position} needs a scan, a log or another site. */
  private boolean isSlow(FeedCursor position) {
    return position.snapshot() != null
        || IntStream.range(0, state.getMembership().members().size())
            .anyMatch(
                origin ->
                    !position.cursor().covers(origin, state.getProgress().cursor().get(origin))
                        && !state
                            .getHistory()
                            .hasMutation(origin, position.cursor().get(origin) + 1));
  }

  /** Slow pulls have a limit of their own, so that they delay no consumer that keeps up. */
  private void admitPull(Pull pull, FeedCursor position) {
    boolean isSlow = isSlow(position);
    if (pendingPulls.stream().filter(pending -> pending.isSlow == isSlow).count()
        == MAX_CONCURRENT_PULLS) {
      pull.onRefusal().accept(Status.OVERLOADED);
    } else {
      new PendingPull(pull, position, isSlow).scanRecords();
    }
  }

  /** Scans first and fetches mutations afterwards, so that they reach the scanned versions. */
  private final class PendingPull {
    private final Pull pull;
    private final FeedCursor from;
    private final boolean isSlow;
    private final List<ChangeReader> runs = new ArrayList<>();
    private @Nullable ScanPage records;
    private int awaitedRunCount;
    private boolean trimmed;

    private PendingPull(Pull pull, FeedCursor from, boolean isSlow) {
      this.pull = pull;
      this.isSlow = isSlow;
      this.from = from;
    }

    private void scanRecords() {
      pendingPulls.add(this);
      Snapshot snapshot = from.snapshot();
      // A consumer that comes from another site may have versions that this one lacks.
      if (snapshot == null || !state.getProgress().cursor().covers(from.cursor())) {
        replica.runAfterSubmitted(this::fetchRuns);
        return;
      }
      Progress beforeScan = state.getProgress();
      replica
          .store()
          .scan(
              snapshot.next(),
              SCAN_BYTES,
              snapshot::needsRecord,
              page -> {
                records = excludePurged(snapshot.limitPage(page), beforeScan);
                replica.runAfterSubmitted(this::fetchRuns);
              });
    }

    /** Runs between two entries, when the cursor and the last commit times agree. */
    private void fetchRuns() {
      if (!pendingPulls.contains(this)) {
        return;
      }
      WatermarkedCursor applied = getWatermarkedCursor();
      int originCount = state.getMembership().members().size();
      awaitedRunCount = originCount;
      for (int origin = 0; origin < originCount; origin++) {
        if (from.cursor().covers(origin, applied.cursor().get(origin))) {
          addRun(Bytes.EMPTY, applied);
        } else {
          fetcher.fetchMutations(
              origin, from.cursor().get(origin) + 1, run -> addRun(run, applied));
        }
      }
    }

    private void addRun(byte @Nullable [] run, WatermarkedCursor applied) {
      if (run == null) {
        trimmed = true;
      } else {
        runs.add(new ChangeReader(run, 0));
      }
      if (--awaitedRunCount == 0 && pendingPulls.remove(this)) {
        answerPull(applied);
      }
    }

    private void answerPull(WatermarkedCursor applied) {
      // Refuse a consumer that has received a lost write (W5). No event could undo a lost insert,
      // because no site knows its key.
      if (state.getMembership().endsInLostRange(from.cursor())
          || from.mayLackDeletes(state.getPurge().getFeedHorizon(runtime.getSite()))) {
        pull.onRefusal().accept(Status.VERSION_NOT_FOUND);
        return;
      }
      if (mayCoverLostWrites(from.cursor())) {
        pull.onRefusal().accept(Status.NOT_LEADER);
        return;
      }
      Snapshot snapshot = from.snapshot();
      if (trimmed) {
        startAtCursor(
            pull, from.cursor(), from.createSkipSnapshot(getFirstPosition()), /* skipped= */ true);
        return;
      }
      if (records != null && isFirstRecordAhead(records, applied)) {
        pull.onRefusal().accept(Status.NOT_LEADER);
        return;
      }
      PageBuilder builder = new PageBuilder(from);
      builder.mergeMutations(runs, applied.cursor());
      if (snapshot != null && records != null) {
        builder.addRecords(records, snapshot, runtime.scheduler().getWallMillis());
      }
      sendPage(
          pull,
          builder.finishEntries(replica.records().getDisputedUpdates()),
          builder.getPosition(),
          /* skipped= */ false,
          applied);
    }
  }
}

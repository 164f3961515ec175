package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static io.lineal.simulator.Violation.require;
import static java.util.Objects.requireNonNull;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Request;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes requests to replicas and checks the replies against the timelines.
 *
 * <p>An attempt lasts from {@code handleRequest} to {@code respond}. That is the shortest interval
 * that any client could observe, so the checks are stricter than those of a client history.
 */
final class ReplyChecker {
  private static final long MAX_REPLY_DELAY = 5 * SECOND;

  private final Environment environment;
  private final Timelines timelines;
  private final WriteReplyChecker writeChecker;
  private final Map<Scope, Long> nodeFloors = new HashMap<>();
  private final Map<Scope, Long> siteFloors = new HashMap<>();
  private final Set<Attempt> unanswered = new LinkedHashSet<>();
  private final Map<Write, Attempt> firstKeyedAttempts = new HashMap<>();
  private long attemptCount;

  /** A key at one node or at one site. */
  private record Scope(int id, Key key) {}

  /** One attempt, with the versions that were known when the replica received it. */
  record Attempt(
      long id,
      Node node,
      SimulatedProcess process,
      Key key,
      boolean isKeyed,
      long startMillis,
      long replyDueNanos,
      long nodeFloor,
      long siteFloor,
      long latestFloor) {
    /** T7: a repeat may report what the master found at any time since {@code first} started. */
    Attempt extendBackTo(Attempt first) {
      return new Attempt(
          id,
          node,
          process,
          key,
          isKeyed,
          first.startMillis,
          replyDueNanos,
          nodeFloor,
          siteFloor,
          // The floor of an attempt at a site that was taken over is 0.
          Math.min(first.latestFloor, latestFloor));
    }
  }

  ReplyChecker(Environment environment, Timelines timelines, boolean importsByValue) {
    this.writeChecker = new WriteReplyChecker(environment, timelines, this, importsByValue);
    this.environment = environment;
    this.timelines = timelines;
  }

  /** Submits one attempt of {@code read}, whose deadline is in simulated time. */
  void submitRead(Node node, ReadRequest read, Consumer<Reply> onReply) {
    node.run(
        replica -> {
          Attempt attempt = startAttempt(node, read);
          environment.trace("%s attempt %d: %s", node, attempt.id, read);
          long deadline = attempt.process.toLocalNanos(read.deadlineNanos());
          replica.handleRequest(
              new ReadRequest(attempt.id, read.key(), deadline, read.level(), read.minVersion()),
              createResponder(attempt, reply -> checkRead(attempt, read, reply), onReply));
        });
  }

  void submitWrite(Node node, Write write, Consumer<Reply> onReply) {
    node.run(
        replica -> {
          Attempt attempt = startAttempt(node, write.request);
          environment.trace("%s attempt %d: %s", node, attempt.id, write);
          write.openAttemptCount++;
          long deadline = attempt.process.toLocalNanos(write.request.deadlineNanos());
          replica.handleRequest(
              write.request.withAttempt(attempt.id, deadline),
              createResponder(attempt, createWriteCheck(attempt, write), onReply));
        });
  }

  private Consumer<Reply> createWriteCheck(Attempt attempt, Write write) {
    IdempotencyStamp stamp = write.request.stamp();
    if (stamp == null) {
      return reply -> writeChecker.checkWrite(attempt, write, reply);
    }
    Attempt first = firstKeyedAttempts.computeIfAbsent(write, _ -> attempt);
    return reply -> {
      timelines.keyChecker.checkReply(write, stamp, reply);
      writeChecker.checkWrite(attempt.extendBackTo(first), write, reply);
    };
  }

  void submitScan(Node node, ScanPosition from) {
    node.run(
        replica -> {
          Map<Scope, Long> floors = Map.copyOf(nodeFloors);
          replica.handleScan(
              from,
              /* maxBytes= */ 1000,
              /* hidesExpired= */ true,
              page -> {
                environment.count(Coverage.SCAN_PAGE);
                page.entries()
                    .forEach(
                        entry -> {
                          long version = checkReplicaRead(entry.key(), entry.record());
                          long floor = floors.getOrDefault(new Scope(node.id, entry.key()), 0L);
                          requireAtLeast("scan went back", entry.key(), version, floor);
                        });
              });
        });
  }

  /** Checks that no running replica has left an attempt unanswered long after its deadline. */
  void checkAllAnswered() {
    for (Attempt attempt : unanswered) {
      require(
          !attempt.process.isAlive() || environment.loop.getNanos() < attempt.replyDueNanos,
          "no reply",
          "%s never answered attempt %d",
          attempt.node,
          attempt.id);
    }
  }

  private Attempt startAttempt(Node node, Request request) {
    Key key = request.key();
    Attempt attempt =
        new Attempt(
            ++attemptCount,
            node,
            node.getProcess(),
            key,
            request instanceof WriteRequest write && write.stamp() != null,
            environment.getTrueMillis(),
            Math.max(request.deadlineNanos(), environment.loop.getNanos()) + MAX_REPLY_DELAY,
            nodeFloors.getOrDefault(new Scope(node.id, key), 0L),
            siteFloors.getOrDefault(new Scope(node.site, key), 0L),
            isTakenOver(node) ? 0 : timelines.getLatest(key).number());
    unanswered.add(attempt);
    return attempt;
  }

  private Responder createResponder(
      Attempt attempt, Consumer<Reply> check, Consumer<Reply> onReply) {
    return (requestId, status, affectedCount, record, recordLength) -> {
      Reply reply = new Reply(status, affectedCount, Arrays.copyOf(record, recordLength));
      environment.trace("%s answers attempt %d: %s", attempt.node, attempt.id, reply);
      require(
          requestId == attempt.id && unanswered.remove(attempt),
          "second reply",
          "attempt %d got %s with request ID %d",
          attempt.id,
          reply,
          requestId);
      require(
          status != Status.INVALID && status != Status.TOO_LARGE,
          "valid request rejected",
          "attempt %d got %s",
          attempt.id,
          reply);
      check.accept(reply);
      if (!isRepeatOfPurgedVersion(attempt, reply)) {
        checkVersionIsLocal(attempt, reply);
      }
      onReply.accept(reply);
    };
  }

  /**
   * T7, G7: a result can outlive the tombstone that covered its version at this replica. The key
   * must then be absent from the store, because an earlier version there has been brought back.
   */
  private boolean isRepeatOfPurgedVersion(Attempt attempt, Reply reply) {
    return attempt.isKeyed
        && reply.record().length > 0
        && attempt.node.getStore().peekVersion(attempt.key) == 0
        && timelines.getTimeline(attempt.key).getCommits().stream()
            .anyMatch(
                commit ->
                    commit.coveredByRelease
                        && commit.version.number() >= reply.getVersion()
                        && attempt.node.getCursor().covers(commit.origin, commit.sequence));
  }

  /** R6: the loss of another site must not take back a version that a client has seen here. */
  private static void checkVersionIsLocal(Attempt attempt, Reply reply) {
    require(
        reply.record().length == 0
            || reply.getVersion() <= attempt.node.getStore().peekVersion(attempt.key),
        "version not imported",
        "%s answered attempt %d with %s",
        attempt.node,
        attempt.id,
        reply);
  }

  private void checkRead(Attempt attempt, ReadRequest read, Reply reply) {
    Key key = attempt.key;
    if (reply.status() == Status.VERSION_NOT_FOUND) {
      environment.count(Coverage.VERSION_NOT_FOUND);
      timelines.checkHeader(key, reply.record());
      require(
          reply.getVersion() == 0
              || isTakenOver(attempt.node)
              || !timelines.getTimeline(key).isLost(read.minVersion()),
          "lost version not passed",
          "%s got %s",
          read,
          reply);
      requireAtLeast("existing version not found", key, read.minVersion() - 1, attempt.latestFloor);
    }
    if (reply.status() != Status.OK) {
      return;
    }
    long levelFloor =
        switch (read.level()) {
          case ANY -> 0;
          case MONOTONIC -> attempt.siteFloor;
          case LATEST -> attempt.latestFloor;
        };
    long version =
        resolveVersion(
            key,
            read.level() == ReadLevel.LATEST
                ? checkLatestRead(attempt, reply.record())
                : checkReplicaRead(key, reply.record()),
            read.minVersion(),
            attempt.nodeFloor,
            levelFloor);
    environment.count(Coverage.STALE_READ, version < attempt.latestFloor ? 1 : 0);
    require(
        version >= read.minVersion() || isSkippedByPurge(attempt, read, reply),
        "below the minimum version",
        "%s got %s",
        read,
        reply);
    checkNotBroughtBack(attempt, reply.getVersion());
    requireAtLeast("replica went back", key, version, attempt.nodeFloor);
    switch (read.level()) {
      case ANY -> {}
      case MONOTONIC -> {
        requireAtLeast("stale MONOTONIC read", key, version, attempt.siteFloor);
        siteFloors.merge(new Scope(attempt.node.site, key), version, Math::max);
      }
      case LATEST -> requireAtLeast("stale LATEST read", key, version, attempt.latestFloor);
    }
    // The other reads may return another site's copy of the record.
    if (read.level() != ReadLevel.LATEST && read.minVersion() == 0) {
      nodeFloors.merge(new Scope(attempt.node.id, key), version, Math::max);
    }
  }

  /** E2: a replica hides a record that has expired, and no other. Returns the version. */
  private long checkReplicaRead(Key key, byte[] record) {
    Version version = timelines.checkHeader(key, record);
    if (version.isPresent() && !RecordFormat.isPresent(record, 0)) {
      timelines.expiryChecker.requireExpired(
          "hidden too early", version, environment.getTrueMillis());
      environment.count(Coverage.EXPIRED_RECORD_HIDDEN);
    } else {
      timelines.checkRecord(key, record);
      timelines.expiryChecker.requireUnexpired(
          "expired record read", version, environment.getTrueMillis());
    }
    return version.number();
  }

  /**
   * E3: the reply is a committed version, which had not expired when the attempt started. E6: or it
   * hides one that had expired before that.
   */
  private long checkLatestRead(Attempt attempt, byte[] record) {
    if (RecordFormat.isExpiredReply(record)) {
      Version hidden = timelines.checkHeader(attempt.key, record);
      timelines.expiryChecker.checkHiddenAtLatest(hidden, attempt.startMillis);
      return hidden.number();
    }
    Version version = timelines.checkRecord(attempt.key, record);
    timelines.expiryChecker.requireUnexpired(
        "expired record read at LATEST", version, attempt.startMillis);
    return version.number();
  }

  /** G5, G6: a replica whose cursor covers a purged delete returns no earlier version. */
  private void checkNotBroughtBack(Attempt attempt, long version) {
    for (Commit commit = timelines.getTimeline(attempt.key).getLatest();
        version > 0 && commit.version.number() > version;
        commit = requireNonNull(commit.previous)) {
      require(
          !commit.released
              || !attempt.node.getCursor().covers(commit.origin, commit.sequence)
              || isTakenOver(attempt.node),
          "record brought back",
          "%s returned version %d of %s after %s",
          attempt.node,
          version,
          attempt.key,
          commit);
    }
  }

  /** G7: version 0 stands for the oldest released tombstone that meets all {@code floors}. */
  long resolveVersion(Key key, long version, long... floors) {
    Timeline timeline = timelines.getTimeline(key);
    long floor =
        version > 0
            ? 0
            : Arrays.stream(floors)
                .filter(number -> timeline.hasVersion(number) && !timeline.isLost(number))
                .max()
                .orElse(0);
    environment.count(Coverage.READ_OF_PURGED_KEY, floor > 0 ? 1 : 0);
    return floor == 0 ? version : timeline.findReleasedVersion(floor);
  }

  /** G7: an absent key meets a minimum version below the floor that it has lost, or never had. */
  private boolean isSkippedByPurge(Attempt attempt, ReadRequest read, Reply reply) {
    Timeline timeline = timelines.getTimeline(attempt.key);
    return reply.getVersion() == 0
        && (!timeline.hasVersion(read.minVersion()) || timeline.isLost(read.minVersion()))
        && read.minVersion()
            <= timelines.getMembership(attempt.node.site).purge().latest().versionFloor();
  }

  /**
   * F6: a site that is cut off cannot tell that it was taken over, and answers from its own log.
   */
  boolean isTakenOver(Node node) {
    return timelines.takeoverChecker.isTakenOver(node.site);
  }

  void raiseSiteFloor(Attempt attempt, long version) {
    siteFloors.merge(new Scope(attempt.node.site, attempt.key), version, Math::max);
  }

  /** F8: a version that a rebuild has given up is no floor. */
  void requireAtLeast(String property, Key key, long version, long floor) {
    require(
        version >= floor || timelines.getTimeline(key).isLost(floor),
        property,
        "%s version %d; expected at least %d",
        key,
        version,
        floor);
  }
}
